package org.signonce.runtime.metrics;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;

/** One series of a distribution over fixed buckets. */
public final class Histogram {
    private final DistributionDataPoint series;

    Histogram(DistributionDataPoint series) {
        this.series = series;
    }

    public void record(double value) {
        series.observe(value);
    }

    /** Records a duration in a histogram whose unit is seconds. */
    public void recordNanos(long durationNanos) {
        record((double) durationNanos / 1e9);
    }
}
