package org.signonce.client.dispatch;

import java.time.Duration;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.runtime.Environment;

/**
 * Applies the gateways' advice to a terminal's taps. The advice counts only after one of the terminal's own payments has
 * met the overload, so a merchant within its fair share refuses nothing. It lapses unless a reply renews it.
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
        return environment.getMonotonicMillis() >= adviceExpiryMillis
                || environment.getRandom().nextInt(AdvisedOutcomes.ADMIT_ALL) < admitPercent;
    }

    /** Returns whether the next payment should ask for advice. */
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
        return environment.getMonotonicMillis() < adviceExpiryMillis ? admitPercent : AdvisedOutcomes.ADMIT_ALL;
    }

    @Override
    public void recordAdvice(int advisedPercent) {
        admitPercent = advisedPercent;

        adviceExpiryMillis = environment.getMonotonicMillis() + AdvisedOutcomes.VALIDITY_MILLIS;
        if (advisedPercent < AdvisedOutcomes.ADMIT_ALL) {
            recordOverload();
        }
    }
}
