package org.signonce.client.terminal;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Committee;

/**
 * The settings of a {@link TerminalHost}.
 *
 * @param acquirer the organization that issued the credentials; may be null only if the network has one acquirer
 * @param throttlesTaps whether {@link TerminalHost#hasCapacity} follows the state and the advice of the gateways
 * @param flushIntervalMicros the least time between two log writes; an idle host writes at once
 * @param maxPendingReversals bounds memory, about 1 kB each; at this backlog taps are refused as overloaded
 * @param extraVotes the votes beyond the threshold that a payment of at least {@code extraVotesMinAmount} needs
 */
public record TerminalConfig(
        @Nullable String acquirer,
        boolean throttlesTaps,
        long flushIntervalMicros,
        int maxPendingReversals,
        int extraVotes,
        long extraVotesMinAmount) {
    public static final TerminalConfig DEFAULT = new TerminalConfig(null, true, 2_000, 1_000_000, 0, 0);

    public TerminalConfig {
        Arguments.requireNonNegative("flushIntervalMicros", flushIntervalMicros);
        Arguments.requirePositive("maxPendingReversals", maxPendingReversals);
        Arguments.requireInRange("extraVotes", extraVotes, 0, Committee.MAX_SIZE);
        Arguments.requireNonNegative("extraVotesMinAmount", extraVotesMinAmount);
    }

    public TerminalConfig withAcquirer(String organization) {
        return new TerminalConfig(
                organization, throttlesTaps, flushIntervalMicros, maxPendingReversals, extraVotes, extraVotesMinAmount);
    }

    public TerminalConfig withThrottle(boolean isEnabled) {
        return new TerminalConfig(
                acquirer, isEnabled, flushIntervalMicros, maxPendingReversals, extraVotes, extraVotesMinAmount);
    }

    public TerminalConfig withFlushIntervalMicros(long micros) {
        return new TerminalConfig(
                acquirer, throttlesTaps, micros, maxPendingReversals, extraVotes, extraVotesMinAmount);
    }
}
