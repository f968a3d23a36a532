package org.signonce.guarantor.member;

/**
 * Chooses the old unsettled records that a node keeps within {@code max_unsettled_records}. Larger amounts come first, so
 * displacing a record takes that many spends of a similar amount. Keys and locks cost nothing, and coins do.
 */
final class UnsettledRecordBudget {
    private final long maxCount;

    // Both are indexed by the number of leading zeros of an amount.
    private final long[] counts = new long[Long.SIZE];
    private final long[] quotas = new long[Long.SIZE];

    UnsettledRecordBudget(long maxCount) {
        this.maxCount = maxCount;
    }

    /** Divides the budget by what the previous sweep has counted. */
    void startSweep() {
        long remainingCount = maxCount;
        for (int index = 0; index < counts.length; index++) {
            quotas[index] = remainingCount;
            remainingCount -= counts[index];
            counts[index] = 0;
        }
    }

    /** Counts a record of {@code amount}, and returns whether it exceeds the budget. */
    boolean isExceededBy(long amount) {
        int index = Long.numberOfLeadingZeros(amount);
        return ++counts[index] > quotas[index];
    }
}
