package org.signonce.guarantor.store;

import java.util.List;
import org.signonce.protocol.crypto.Hash;

/**
 * Stores the mark of a reversed spend as a lock whose ID is the spend's and which has one record. Replication, copies,
 * checkpoints and expiry then treat it like any other lock, also on a member whose version knows nothing of marks.
 */
public final class ReversalMarks {
    private ReversalMarks() {}

    /** Returns the record that marks {@code spend}. It names no spend, and expires with the spend's first lock. */
    public static SpendRecord createMark(SpendRecord spend) {
        long fallbackTimeMillis = spend.ranges().stream()
                .mapToLong(SpendRecord.Range::fallbackTimeMillis)
                .min()
                .orElseThrow();
        return new SpendRecord(Hash.ZERO, List.of(new SpendRecord.Range(getKey(spend), fallbackTimeMillis, 0, 1)));
    }

    public static boolean isMarked(RecordTable table, SpendRecord spend) {
        return table.containsLock(getKey(spend));
    }

    private static LockKey getKey(SpendRecord spend) {
        return LockKey.of(spend.ranges().getFirst().lock().partitionKey(), spend.spendId());
    }
}
