package org.signonce.guarantor.store;

import java.util.Arrays;
import java.util.List;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Stores a {@link LockRestriction} as a {@code RELEASED} record of a lock that does not exist. That lock's ID is a hash of the owner,
 * and its coins stand for creation heights. So a restriction is logged, replicated, copied, merged and expired like any record.
 */
public final class RestrictionRecords {
    /** The coin of height 0. It is so high that a segment can tell without a lookup that it holds no restriction. */
    static final long FIRST_COIN = 1L << 62;

    private static final Domain DOMAIN = new Domain("guarantor/restriction");

    private RestrictionRecords() {}

    public static SpendRecord createRecord(NetworkId networkId, int committeeId, LockRestriction restriction) {
        long partitionKey = PartitionKey.compute(networkId, committeeId, restriction.owner());
        return new SpendRecord(
                Statement.RELEASED,
                List.of(new SpendRecord.Range(
                        computeKey(networkId, partitionKey, restriction.owner()),
                        restriction.expiryTimeMillis(),
                        FIRST_COIN + restriction.minHeight(),
                        FIRST_COIN + restriction.maxHeight() + 1)));
    }

    /**
     * Returns whether {@code spend} has a restricted lock and no record. It must conflict with no record.
     *
     * @param lockNumbers the verified number of each lock
     */
    public static boolean refusesSpend(RecordTable table, PublicKey owner, SpendRecord spend, long[] lockNumbers) {
        LockKey firstLock = spend.ranges().getFirst().lock();
        if (!table.mayHoldRestriction(firstLock)) {
            return false;
        }
        LockState heights = table.findLock(computeKey(table.getNetworkId(), firstLock.partitionKey(), owner));
        return heights != null
                && Arrays.stream(lockNumbers)
                        .map(lockNumber -> FIRST_COIN + LockNumber.getCreationHeight(lockNumber))
                        .anyMatch(coin -> heights.conflictsWith(coin, coin + 1, spend.spendId()))
                && spend.ranges().stream().noneMatch(range -> isRecorded(table, range));
    }

    private static boolean isRecorded(RecordTable table, SpendRecord.Range range) {
        LockState state = table.findLock(range.lock());
        return state != null && state.findOverlappingSpend(range.start(), range.end()) != null;
    }

    private static LockKey computeKey(NetworkId networkId, long partitionKey, PublicKey owner) {
        return LockKey.of(partitionKey, networkId.hash(DOMAIN, owner.point()));
    }
}
