package org.signonce.guarantor.member;

import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.protocol.IntervalSet;

/**
 * Chooses the old unsettled records that a node keeps within {@code max_unsettled_records}. Larger unspent amounts come
 * first, so displacing a record takes that many records that each keep a similar amount locked. Keys, locks and coins that
 * another spend has consumed cost nothing.
 */
final class UnsettledRecordBudget {
    /** A full table keeps one old record for this many of its bytes, which adds at most 7% with the mean amounts. */
    private static final long FULL_TABLE_BYTES_PER_RECORD = 4_096;

    private final RecordTable table;
    private final long maxCount;
    private final long maxTableBytes;

    // Both are indexed by the number of leading zeros of an amount.
    private final long[] counts = new long[Long.SIZE];
    private final long[] quotas = new long[Long.SIZE];

    // The mean unspent amount of the records of each partly spent lock, for a sweep in which the ledger does not
    // answer.
    private Map<LockKey, Long> meanAmounts = new HashMap<>();
    private Map<LockKey, Long> previousMeanAmounts = Map.of();
    private boolean isTableFull;

    UnsettledRecordBudget(RecordTable table, long maxCount, long maxTableBytes) {
        this.table = table;
        this.maxCount = maxCount;
        this.maxTableBytes = maxTableBytes;
    }

    /** Divides the budget by what the previous sweep has counted. A full table has a smaller one, and no record outside it. */
    void startSweep() {
        previousMeanAmounts = meanAmounts;
        meanAmounts = new HashMap<>();
        isTableFull = table.getLiveBytes() > maxTableBytes;
        table.setProtectedRecordCount(isTableFull ? 0 : RecordTable.PROTECTED_RECORDS);
        long remainingCount = isTableFull ? Math.min(maxCount, maxTableBytes / FULL_TABLE_BYTES_PER_RECORD) : maxCount;
        for (int index = 0; index < counts.length; index++) {
            quotas[index] = remainingCount;
            remainingCount -= counts[index];
            counts[index] = 0;
        }
    }

    /**
     * Coalesces the old records of {@code lock} that exceed the budget, and returns whether there were any.
     *
     * @param spentRanges null if the ledger did not answer
     */
    boolean limitRecords(LockKey lock, @Nullable IntervalSet spentRanges, long nowSeconds) {
        long maxAmount = previousMeanAmounts.getOrDefault(lock, Long.MAX_VALUE);
        var amounts = new LongSummaryStatistics();
        var unspentAmounts = new LongSummaryStatistics();
        boolean hasCoalesced = table.limitOldRecords(lock, nowSeconds, (start, end) -> {
            long amount = end - start;
            long unspentAmount = spentRanges == null
                    ? Math.min(amount, maxAmount)
                    : Math.max(1, amount - spentRanges.getOverlapLength(start, end));
            amounts.accept(amount);
            unspentAmounts.accept(unspentAmount);
            return isExceededBy(unspentAmount);
        });
        if (unspentAmounts.getSum() < amounts.getSum()
                && (!isTableFull || meanAmounts.size() < maxTableBytes / FULL_TABLE_BYTES_PER_RECORD)) {
            meanAmounts.put(lock, unspentAmounts.getSum() / unspentAmounts.getCount());
        }
        return hasCoalesced;
    }

    /** Counts a record of {@code amount}, and returns whether it exceeds the budget. */
    private boolean isExceededBy(long amount) {
        int index = Long.numberOfLeadingZeros(amount);
        return ++counts[index] > quotas[index];
    }
}
