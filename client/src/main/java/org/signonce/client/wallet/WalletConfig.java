package org.signonce.client.wallet;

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
 */
public record WalletConfig(
        boolean automaticMaintenance,
        long topUpThreshold,
        @Nullable Integer preferredCommitteeId) {
    public static final WalletConfig DEFAULT = new WalletConfig(true, 0, null);

    public WalletConfig {
        Arguments.requireNonNegative("topUpThreshold", topUpThreshold);
    }

    public WalletConfig withAutomaticMaintenance(boolean enabled) {
        return new WalletConfig(enabled, topUpThreshold, preferredCommitteeId);
    }

    public WalletConfig withTopUpThreshold(long amount) {
        return new WalletConfig(automaticMaintenance, amount, preferredCommitteeId);
    }

    public WalletConfig withPreferredCommitteeId(@Nullable Integer committeeId) {
        return new WalletConfig(automaticMaintenance, topUpThreshold, committeeId);
    }
}
