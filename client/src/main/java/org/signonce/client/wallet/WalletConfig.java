package org.signonce.client.wallet;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;

/**
 * The settings of a wallet.
 *
 * @param automaticMaintenance whether the wallet renews, recovers, reclaims and tops up in the background; without it,
 *     the application calls {@code synchronize}
 * @param topUpThreshold the wallet locks its account balance when spendable plus pending funds fall below this amount;
 *     0 leaves the account alone
 * @param preferredCommitteeId the committee for new locks while it is healthy; null lets the wallet choose
 * @param releaseDelay how long after signing the wallet has unsettled coins released. A release fails a tap that is still in
 *     progress, so this must exceed the terminals' timeout
 * @param maxConsentDuration the longest time for which the wallet keeps coins for an offline terminal; 0 refuses every offline invoice
 * @param isOnlyCopy lets a transfer proceed after 2 s without its registration on the ledger, and so during an outage. Off by default, because
 *     another copy of the wallet could then pay the same request ID; set it only if none is ever used. See journal/bugs/unregistered-transfer-paid-twice.md
 */
public record WalletConfig(
        boolean automaticMaintenance,
        long topUpThreshold,
        @Nullable Integer preferredCommitteeId,
        Duration releaseDelay,
        Duration maxConsentDuration,
        boolean isOnlyCopy) {
    public static final WalletConfig DEFAULT = new WalletConfig(true, 0, null);

    public WalletConfig {
        Arguments.requireNonNegative("topUpThreshold", topUpThreshold);
        Arguments.requireInRange("releaseDelay in seconds", releaseDelay.toSeconds(), 1, 86_400);
        Arguments.requireInRange("maxConsentDuration in seconds", maxConsentDuration.toSeconds(), 0, 7 * 86_400);
    }

    public WalletConfig(
            boolean automaticMaintenance,
            long topUpThreshold,
            @Nullable Integer preferredCommitteeId,
            Duration releaseDelay,
            Duration maxConsentDuration) {
        this(automaticMaintenance, topUpThreshold, preferredCommitteeId, releaseDelay, maxConsentDuration, false);
    }

    public WalletConfig(
            boolean automaticMaintenance,
            long topUpThreshold,
            @Nullable Integer preferredCommitteeId,
            Duration releaseDelay) {
        this(automaticMaintenance, topUpThreshold, preferredCommitteeId, releaseDelay, Duration.ofHours(24));
    }

    public WalletConfig(boolean automaticMaintenance, long topUpThreshold, @Nullable Integer preferredCommitteeId) {
        this(automaticMaintenance, topUpThreshold, preferredCommitteeId, Duration.ofSeconds(7));
    }

    public WalletConfig withAutomaticMaintenance(boolean enabled) {
        return new WalletConfig(
                enabled, topUpThreshold, preferredCommitteeId, releaseDelay, maxConsentDuration, isOnlyCopy);
    }

    public WalletConfig withTopUpThreshold(long amount) {
        return new WalletConfig(
                automaticMaintenance, amount, preferredCommitteeId, releaseDelay, maxConsentDuration, isOnlyCopy);
    }

    public WalletConfig withPreferredCommitteeId(@Nullable Integer committeeId) {
        return new WalletConfig(
                automaticMaintenance, topUpThreshold, committeeId, releaseDelay, maxConsentDuration, isOnlyCopy);
    }

    public WalletConfig withReleaseDelay(Duration delay) {
        return new WalletConfig(
                automaticMaintenance, topUpThreshold, preferredCommitteeId, delay, maxConsentDuration, isOnlyCopy);
    }

    public WalletConfig withMaxConsentDuration(Duration duration) {
        return new WalletConfig(
                automaticMaintenance, topUpThreshold, preferredCommitteeId, releaseDelay, duration, isOnlyCopy);
    }

    public WalletConfig withOnlyCopy(boolean enabled) {
        return new WalletConfig(
                automaticMaintenance, topUpThreshold, preferredCommitteeId, releaseDelay, maxConsentDuration, enabled);
    }
}
