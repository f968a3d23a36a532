package org.signonce.client.terminal;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Committee;

/**
 * The settings of a {@link TerminalHost}.
 *
 * @param acquirer the organization whose gateways to use; null if the network has one acquirer
 * @param hedgeDelayMillis how long a gateway may stay silent before the same spend goes to another
 * @param flushIntervalMicros the least time between two log writes; an idle host writes at once
 * @param maxPendingReversals bounds memory, about 1 kB each; at this backlog taps are refused as overloaded
 * @param extraVotes the votes beyond the threshold that a payment of at least {@code extraVotesMinAmount} needs
 */
public record TerminalConfig(
        @Nullable String acquirer,
        long hedgeDelayMillis,
        long flushIntervalMicros,
        int maxPendingReversals,
        int extraVotes,
        long extraVotesMinAmount) {
    public static final TerminalConfig DEFAULT = new TerminalConfig(null, 100, 2_000, 1_000_000, 0, 0);

    public TerminalConfig {
        Arguments.requirePositive("hedgeDelayMillis", hedgeDelayMillis);
        Arguments.requireNonNegative("flushIntervalMicros", flushIntervalMicros);
        Arguments.requirePositive("maxPendingReversals", maxPendingReversals);
        Arguments.requireInRange("extraVotes", extraVotes, 0, Committee.MAX_SIZE);
        Arguments.requireNonNegative("extraVotesMinAmount", extraVotesMinAmount);
    }

    public TerminalConfig withAcquirer(String organization) {
        return new TerminalConfig(
                organization,
                hedgeDelayMillis,
                flushIntervalMicros,
                maxPendingReversals,
                extraVotes,
                extraVotesMinAmount);
    }

    /** Set it above the usual latency, or ordinary taps use up the budget for hedges. */
    public TerminalConfig withHedgeDelayMillis(long millis) {
        return new TerminalConfig(
                acquirer, millis, flushIntervalMicros, maxPendingReversals, extraVotes, extraVotesMinAmount);
    }

    public TerminalConfig withFlushIntervalMicros(long micros) {
        return new TerminalConfig(
                acquirer, hedgeDelayMillis, micros, maxPendingReversals, extraVotes, extraVotesMinAmount);
    }

    /** Requires {@code voteCount} votes beyond the threshold for payments of at least {@code minAmount}. */
    public TerminalConfig withExtraVotes(int voteCount, long minAmount) {
        return new TerminalConfig(
                acquirer, hedgeDelayMillis, flushIntervalMicros, maxPendingReversals, voteCount, minAmount);
    }
}
