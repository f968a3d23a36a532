package org.signonce.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.signonce.testkit.workload.TrafficSpec;
import org.signonce.testkit.workload.WorkloadFile;

class ArrivalProcessTest {
    private static final TrafficSpec TRAFFIC =
            WorkloadFile.parse("test", """
            {"traffic": {
                "phases": [{"rate_per_second": 40000, "duration_seconds": 4}, {"rate_per_second": 80000, "duration_seconds": 4}],
                "bursts": {"interval_millis": 4000, "duration_millis": 1000, "rate_multiplier": 5}}}""", WorkloadFile.Overrides.NONE).traffic();

    @Test
    void burstsPreserveTheMeanRateOfEachPhase() {
        long[] counts = new long[8];
        var arrivals = new ArrivalProcess(TRAFFIC, 0.5, 0, new SplittableRandom(1));
        for (; !arrivals.isFinished(); arrivals.advance()) {
            counts[(int) (arrivals.getTimeNanos() / 1_000_000_000)]++;
        }

        assertThat(Arrays.stream(counts, 0, 4).sum()).isCloseTo(80_000, withinPercentage(2));
        assertThat(Arrays.stream(counts, 4, 8).sum()).isCloseTo(160_000, withinPercentage(2));
        assertThat(counts[3]).isCloseTo(5 * counts[0], withinPercentage(5));
    }

    @Test
    void warmupReachesTheFirstRateBeforeTheMeasuredInterval() {
        long[] counts = new long[TRAFFIC.warmupSeconds() / 4];
        long startNanos = TRAFFIC.warmupSeconds() * -1_000_000_000L;
        var arrivals = new ArrivalProcess(TRAFFIC, 1, startNanos, new SplittableRandom(1));
        for (; arrivals.getTimeNanos() < 0; arrivals.advance()) {
            counts[(int) ((arrivals.getTimeNanos() - startNanos) / 4_000_000_000L)]++;
        }

        assertThat(counts[0]).isLessThan(16_000);
        assertThat(counts[counts.length - 1]).isCloseTo(160_000, withinPercentage(2));
    }
}
