package org.signonce.runtime.metrics;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.DoubleAdder;

/** One series of a distribution over fixed buckets. */
public final class Histogram {
    private final double[] upperBounds;
    private final AtomicLongArray bucketCounts;
    private final DoubleAdder sum = new DoubleAdder();

    /** {@code finiteBounds} are the inclusive upper bounds of the buckets, in ascending order. */
    Histogram(double[] finiteBounds) {
        this.upperBounds = Arrays.copyOf(finiteBounds, finiteBounds.length + 1);
        upperBounds[finiteBounds.length] = Double.POSITIVE_INFINITY;
        this.bucketCounts = new AtomicLongArray(upperBounds.length);
    }

    public void record(double value) {
        int index = 0;
        while (value > upperBounds[index]) {
            index++;
        }
        bucketCounts.incrementAndGet(index);
        sum.add(value);
    }

    HistogramDataPointSnapshot createSnapshot(Labels labels) {
        long[] counts = new long[upperBounds.length];
        Arrays.setAll(counts, bucketCounts::get);
        return HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBounds, counts))
                .sum(sum.sum())
                .build();
    }

    /** Records a duration in a histogram whose unit is seconds. */
    public void recordNanos(long durationNanos) {
        record((double) durationNanos / 1e9);
    }
}
