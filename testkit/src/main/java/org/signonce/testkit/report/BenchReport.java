package org.signonce.testkit.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.signonce.checker.Violation;

/** The result of {@code signonce bench}. docs/benchmarking.md describes every field. */
public record BenchReport(
        long attempted,
        long accepted,
        long refused,
        long timedOut,
        double acceptedPerSecond,
        double successRatio,
        double minWindowSuccessRatio,
        @JsonProperty("latency_ms") Latency latencyMillis,
        @JsonProperty("stage_latency_ms") Map<String, StageLatency> stageLatencyMillis,
        Map<String, Double> cpuUsPerTransfer,
        double verifyUs,
        long unsettled,
        long claimedValue,
        long unpaidValue,
        List<Violation> violations,
        long faultsInjected,
        long shardReconfigurations,
        long conflictProbes,
        long races,
        long doubleCertificates,
        long reclaims,
        long reversals,
        @JsonProperty("max_evidence_delay_ms") long maxEvidenceDelayMillis,
        long terminalConnections,
        double requestsPerTap,
        PaymentBytes paymentBytes,
        long respends,
        @JsonProperty("time_to_spendable_ms") Percentiles timeToSpendableMillis,
        @JsonProperty("settlement_lag_ms") Percentiles settlementLagMillis,
        long releasedRanges,
        @JsonProperty("time_to_release_ms") Percentiles timeToReleaseMillis,
        long closedLocks,
        Map<String, Double> liveHeapGrowthRatio,
        Map<String, Double> diskWriteBytesPerTransfer,
        Map<String, Double> diskGrowthBytesPerTransfer,
        Map<String, Long> maxResidentBytes,
        Map<String, Long> counters,
        List<Phase> phases,
        Map<String, Site> sites,
        @JsonProperty("start_time_ms") long startTimeMillis,
        List<FaultEvent> faults,
        List<Second> timeSeries) {

    /** Percentiles of the accepted attempts' latency. */
    public record Latency(double p50, double p99, double p999, double max) {
        static Latency of(AttemptStatistics statistics) {
            return new Latency(
                    statistics.getLatencyMillis(50),
                    statistics.getLatencyMillis(99),
                    statistics.getLatencyMillis(99.9),
                    statistics.getLatencyMillis(100));
        }
    }

    /** Percentiles of one stage of the accepted taps, in milliseconds. */
    public record StageLatency(double p50, double p99) {}

    /** The size of what a wallet hands to a terminal. */
    public record PaymentBytes(long p50, long max) {}

    /** Percentiles of a duration, which are 0 if the run has no sample. */
    public record Percentiles(long p50, long p99) {}

    /** One phase of the workload; {@code goodputPerSecond} counts the attempts that were accepted within 300 ms. */
    public record Phase(
            double ratePerSecond,
            int durationSeconds,
            double goodputPerSecond,
            double successRatio,
            double minWindowSuccessRatio,
            @JsonProperty("latency_ms") Latency latencyMillis) {}

    /** The attempts at the terminals of one site; {@code successRatios} has one for each second. */
    public record Site(double successRatio, double minWindowSuccessRatio, List<Double> successRatios) {}

    /** The attempts that were scheduled in one second of the measured interval. */
    public record Second(
            long attempted,
            long acceptedInTime,
            double successRatio,
            @JsonProperty("latency_ms") Latency latencyMillis) {}

    /** Returns whether a promise was violated or an accepted transfer did not settle. */
    public boolean hasFailed() {
        return !violations.isEmpty() || unsettled > 0;
    }

    /** Returns the main fields for a terminal. */
    public String formatText() {
        var text = new StringBuilder("""
                Attempts      %d: %d accepted, %d refused, %d timed out
                Rate          %.0f accepted/s
                Success       %.5f within 300 ms; %.5f in the worst 10 s window
                Latency       p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms
                Stages        p50/p99 ms: %s
                Terminals     %d connections, %.3f requests per tap
                CPU           us per transfer: %s; one verification: %.1f us
                Faults        %d, and %d shard reconfigurations
                Adversaries   %d conflict probes, %d races, %d double certificates
                Settlement    %d unsettled, %d reversals, %d reclaims
                Respends      %d; spendable after p50 %d ms, p99 %d ms
                Releases      %d ranges; released after p50 %d ms, p99 %d ms
                Violations    %d
                """.formatted(
                        attempted,
                        accepted,
                        refused,
                        timedOut,
                        acceptedPerSecond,
                        successRatio,
                        minWindowSuccessRatio,
                        latencyMillis.p50(),
                        latencyMillis.p99(),
                        latencyMillis.p999(),
                        latencyMillis.max(),
                        stageLatencyMillis.entrySet().stream()
                                .map(stage -> "%s %.1f/%.1f"
                                        .formatted(
                                                stage.getKey(),
                                                stage.getValue().p50(),
                                                stage.getValue().p99()))
                                .collect(Collectors.joining(", ")),
                        terminalConnections,
                        requestsPerTap,
                        cpuUsPerTransfer,
                        verifyUs,
                        faultsInjected,
                        shardReconfigurations,
                        conflictProbes,
                        races,
                        doubleCertificates,
                        unsettled,
                        reversals,
                        reclaims,
                        respends,
                        timeToSpendableMillis.p50(),
                        timeToSpendableMillis.p99(),
                        releasedRanges,
                        timeToReleaseMillis.p50(),
                        timeToReleaseMillis.p99(),
                        violations.size()));
        violations.forEach(violation -> text.append("  %s: %s%n".formatted(violation.promise(), violation.message())));
        return text.toString();
    }
}
