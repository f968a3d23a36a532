package org.signonce.testkit.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.checker.CheckReport;
import org.signonce.cluster.Role;
import org.signonce.testkit.workload.TrafficSpec;

/** Merges the results of a run's workers into its report. */
public final class ReportBuilder {
    /** The counters of the taps in the measured interval, and of the payment and reversal requests sent in it. */
    public static final String TAP_COUNTER = "taps";

    public static final String REQUEST_COUNTER = "terminal_requests";

    /** Followed by a size in bytes, it names the counter of the sampled payments of that size. */
    public static final String PAYMENT_BYTES_PREFIX = "payment_bytes.";

    /** The prefixes of {@link RunCounters#addDuration}. The report has their percentiles instead of their counters. */
    public static final String TIME_TO_SPENDABLE_PREFIX = "time_to_spendable_ms.";

    public static final String TIME_TO_RELEASE_PREFIX = "time_to_release_ms.";

    public static final String CLOSED_LOCK_COUNTER = "max_closed_locks";

    /** Each is followed by a role. */
    public static final String HALF_TIME_HEAP_PREFIX = "max_half_time_live_heap_bytes.";

    public static final String FINAL_HEAP_PREFIX = "max_final_live_heap_bytes.";

    private static final int WINDOW_SECONDS = 10;

    private final List<WorkerResult> workers;
    private final List<AttemptStatistics> seconds;
    private final AttemptStatistics total = new AttemptStatistics();
    private final CheckReport check;
    private final RunCounters counters = new RunCounters();

    /** Requires exactly one result for each worker of one run. */
    public ReportBuilder(List<WorkerResult> workers) {
        requireCompleteRun(workers);
        this.workers = workers;
        this.seconds = AttemptStatistics.sumSeconds(
                workers.stream().map(WorkerResult::seconds).toList());
        seconds.forEach(total::add);
        this.check = CheckReport.merge(workers.stream().map(WorkerResult::check).toList());
        workers.forEach(worker -> counters.addAll(worker.counters()));
        check.counts().forEach((name, count) -> counters.add("history." + name, count));
    }

    /** Builds the report; {@code hostUsage} and {@code externalFaults} add what no worker could observe. */
    public BenchReport buildReport(List<ResourceUsage> hostUsage, List<FaultEvent> externalFaults) {
        ResourceUsage usage =
                ResourceUsage.merge(Stream.concat(workers.stream().map(WorkerResult::usage), hostUsage.stream())
                        .toList());
        List<FaultEvent> faults = Stream.concat(
                        workers.stream().flatMap(worker -> worker.faults().stream()), externalFaults.stream())
                .sorted(Comparator.comparingDouble(FaultEvent::startSeconds))
                .toList();
        long reconfigurationCount = faults.stream()
                .filter(fault -> fault.type().isReconfiguration())
                .count();
        return new BenchReport(
                total.getAttempted(),
                total.getAccepted(),
                total.getRefused(),
                total.getTimedOut(),
                roundToTenth((double) total.getAccepted() / seconds.size()),
                total.getSuccessRatio(),
                findMinWindowSuccessRatio(seconds),
                BenchReport.Latency.of(total),
                StageLatencies.summarizeCounters(counters.toSortedMap()),
                divideByTransfers(usage.cpuMicros()),
                roundToTenth(workers.stream()
                        .mapToDouble(WorkerResult::verifyUs)
                        .average()
                        .orElseThrow()),
                check.unsettled(),
                check.claimedValue(),
                check.unpaidValue(),
                check.violations(),
                faults.size() - reconfigurationCount,
                reconfigurationCount,
                counters.getValue("conflict_probes"),
                counters.getValue("races"),
                check.doubleCertificates(),
                check.reclaims(),
                check.reversals(),
                check.maxEvidenceDelayMillis(),
                counters.getValue("terminal_connections"),
                Math.round(1_000.0 * counters.getValue(REQUEST_COUNTER) / Math.max(1, counters.getValue(TAP_COUNTER)))
                        / 1_000.0,
                summarizePaymentBytes(),
                counters.getValue("history.respends"),
                summarizeMillis(readHistogram(TIME_TO_SPENDABLE_PREFIX)),
                summarizeMillis(check.settlementLagCounts()),
                counters.getValue("history.released_ranges"),
                summarizeMillis(readHistogram(TIME_TO_RELEASE_PREFIX)),
                counters.getValue(CLOSED_LOCK_COUNTER),
                computeHeapGrowthRatios(),
                divideByTransfers(usage.diskWriteBytes()),
                divideByTransfers(usage.diskGrowthBytes()),
                usage.maxResidentBytes(),
                listReportedCounters(),
                summarizePhases(),
                summarizeSites(),
                workers.getFirst().startTimeMillis(),
                faults,
                seconds.stream()
                        .map(second -> new BenchReport.Second(
                                second.getAttempted(),
                                second.getAcceptedInTime(),
                                second.getSuccessRatio(),
                                BenchReport.Latency.of(second)))
                        .toList());
    }

    /** Omits a role that lacks either sample. */
    private Map<String, Double> computeHeapGrowthRatios() {
        Map<String, Double> ratios = new TreeMap<>();
        for (Role role : Role.values()) {
            long halfTimeBytes = counters.getValue(HALF_TIME_HEAP_PREFIX + role);
            long finalBytes = counters.getValue(FINAL_HEAP_PREFIX + role);
            if (halfTimeBytes > 0 && finalBytes > 0) {
                ratios.put(role.toString(), Math.round(1_000.0 * finalBytes / halfTimeBytes) / 1_000.0);
            }
        }
        return ratios;
    }

