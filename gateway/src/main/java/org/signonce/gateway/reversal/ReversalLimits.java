package org.signonce.gateway.reversal;

import java.time.Duration;
import org.signonce.protocol.api.ledger.LedgerMethods;

/** The limits of the path that {@link Reversal} describes. See journal/decisions/returns-through-any-gateway.md. */
final class ReversalLimits {
    /** Requests without an answer. Each holds a decoded payment of about 3 KB. */
    static final int MAX_OPEN_REQUESTS = 1 << 14;

    /** A request gets a retryable answer after this time. */
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    /** The gateway asks for marks for this long after a request, so that they can answer its repetition. */
    static final Duration MARKING_TIMEOUT = Duration.ofSeconds(5);

    /** Reversals in memory, at about 400 bytes each. */
    static final int MAX_REVERSALS = 1 << 17;

    /** Spends in one round of votes. */
    static final int BATCH_SIZE = LedgerMethods.MAX_PROVEN_SPENDS;

    /** The time between two batches of reversals for a ledger partition. */
    static final Duration BATCH_INTERVAL = Duration.ofMillis(100);

    /** Anyone can void spends to an account of their own, so a caller without a credential is refused behind this many. */
    static final int MAX_ANONYMOUS_BACKLOG = BATCH_SIZE / 2;

    private ReversalLimits() {}
}
