package org.signonce.guarantor.member;

/** The samples of the last 0.9 s, in buckets of 75 ms. */
final class SampleWindow {
    private static final long BUCKET_MILLIS = 75;
    private static final int PART_COUNT = 3;
    private static final int BUCKETS_PER_PART = 4;
    private static final int BUCKET_COUNT = PART_COUNT * BUCKETS_PER_PART;

    static final long DURATION_MILLIS = BUCKET_COUNT * BUCKET_MILLIS;

    private final long[] bucketIds = new long[BUCKET_COUNT];
    private final long[] sums = new long[BUCKET_COUNT];
    private final long[] counts = new long[BUCKET_COUNT];

    /** Adds a wait that has just ended to each third of the window that it spanned, since no other may have ended there. */
    void addWait(long nowMillis, long waitMicros) {
        long maxAgeMillis = Math.min(waitMicros / 1_000, DURATION_MILLIS - 1);
        for (long ageMillis = 0; ageMillis <= maxAgeMillis; ageMillis += DURATION_MILLIS / PART_COUNT) {
            addSample(nowMillis - ageMillis, waitMicros);
        }
    }

    /** {@code timeMillis} must be within the window of the newest sample. */
    void addSample(long timeMillis, long value) {
        long bucketId = Math.floorDiv(timeMillis, BUCKET_MILLIS);
        int index = Math.floorMod(bucketId, BUCKET_COUNT);
        if (bucketIds[index] != bucketId) {
            bucketIds[index] = bucketId;
            sums[index] = 0;
            counts[index] = 0;
        }
        sums[index] += value;
        counts[index]++;
    }

    boolean isEmpty(long nowMillis) {
        return sumBuckets(counts, nowMillis, 0, BUCKET_COUNT) == 0;
    }

    long getSum(long nowMillis) {
        return sumBuckets(sums, nowMillis, 0, BUCKET_COUNT);
    }

    /** Interprets the samples as microseconds. A third of the window without a sample has no delay. */
    DelayReport.Delay getDelay(long nowMillis) {
        long persistentMicros = Long.MAX_VALUE;
        for (int part = 0; part < PART_COUNT; part++) {
            persistentMicros =
                    Math.min(persistentMicros, getMean(nowMillis, part * BUCKETS_PER_PART, BUCKETS_PER_PART));
        }
        return new DelayReport.Delay(getMean(nowMillis, 0, BUCKET_COUNT), persistentMicros);
    }

    private long getMean(long nowMillis, int skippedCount, int bucketCount) {
        return sumBuckets(sums, nowMillis, skippedCount, bucketCount)
                / Math.max(1, sumBuckets(counts, nowMillis, skippedCount, bucketCount));
    }

    /** Sums the newest {@code bucketCount} buckets after {@code skippedCount} newer ones. */
    private long sumBuckets(long[] values, long nowMillis, int skippedCount, int bucketCount) {
        long lastId = Math.floorDiv(nowMillis, BUCKET_MILLIS) - skippedCount;
        long sum = 0;
        for (long bucketId = lastId - bucketCount + 1; bucketId <= lastId; bucketId++) {
            int index = Math.floorMod(bucketId, BUCKET_COUNT);
            sum += bucketIds[index] == bucketId ? values[index] : 0;
        }
        return sum;
    }
}
