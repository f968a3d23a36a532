package org.signonce.testkit.adversary;

import java.util.concurrent.atomic.AtomicInteger;
import org.signonce.protocol.NetworkParameters;
import org.signonce.testkit.workload.CheatingSpec;

/** Starts an {@link ExpiringGroup} at each attempt. */
final class FallbackScenario extends PeriodicScenario {
    /** A longer accept margin would outlast the run, so the locks then begin inside it. */
    private static final long MAX_AWAITED_MARGIN_MILLIS = 120_000;

    private final CheatingSpec.Fallback spec;

    FallbackScenario(CheatingSpec.Fallback spec) {
        super("fallback", spec.ratePerSecond());
        this.spec = spec;
    }

    @Override
    Attack createAttack(Attacker attacker) {
        NetworkParameters parameters = attacker.getParameters();
        long marginMillis =
                parameters.acceptMarginMillis() <= MAX_AWAITED_MARGIN_MILLIS ? parameters.acceptMarginMillis() : 0;
        long lifetimeMillis =
                marginMillis + (spec.leadBatches() + parameters.confirmationDepth()) * parameters.batchIntervalMillis();
        AtomicInteger massExpiryLockCount =
                new AtomicInteger(attacker.getContext().getShare().divideCount(spec.massExpiryLockCount()));
        return attemptCount -> {
            for (int attempt = 0; attempt < attemptCount; attempt++) {
                // Half of the fallback times coincide with a batch time, and the others lie just before or after one.
                long jitterMillis = attacker.getRandom().nextBoolean()
                        ? 0
                        : attacker.getRandom().nextBoolean() ? 1 : -1;
                long fallbackTimeMillis =
                        attacker.getContext().getLedger().fetchTimeMillis() + lifetimeMillis + jitterMillis;
                new ExpiringGroup(attacker, fallbackTimeMillis, massExpiryLockCount.getAndSet(0)).runUntilReclaimed();
            }
        };
    }
}
