package org.signonce.testkit.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.signonce.checker.CheckReport;
import org.signonce.runtime.config.Json;
import org.signonce.testkit.workload.TrafficSpec.Phase;

class ReportBuilderTest {
    private static final int DURATION_SECONDS = 30;

    @Test
    void countsLateRefusedAndUnansweredAttemptsAsFailuresInTheWorstWindow() {
        WorkerResult first = createResult(0, 2);
        WorkerResult second = createResult(1, 2);
        // The failures straddle second 10, so only a sliding window holds all three.
        first.seconds().get(9).recordAttempt();
        first.seconds().get(9).recordAccepted(300_001);
        second.seconds().get(10).recordAttempt();
        second.seconds().get(10).recordRefused();
        second.seconds().get(11).recordAttempt();

        BenchReport report = new ReportBuilder(List.of(copyThroughJson(first), copyThroughJson(second)))
                .buildReport(List.of(), List.of());

        assertThat(List.of(report.attempted(), report.accepted(), report.refused(), report.timedOut()))
                .containsExactly(63L, 61L, 1L, 1L);
        assertThat(report.successRatio()).isEqualTo(60.0 / 63);
        assertThat(report.minWindowSuccessRatio()).isEqualTo(20.0 / 23);
        assertThat(report.phases()).extracting(BenchReport.Phase::successRatio).containsExactly(20.0 / 21, 40.0 / 42);
        assertThat(report.latencyMillis().p50()).isCloseTo(10, within(0.1));
        assertThat(report.latencyMillis().max()).isCloseTo(300, within(3.0));
    }

    @Test
    void dividesTheCpuTimeOfWorkersAndServersByTheAcceptedTransfers() {
        var serverUsage = new ResourceUsage(Map.of("gateway", 3_000L), Map.of(), Map.of(), Map.of());

        BenchReport report = new ReportBuilder(List.of(createResult(0, 2), createResult(1, 2)))
                .buildReport(List.of(serverUsage), List.of());

        assertThat(report.cpuUsPerTransfer()).isEqualTo(Map.of("total", 70.0, "gateway", 50.0, "load_generator", 20.0));
        assertThat(report.races()).isEqualTo(10);
    }

    @Test
    void mergesTheRequestCountsPaymentSizesAndSettlementLagsOfWorkers() {
        BenchReport report = new ReportBuilder(List.of(copyThroughJson(createResult(0, 2)), createResult(1, 2)))
                .buildReport(List.of(), List.of());

        assertThat(report.requestsPerTap()).isEqualTo(1.25);
        assertThat(report.paymentBytes()).isEqualTo(new BenchReport.PaymentBytes(900, 1_100));
        assertThat(report.settlementLagMillis()).isEqualTo(new BenchReport.Percentiles(500, 1_000));
    }

    @Test
    void reportsTheSuccessOfEachSitesTerminals() {
        List<WorkerResult> results = List.of(createResult(0, 3), createResult(1, 3), createResult(2, 3));
        results.get(2).seconds().get(5).recordAttempt();

        BenchReport report = new ReportBuilder(
                        results.stream().map(ReportBuilderTest::copyThroughJson).toList())
                .buildReport(List.of(), List.of());

        assertThat(report.sites())
                .extractingByKey("west")
                .extracting(BenchReport.Site::minWindowSuccessRatio)
                .isEqualTo(1.0);
        assertThat(report.sites()).hasEntrySatisfying("east", site -> {
            assertThat(site.minWindowSuccessRatio()).isEqualTo(20 / 21.0);
            assertThat(site.successRatios().subList(4, 7)).containsExactly(1.0, 2 / 3.0, 1.0);
        });
    }

    @Test
    void rejectsARunWithAMissingWorker() {
        assertThatThrownBy(() -> new ReportBuilder(List.of(createResult(0, 3), createResult(2, 3))))
                .hasMessageContaining("each of 3 workers, got indexes [0, 2]");
    }

    private static WorkerResult copyThroughJson(WorkerResult result) {
        return Json.parse("result", Json.format(result), WorkerResult.class);
    }

    private static WorkerResult createResult(int workerIndex, int workerCount) {
        List<AttemptStatistics> seconds = IntStream.range(0, DURATION_SECONDS)
                .mapToObj(_ -> new AttemptStatistics())
                .toList();
        for (AttemptStatistics second : seconds) {
            second.recordAttempt();
            second.recordAccepted(10_000);
        }
        return new WorkerResult(
                WorkerResult.VERSION,
                workerIndex,
                workerCount,
                workerIndex % 2 == 0 ? "east" : "west",
                0,
                seconds,
                List.of(new Phase(2, 10), new Phase(2, 20)),
                Map.of(
                        "races",
                        5L,
                        "taps",
                        100L,
                        "terminal_requests",
                        125L,
                        "payment_bytes.900",
                        9L,
                        "payment_bytes.1" + workerIndex + "00",
                        1L),
                new ResourceUsage(Map.of("load_generator", 600L), Map.of(), Map.of(), Map.of()),
                36,
                List.of(),
                new CheckReport(
                        List.of(),
                        0,
                        0,
                        0,
                        0,
                        0,
                        0,
                        0,
                        Map.of(),
                        Map.of(500L, 97L, 900L + workerIndex * 100L, 3L),
                        Map.of()));
    }
}