    private Map<String, Long> listReportedCounters() {
        Map<String, Long> reported = counters.toSortedMap();
        reported.keySet()
                .removeIf(name -> name.startsWith(TIME_TO_SPENDABLE_PREFIX)
                        || name.startsWith(TIME_TO_RELEASE_PREFIX)
                        || name.startsWith(StageLatencies.COUNTER_PREFIX));
        return reported;
    }

    private BenchReport.PaymentBytes summarizePaymentBytes() {
        Map<Long, Long> countsBySize = readHistogram(PAYMENT_BYTES_PREFIX);
        return new BenchReport.PaymentBytes(findPercentile(countsBySize, 50), findPercentile(countsBySize, 100));
    }

    private static BenchReport.Percentiles summarizeMillis(Map<Long, Long> countsByMillis) {
        return new BenchReport.Percentiles(findPercentile(countsByMillis, 50), findPercentile(countsByMillis, 99));
    }

    /** Returns the counters whose name is {@code prefix} and a number, by that number. */
    private Map<Long, Long> readHistogram(String prefix) {
        Map<Long, Long> countsByValue = new HashMap<>();
        counters.toSortedMap().forEach((name, count) -> {
            if (name.startsWith(prefix)) {
                countsByValue.put(Long.parseLong(name.substring(prefix.length())), count);
            }
        });
        return countsByValue;
    }

    /** Returns 0 if there are no values. */
    private static long findPercentile(Map<Long, Long> countsByValue, int percentile) {
        long remainingCount = Math.ceilDiv(
                countsByValue.values().stream().mapToLong(Long::longValue).sum() * percentile, 100);
        for (Map.Entry<Long, Long> entry : new TreeMap<>(countsByValue).entrySet()) {
            remainingCount -= entry.getValue();
            if (remainingCount <= 0) {
                return entry.getKey();
            }
        }
        return 0;
    }

    private static void requireCompleteRun(List<WorkerResult> workers) {
        if (workers.isEmpty()) {
            throw new IllegalArgumentException("at least one worker result is required");
        }
        WorkerResult first = workers.getFirst();
        List<Integer> indexes =
                workers.stream().map(WorkerResult::workerIndex).sorted().toList();
        if (!indexes.equals(IntStream.range(0, first.workerCount()).boxed().toList())) {
            throw new IllegalArgumentException("expected one result for each of %d workers, got indexes %s"
                    .formatted(first.workerCount(), indexes));
        }
        for (WorkerResult worker : workers) {
            if (worker.startTimeMillis() != first.startTimeMillis()
                    || worker.seconds().size() != first.seconds().size()) {
                throw new IllegalArgumentException("workers %d and %d measured different intervals"
                        .formatted(first.workerIndex(), worker.workerIndex()));
            }
        }
    }

    /** Considers a window starting at every second; an interval shorter than a window is one window. */
    private static double findMinWindowSuccessRatio(List<AttemptStatistics> interval) {
        int windowSeconds = Math.min(WINDOW_SECONDS, interval.size());
        double minRatio = 1;
        for (int start = 0; start + windowSeconds <= interval.size(); start++) {
            minRatio = Math.min(
                    minRatio,
                    AttemptStatistics.sumAll(interval.subList(start, start + windowSeconds))
                            .getSuccessRatio());
        }
        return minRatio;
    }

    private Map<String, BenchReport.Site> summarizeSites() {
        Map<String, List<List<AttemptStatistics>>> workerSecondsBySite = new TreeMap<>();
        for (WorkerResult worker : workers) {
            if (worker.site() != null) {
                workerSecondsBySite
                        .computeIfAbsent(worker.site(), _ -> new ArrayList<>())
                        .add(worker.seconds());
            }
        }
        Map<String, BenchReport.Site> sites = new TreeMap<>();
        workerSecondsBySite.forEach((site, workerSeconds) -> {
            List<AttemptStatistics> siteSeconds = AttemptStatistics.sumSeconds(workerSeconds);
            sites.put(
                    site,
                    new BenchReport.Site(
                            AttemptStatistics.sumAll(siteSeconds).getSuccessRatio(),
                            findMinWindowSuccessRatio(siteSeconds),
                            siteSeconds.stream()
                                    .map(AttemptStatistics::getSuccessRatio)
                                    .toList()));
        });
        return sites;
    }

    private List<BenchReport.Phase> summarizePhases() {
        List<BenchReport.Phase> summaries = new ArrayList<>();
        int startSecond = 0;
        for (TrafficSpec.Phase phase : workers.getFirst().phases()) {
            List<AttemptStatistics> phaseSeconds = seconds.subList(startSecond, startSecond + phase.durationSeconds());
            AttemptStatistics statistics = AttemptStatistics.sumAll(phaseSeconds);
            summaries.add(new BenchReport.Phase(
                    roundToTenth(phase.ratePerSecond()),
                    phase.durationSeconds(),
                    roundToTenth((double) statistics.getAcceptedInTime() / phase.durationSeconds()),
                    statistics.getSuccessRatio(),
                    findMinWindowSuccessRatio(phaseSeconds),
                    BenchReport.Latency.of(statistics)));
            startSecond += phase.durationSeconds();
        }
        return summaries;
    }

    private Map<String, Double> divideByTransfers(Map<String, Long> valuesByRole) {
        double transferCount = Math.max(1, total.getAccepted());
        long sum = valuesByRole.values().stream().mapToLong(Long::longValue).sum();
        Map<String, Double> quotients = new LinkedHashMap<>();
        quotients.put("total", roundToTenth(sum / transferCount));
        valuesByRole.forEach((role, value) -> quotients.put(role, roundToTenth(value / transferCount)));
        return quotients;
    }

    private static double roundToTenth(double value) {
        return Math.round(value * 10) / 10.0;
    }
}
