package org.signonce.client.deferred;

import java.time.Duration;
import org.signonce.protocol.Arguments;

/**
 * What a merchant is prepared to lose at one terminal in one outage. Amounts are in minor units.
 *
 * @param maxTapAmount the largest price of a deferred tap
 * @param maxTotalAmount the largest sum of the deferred taps that await their collection
 * @param consentDuration for how long the terminal asks a wallet to keep the coins. It takes a consent for at least half as long
 */
public record OfflineLimits(long maxTapAmount, long maxTotalAmount, Duration consentDuration) {
    public static final Duration DEFAULT_CONSENT_DURATION = Duration.ofHours(12);
    public static final long MIN_CONSENT_SECONDS = 10;
    public static final long MAX_CONSENT_SECONDS = 7 * 86_400;

    public OfflineLimits {
        Arguments.requirePositive("maxTapAmount", maxTapAmount);
        Arguments.requireInRange("maxTotalAmount", maxTotalAmount, maxTapAmount, Long.MAX_VALUE);
        Arguments.requireInRange(
                "consentDuration in seconds", consentDuration.toSeconds(), MIN_CONSENT_SECONDS, MAX_CONSENT_SECONDS);
    }

    public OfflineLimits(long maxTapAmount, long maxTotalAmount) {
        this(maxTapAmount, maxTotalAmount, DEFAULT_CONSENT_DURATION);
    }
}
