package org.signonce.runtime.metrics;

import java.util.Arrays;

/** A distribution over fixed buckets. Not thread-safe. */
public final class Histogram {
    private final double[] upperBounds;
    private final long[] counts;
    private double sum;

    Histogram(double[] upperBounds) {
        this.upperBounds = upperBounds;
        this.counts = new long[upperBounds.length];
    }

    /** Records {@code count} observations of {@code value}. */
    public void record(double value, long count) {
        int index = Arrays.binarySearch(upperBounds, value);
        counts[Math.min(counts.length - 1, index >= 0 ? index : -index - 1)] += count;
        sum += value * (double) count;
    }

    public void record(double value) {
        record(value, 1);
    }

    /** Records a duration in a histogram whose unit is seconds. */
    public void recordNanos(long durationNanos) {
        record((double) durationNanos / 1e9);
    }

    public long getCount() {
        return Arrays.stream(counts).sum();
    }

    public double getSum() {
        return sum;
    }

    int getBucketCount() {
        return counts.length;
    }

    double getUpperBound(int bucketIndex) {
        return upperBounds[bucketIndex];
    }

    long getObservationCount(int bucketIndex) {
        return counts[bucketIndex];
    }
}
