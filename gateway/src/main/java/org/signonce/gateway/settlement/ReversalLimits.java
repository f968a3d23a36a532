package org.signonce.gateway.settlement;

import java.time.Duration;
import org.signonce.protocol.api.ledger.LedgerMethods;

/** The limits of the path that {@link Reversal} describes. See journal/reversal-state-machine.md. */
final class ReversalLimits {
    /** Requests without an answer. Each holds a decoded payment of about 3 KB. */
    static final int MAX_OPEN_REQUESTS = 1 << 14;

    /** A request gets a retryable answer after this time. A full queue takes less to reach one ledger partition. */
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    /** Reversals in memory, at about 400 bytes each. */
    static final int MAX_REVERSALS = 1 << 18;

    /** Spends in one ledger call and in one round of votes. */
    static final int BATCH_SIZE = LedgerMethods.MAX_PROVEN_SPENDS;

    /** The time between two batches of a ledger partition. Signing 10,000 reversals a second takes less than one core. */
    static final Duration BATCH_INTERVAL = Duration.ofMillis(25);

    /** Anyone can void spends to an account of their own, so a caller without a credential is refused behind this many. */
    static final int MAX_ANONYMOUS_BACKLOG = BATCH_SIZE / 2;

    private ReversalLimits() {}
}
