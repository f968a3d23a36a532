package org.signonce.guarantor.store;

import java.util.List;
import org.signonce.protocol.crypto.Hash;

/**
 * The two stored forms of a reversal mark. A <em>mark bit</em> belongs to the spend's exact records. A <em>separate
 * mark</em> is a lock whose ID is the spend's. It is written only while a node of the operator cannot read mark bits, and
 * it stays until the fallback time: if it were deleted when the record coalesces, a paged copy could keep the record and
 * lose the mark.
 */
public final class ReversalMarks {
    private ReversalMarks() {}

    /** Returns the records that store {@code spend} and its mark. */
    public static List<SpendRecord> createMarkedRecords(SpendRecord spend, boolean usesMarkBit) {
        if (usesMarkBit) {
            return List.of(new SpendRecord(spend.spendId(), spend.ranges(), true));
        }
        long fallbackTimeMillis = spend.ranges().stream()
                .mapToLong(SpendRecord.Range::fallbackTimeMillis)
                .min()
                .orElseThrow();
        return List.of(
                new SpendRecord(
                        Hash.ZERO, List.of(new SpendRecord.Range(getSeparateKey(spend), fallbackTimeMillis, 0, 1))),
                spend);
    }

    public static boolean isMarked(RecordTable table, SpendRecord spend) {
        return table.hasMarkBit(spend) || table.containsSeparateMark(getSeparateKey(spend));
    }

    private static LockKey getSeparateKey(SpendRecord spend) {
        return LockKey.of(spend.ranges().getFirst().lock().partitionKey(), spend.spendId());
    }
}
