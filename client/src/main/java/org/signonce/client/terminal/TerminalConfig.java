package org.signonce.client.terminal;

import org.jspecify.annotations.Nullable;
import org.signonce.client.deferred.OfflineLimits;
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
 * @param offlineLimits null turns deferred taps off. They admit shoppers during an outage, at the merchant's risk of these limits, so set
 *     them only where a closed gate costs more. See journal/decisions/deferred-taps.md
 */
public record TerminalConfig(
        @Nullable String acquirer,
        boolean throttlesTaps,
        long flushIntervalMicros,
        int maxPendingReversals,
        int extraVotes,
        long extraVotesMinAmount,
        @Nullable OfflineLimits offlineLimits) {
    public static final TerminalConfig DEFAULT = new TerminalConfig(null, true, 2_000, 1_000_000, 0, 0);

    public TerminalConfig {
        Arguments.requireNonNegative("flushIntervalMicros", flushIntervalMicros);
        Arguments.requirePositive("maxPendingReversals", maxPendingReversals);
        Arguments.requireInRange("extraVotes", extraVotes, 0, Committee.MAX_SIZE);
        Arguments.requireNonNegative("extraVotesMinAmount", extraVotesMinAmount);
    }

    public TerminalConfig(
            @Nullable String acquirer,
            boolean throttlesTaps,
            long flushIntervalMicros,
            int maxPendingReversals,
            int extraVotes,
            long extraVotesMinAmount) {
        this(acquirer, throttlesTaps, flushIntervalMicros, maxPendingReversals, extraVotes, extraVotesMinAmount, null);
    }

    public TerminalConfig withOfflineLimits(@Nullable OfflineLimits limits) {
        return new TerminalConfig(
                acquirer,
                throttlesTaps,
                flushIntervalMicros,
                maxPendingReversals,
                extraVotes,
                extraVotesMinAmount,
                limits);
    }

    public TerminalConfig withAcquirer(String organization) {
        return new TerminalConfig(
                organization,
                throttlesTaps,
                flushIntervalMicros,
                maxPendingReversals,
                extraVotes,
                extraVotesMinAmount,
                offlineLimits);
    }

    public TerminalConfig withThrottle(boolean isEnabled) {
        return new TerminalConfig(
                acquirer,
                isEnabled,
                flushIntervalMicros,
                maxPendingReversals,
                extraVotes,
                extraVotesMinAmount,
                offlineLimits);
    }

    public TerminalConfig withFlushIntervalMicros(long micros) {
        return new TerminalConfig(
                acquirer, throttlesTaps, micros, maxPendingReversals, extraVotes, extraVotesMinAmount, offlineLimits);
    }
}
