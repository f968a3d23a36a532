package org.signonce.client.dispatch;

import java.time.Duration;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.runtime.Environment;

/**
 * Applies the gateways' advice to a terminal's taps. The advice counts only after one of the terminal's own payments has
 * met the overload, so a merchant within its fair share refuses nothing. It lapses unless a reply renews it, and ends when
 * any gateway advises all taps.
 */
public final class TapThrottle implements GatewayClient.AdviceFollower {

    private final Environment environment;
    private int admitPercent = AdvisedOutcomes.ADMIT_ALL;
    private long adviceExpiryMillis = Long.MIN_VALUE;

    private long overloadedUntilMillis = Long.MIN_VALUE;

    public TapThrottle(Environment environment) {
        this.environment = environment;
    }

    /** Decides at random whether to take one tap. */
    public boolean tryAdmit() {
        int percent = getAdmitPercent();
        return percent == AdvisedOutcomes.ADMIT_ALL
                || environment.getRandom().nextInt(AdvisedOutcomes.ADMIT_ALL) < percent;
    }

    /** Returns whether a tap has recently failed in an overload, so that the advice applies. */
    public boolean needsAdvice() {
        return environment.getMonotonicMillis() < overloadedUntilMillis;
    }

    /** Returns whether taps are being refused on advice that is older than {@code age}. */
    boolean isAdviceOlderThan(Duration age) {
        return getAdmitPercent() < AdvisedOutcomes.ADMIT_ALL
                && environment.getMonotonicMillis()
                        > adviceExpiryMillis - AdvisedOutcomes.VALIDITY_MILLIS + age.toMillis();
    }

    /** Notes an outcome that {@link PaymentOutcome#indicatesOverload indicates an overload}. */
    public void recordOverload() {
        // Outlasts the advice, so that the tap which follows its expiry renews it.
        overloadedUntilMillis = environment.getMonotonicMillis() + 2 * AdvisedOutcomes.VALIDITY_MILLIS;
    }

    @Override
    public int getAdmitPercent() {
        return needsAdvice() && environment.getMonotonicMillis() < adviceExpiryMillis
                ? admitPercent
                : AdvisedOutcomes.ADMIT_ALL;
    }

    @Override
    public void recordAdvice(int advisedPercent) {
        if (advisedPercent < AdvisedOutcomes.ADMIT_ALL && needsAdvice()) {
            recordOverload();
        } else if (getAdmitPercent() < AdvisedOutcomes.ADMIT_ALL) {
            // This gateway has capacity, so the terminal may hedge again.
            overloadedUntilMillis = Long.MIN_VALUE;
        }
        admitPercent = advisedPercent;
        adviceExpiryMillis = environment.getMonotonicMillis() + AdvisedOutcomes.VALIDITY_MILLIS;
    }
}
