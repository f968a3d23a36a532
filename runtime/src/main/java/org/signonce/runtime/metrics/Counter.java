package org.signonce.runtime.metrics;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;

/** One series of a monotonically increasing count. */
public final class Counter {
    private final CounterDataPoint series;

    Counter(CounterDataPoint series) {
        this.series = series;
    }

    public void increment() {
        series.inc();
    }

    public void add(long amount) {
        series.inc(amount);
    }

    public long getValue() {
        return series.getLongValue();
    }
}
