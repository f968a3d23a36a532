package org.signonce.guarantor.store;

/**
 * The two stored forms of a reversal mark. A <em>mark bit</em> belongs to the spend's exact records. A <em>separate
 * mark</em> is a lock whose ID is the spend's. Only releases before 0.5.0 wrote it. It
 * stays until the fallback time: if it were deleted when the record coalesces, a paged copy could keep the record and
 * lose the mark.
 */
public final class ReversalMarks {
    private ReversalMarks() {}

    public static boolean isMarked(RecordTable table, SpendRecord spend) {
        return table.hasMarkBit(spend) || table.containsSeparateMark(getSeparateKey(spend));
    }

    private static LockKey getSeparateKey(SpendRecord spend) {
        return LockKey.of(spend.ranges().getFirst().lock().partitionKey(), spend.spendId());
    }
}
