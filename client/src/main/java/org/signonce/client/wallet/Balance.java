package org.signonce.client.wallet;

import java.util.List;
import org.signonce.protocol.crypto.Hash;

/**
 * A wallet's funds in minor units, as of its last contact with the ledger.
 *
 * @param spendable what the wallet can pay now
 * @param pending on its way into a lock or back to the account
 * @param unsettled signed for a payee, but not yet seen on the ledger
 * @param awaitingReclaim locked and not spendable; it returns to the account at the lock's fallback time
 * @param account the ledger account's balance, from which locks are funded
 */
public record Balance(
        long spendable, long pending, long unsettled, long awaitingReclaim, long account, List<LockSummary> locks) {
    /** One lock. The coins from {@code nextOffset} on are not signed for anyone. */
    public record LockSummary(
            Hash lockId,
            int committeeId,
            long amount,
            long nextOffset,
            long fallbackTimeMillis,
            boolean confirmed,
            boolean reclaimQueued) {}
}
