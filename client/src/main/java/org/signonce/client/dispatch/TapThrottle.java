package org.signonce.client.dispatch;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/**
 * Applies the gateways' advice to a terminal's taps. The advice counts only after one of the terminal's own payments has
 * met the overload, so a merchant within its fair share refuses nothing. It lapses unless a reply renews it, and ends when
 * any gateway advises all taps.
 */
public final class TapThrottle implements GatewayClient.AdviceFollower {
    /** The age at which advice is renewed, times its percentage. The renewals of all terminals then stay in proportion to the capacity. */
    private static final long RENEWAL_PERCENT_MILLIS = 10_000;

    private static final long MIN_RENEWAL_MILLIS = 500;
    private static final long MAX_RENEWAL_MILLIS = 1_400;

    private final Environment environment;
    private int admitPercent = AdvisedOutcomes.ADMIT_ALL;
    private long adviceExpiryMillis = Long.MIN_VALUE;
    private long throttleStartMillis;
    private long renewalMillis;
    private @Nullable Cancellable renewalTimer;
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

    /**
     * Runs {@code renewal} once the present advice is due for one, unless newer advice arrives first. A terminal that refuses its taps gets no
     * replies, and would otherwise learn late that the overload has ended.
     */
    public void scheduleRenewal(Runnable renewal) {
        if (renewalTimer == null) {
            long delayMillis = Math.max(0, renewalMillis - environment.getMonotonicMillis());
            renewalTimer = environment.schedule(Duration.ofMillis(delayMillis), renewal);
        }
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
        long nowMillis = environment.getMonotonicMillis();
        throttleStartMillis = getAdmitPercent() == AdvisedOutcomes.ADMIT_ALL ? nowMillis : throttleStartMillis;
        if (advisedPercent < AdvisedOutcomes.ADMIT_ALL && needsAdvice()) {
            recordOverload();
        } else if (getAdmitPercent() < AdvisedOutcomes.ADMIT_ALL) {
            // This gateway has capacity, so the terminal may hedge again.
            overloadedUntilMillis = Long.MIN_VALUE;
        }
        admitPercent = advisedPercent;
        // A stall ends soon, so the first renewals are prompt.
        long ageMillis = Math.min(RENEWAL_PERCENT_MILLIS / advisedPercent, (nowMillis - throttleStartMillis) / 2);
        renewalMillis = nowMillis + Math.clamp(ageMillis, MIN_RENEWAL_MILLIS, MAX_RENEWAL_MILLIS);
        if (renewalTimer != null) {
            renewalTimer.cancel();
            renewalTimer = null;
        }
        adviceExpiryMillis = nowMillis + AdvisedOutcomes.VALIDITY_MILLIS;
    }
}
