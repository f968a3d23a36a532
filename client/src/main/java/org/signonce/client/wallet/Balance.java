package org.signonce.client.wallet;

import java.util.List;
import org.signonce.protocol.api.ledger.OwnerRestriction;
import org.signonce.protocol.crypto.Hash;

/**
 * A wallet's funds in minor units, as of its last contact with the ledger. Each coin is in exactly one amount.
 *
 * @param spendable what the wallet can pay now
 * @param pending on its way into a lock or back to the account
 * @param unsettled signed, but not yet seen on the ledger; it either reaches its payee or returns
 * @param awaitingReclaim locked and not spendable; it returns to the account at the lock's fallback time
 * @param account the ledger account's available balance, from which locks are funded
 * @param reserved payments to the account that their terminals may still reverse
 * @param owed what merchants owe on reversed payments; it is not part of the funds
 * @param blocked what a freeze or a recovery keeps from this key: its account, its returns and the unsigned coins of its recalled locks
 * @param restriction whether the key is frozen or recovered
 * @param waitingRanges why overdue coins of {@code unsettled} have not returned
 * @param waits what the coins of {@code pending}, {@code unsettled} and {@code awaitingReclaim} wait for
 */
public record Balance(
        long spendable,
        long pending,
        long unsettled,
        long awaitingReclaim,
        long account,
        long reserved,
        long owed,
        long blocked,
        OwnerRestriction restriction,
        List<LockSummary> locks,
        List<WaitingRange> waitingRanges,
        List<Wait> waits) {
    /** One lock. The coins from {@code nextOffset} on are not signed for anyone. */
    public record LockSummary(
            Hash lockId,
            int committeeId,
            long amount,
            long nextOffset,
            long fallbackTimeMillis,
            boolean confirmed,
            boolean reclaimQueued) {}

    public Balance(
            long spendable, long pending, long unsettled, long awaitingReclaim, long account, List<LockSummary> locks) {
        this(
                spendable,
                pending,
                unsettled,
                awaitingReclaim,
                account,
                0,
                0,
                0,
                OwnerRestriction.NONE,
                locks,
                List.of(),
                List.of());
    }

    public long sumWaits(Wait.Reason reason) {
        return waits.stream()
                .filter(wait -> wait.reason() == reason)
                .mapToLong(Wait::amount)
                .sum();
    }
}
