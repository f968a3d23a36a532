package org.signonce.testkit.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.CheckReport;
import org.signonce.testkit.workload.TrafficSpec;

/**
 * Everything that one load generator process measured, in a form that merges with the other workers' results.
 *
 * @param site the site of its terminals, or null if the host list declares none
 * @param startTimeMillis the Unix time at which the measured interval began
 * @param seconds the attempts scheduled in each second of the measured interval
 * @param counters by snake_case name; merged by sum, or by maximum if the name starts with {@code max_}
 */
public record WorkerResult(
        int version,
        int workerIndex,
        int workerCount,
        @Nullable String site,
        @JsonProperty("start_time_ms") long startTimeMillis,
        List<AttemptStatistics> seconds,
        List<TrafficSpec.Phase> phases,
        Map<String, Long> counters,
        ResourceUsage usage,
        double verifyUs,
        List<FaultEvent> faults,
        CheckReport check) {
    public static final int VERSION = 1;

    public WorkerResult {
        if (version != VERSION) {
            throw new IllegalArgumentException("version must be %d, got %d".formatted(VERSION, version));
        }
    }
}
