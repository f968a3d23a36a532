package org.signonce.gateway.settlement;

import java.time.Duration;
import org.signonce.gateway.payment.AdmissionControl;
import org.signonce.protocol.api.ledger.LedgerMethods;

/** The limits of the path that {@link Reversal} describes. See journal/reversal-state-machine.md. */
final class ReversalLimits {
    /** Requests without an answer. Each holds a decoded payment of about 3 KB. */
    static final int MAX_OPEN_REQUESTS = 1 << 14;

    /** A request gets a retryable answer after this time.  */
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    /** Reversals in memory, at about 400 bytes each. */
    static final int MAX_REVERSALS = 1 << 18;

    /** Spends in one ledger call and in one round of votes. */
    static final int BATCH_SIZE = LedgerMethods.MAX_PROVEN_SPENDS;

    /** The time between two batches of a ledger partition. It bounds what a backlog takes from payments. */
    static final Duration BATCH_INTERVAL = Duration.ofMillis(100);

    /** The same while {@link AdmissionControl#isRecovering}, when each failed payment causes a retry and a reversal. */
    static final Duration RECOVERY_BATCH_INTERVAL = Duration.ofMillis(800);

    /** The batch size halves while payments are short of capacity, down to one reversal for this many of them. */
    static final int PAYMENTS_PER_REVERSAL = 32;

    static final int MIN_BATCH_SIZE = 4;

    /** Anyone can void spends to an account of their own, so a caller without a credential is refused behind this many. */
    static final int MAX_ANONYMOUS_BACKLOG = BATCH_SIZE / 2;

    private ReversalLimits() {}

    /** Returns how many reversals a congested gateway works on at once. Few payments must not starve them. */
    static int computeCongestedShare(AdmissionControl admission) {
        return Math.max(
                1, Math.max(admission.getMinWindowSize(), admission.getInFlightCount()) / PAYMENTS_PER_REVERSAL);
    }
}
