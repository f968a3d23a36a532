package org.signonce.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.signonce.checker.CheckReport;
import org.signonce.checker.HistoryChecker;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.testkit.adversary.Adversaries;
import org.signonce.testkit.fault.FaultSchedule;
import org.signonce.testkit.load.FloodingTerminal;
import org.signonce.testkit.load.HonestTraffic;
import org.signonce.testkit.report.AttemptStatistics;
import org.signonce.testkit.report.FaultEvent;
import org.signonce.testkit.report.ReportBuilder;
import org.signonce.testkit.report.ResourceUsage;
import org.signonce.testkit.report.UsageMonitor;
import org.signonce.testkit.report.VerifyTimer;
import org.signonce.testkit.report.WorkerResult;
import org.signonce.testkit.run.BenchOptions;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.Scenario;
import org.signonce.testkit.workload.FaultSpec;
import org.signonce.testkit.workload.TrafficSpec;
import org.signonce.testkit.workload.Workload;

/** Runs one worker's share of a workload: start, fund, warm up, measure, drain, export and check. */
public final class BenchRun implements AutoCloseable {

    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(3);
    private static final int PROGRESS_INTERVAL_SECONDS = 10;
    private static final long START_DELAY_MILLIS = 500;

    private record Measurement(
            long startTimeMillis, List<AttemptStatistics> seconds, ResourceUsage usage, List<FaultEvent> faults) {}

    @FunctionalInterface
    private interface ScenarioStep {
        void run(Scenario scenario) throws Exception;
    }

    private final RunContext context;
    private final BenchOptions options;
    private final TrafficSpec traffic;
    private final List<Scenario> scenarios;
    private final HonestTraffic honestTraffic;
    private final FaultSchedule faultSchedule;
    private final AvailabilityRecorder availability;

    private BenchRun(RunContext context, BenchOptions options, List<Scenario> extraScenarios) {
        this.context = context;
        this.options = options;
        this.traffic = context.getWorkload().traffic();
        this.scenarios = new ArrayList<>(Adversaries.createScenarios(context.getWorkload()));
        scenarios.addAll(extraScenarios);
        if (context.getWorkload().measureLiveHeap()) {
            if (options.existingCluster() != null) {
                throw new ConfigException("measure_live_heap needs a private cluster", null);
            }
            scenarios.add(
                    new LiveHeapSampler(context, options.getClientDirectory().resolveSibling("heap")));
        }
        if (traffic.floodRatePerSecond() > 0) {
            scenarios.add(new FloodingTerminal());
        }
        this.honestTraffic = new HonestTraffic(context);
        this.availability = new AvailabilityRecorder(context);
        this.faultSchedule = new FaultSchedule(
                context,
                scenarios.stream()
                        .flatMap(scenario -> scenario.listUnhealthyOperators().stream())
                        .collect(Collectors.toSet()),
                fault -> {
                    availability.recordFault(fault);
                    scenarios.forEach(scenario -> scenario.onFaultHealed(fault));
                });
    }

    /** Blocks for the whole run. Everything that it started has stopped when it returns or throws. */
    public static WorkerResult runWorkload(Workload workload, BenchOptions options)
            throws IOException, InterruptedException {
        return runWorkload(workload, options, List.of());
    }

    /** Also runs {@code extraScenarios}, which no workload file can name. */
    public static WorkerResult runWorkload(Workload workload, BenchOptions options, List<Scenario> extraScenarios)
            throws IOException, InterruptedException {
        double verifyMicros = VerifyTimer.measureVerifyMicros();
        Path existingCluster = options.existingCluster();
        Measurement measurement;
        Map<String, Long> counters;
        try (LocalCluster cluster = existingCluster != null
                        ? LocalCluster.attach(existingCluster)
                        : LocalCluster.create(options.getPrivateClusterDirectory(), workload.topology());
                var context = new RunContext(workload, options, cluster);
                var run = new BenchRun(context, options, extraScenarios)) {

            measurement = run.runAndExplainFailure();
            counters = context.getCounters().toSortedMap();
        }
        options.progress().accept("Checking the history");
        CheckReport check = HistoryChecker.check(options.getHistoryDirectory());
        return new WorkerResult(
                WorkerResult.VERSION,
                options.share().index(),
                options.share().count(),
                measurement.startTimeMillis(),
                measurement.seconds(),
                workload.traffic().phases(),
                counters,
                measurement.usage(),
                verifyMicros,
                measurement.faults(),
                check);
    }

    @Override
    public void close() {
        honestTraffic.close();
        availability.stop();
        faultSchedule.close();
    }

    /** A client's timeout does not show its cause if that is a node's exit. */
    private Measurement runAndExplainFailure() throws IOException, InterruptedException {
        try {
            return runPhases();
        } catch (IllegalStateException | CallFailedException failure) {
            List<String> exits = context.getCluster().describeUnexpectedExits();
            if (exits.isEmpty()) {
                throw failure;
            }
            throw new IllegalStateException(String.join("\n", exits) + "\n" + failure.getMessage(), failure);
        }
    }

    private Measurement runPhases() throws IOException, InterruptedException {
        requireLastingLocks();
        requireSupportedFaults();
        if (options.existingCluster() == null) {
            faultSchedule.configureCluster();
            context.runTasks(createTasks(scenario -> scenario.configureCluster(context)));
            options.progress()
                    .accept("Starting %d nodes"
                            .formatted(
                                    context.getCluster().getDeployment().nodes().size()));
            context.getCluster().startAll(options.progress());
        }
        fundWallets();
        availability.start();
        long startTimeMillis = chooseStartTimeMillis();
        honestTraffic.start(startTimeMillis);
        ResourceUsage usage = runLoad(startTimeMillis);

        options.progress().accept("Draining");
        List<RunContext.Task> drainTasks = createTasks(Scenario::stop);
        drainTasks.add(() -> honestTraffic.drain(DRAIN_TIMEOUT));
        context.runTasks(drainTasks);
        var ledgerRecorder = new LedgerRecorder(context, options.existingCluster() == null);
        ledgerRecorder.awaitSettlement(hasFailedTaps());
        context.runTasks(createTasks(Scenario::finish));
        countExitedNodes();
        countClosedLocks();
        ledgerRecorder.recordBatches(options.getHistoryDirectory());
        return new Measurement(
                startTimeMillis,
                honestTraffic.collectSeconds(0, traffic.sumDurationSeconds()),
                usage,
                faultSchedule.listEvents());
    }

    /** Honest wallets do not renew, so their locks must outlast the run; expiring locks belong to cheating senders. */
    private void requireLastingLocks() {
        var parameters = context.getDirectory().parameters();
        long minLifetimeMillis = parameters.acceptMarginMillis()
                + 2 * parameters.getSettlementMarginMillis()
                + 1_100L * (traffic.warmupSeconds() + traffic.sumDurationSeconds());
        if (traffic.lockLifetimeMillis() < minLifetimeMillis) {
            throw new ConfigException(
                    "traffic.lock_lifetime_millis must cover the run and the accept margin: expected at least %d, got %d"
                            .formatted(minLifetimeMillis, traffic.lockLifetimeMillis()),
                    null);
        }
    }

    private void requireSupportedFaults() {
        FaultSpec faults = context.getWorkload().faults();
        if (options.existingCluster() != null && faults.needsWrappedNodes()) {
            throw new ConfigException(
                    "power_loss, partition, full_disk, slow_disk and clock_step need a private cluster", null);
        }
        if (options.share().count() > 1
                && faults.listActions().stream()
                        .anyMatch(action -> !action.type().isReconfiguration())) {
            throw new ConfigException(
                    "with several workers, only shard_split, shard_merge and shard_move are supported", null);
        }
    }

    /** A node that ended by itself is a defect even if the quorum hid it from the shoppers. */
    private void countExitedNodes() throws IOException {
        for (String description : context.getCluster().describeUnexpectedExits()) {
            context.getCounters().increment("exited_nodes");
            options.progress().accept(description);
        }
    }

    private void countClosedLocks() {
        for (NodeSpec node : context.getCluster().getDeployment().nodes()) {
            if (node.role() == Role.GUARANTOR
                    && context.getCluster().findProcess(node).isPresent()) {
                try {
                    JsonNode status = Json.getMapper().readTree(NodeProbe.fetchPage(node, "/status"));
                    context.getCounters()
                            .add(
                                    ReportBuilder.CLOSED_LOCK_COUNTER,
                                    status.findPath("closed_lock_count").asLong());
                } catch (IOException _) {
                    // The other members of its shards have the same closed locks.
                }
            }
        }
    }

    private void fundWallets() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        context.getMerchants()
                .registerReversalKey(
                        context.getLedger(),
                        context.getCluster().getDeployment().readReversalKey().getPublicKey(),
                        options.share());
        List<RunContext.Task> tasks = createTasks(scenario -> scenario.prepare(context));
        tasks.add(() -> honestTraffic.prepare(options));
        context.runTasks(tasks);
        context.getCounters().add("max_funding_ms", (System.nanoTime() - startNanos) / 1_000_000);
    }

    private long chooseStartTimeMillis() {
        long nowMillis = System.currentTimeMillis();
        Long startTimeMillis = options.startTimeMillis();
        if (startTimeMillis == null) {
            return nowMillis + START_DELAY_MILLIS + traffic.warmupSeconds() * 1_000L;
        }
        if (startTimeMillis < nowMillis) {
            throw new IllegalStateException("funding ended %d s after the start time; choose a later one"
                    .formatted((nowMillis - startTimeMillis) / 1_000));
        }
        return startTimeMillis;
    }

    private ResourceUsage runLoad(long startTimeMillis) throws InterruptedException {
        options.progress()
                .accept("Warming up; the measured interval begins in %d s"
                        .formatted((startTimeMillis - System.currentTimeMillis()) / 1_000));
        long endTimeMillis = startTimeMillis + traffic.sumDurationSeconds() * 1_000L;
        var usage = new AtomicReference<ResourceUsage>();
        List<RunContext.Task> tasks = createTasks(scenario -> {
            sleepUntil(startTimeMillis - traffic.warmupSeconds() * 1_000L);
            scenario.beginWarmup();
            sleepUntil(startTimeMillis);
            scenario.start();
        });
        tasks.add(() -> usage.set(UsageMonitor.measureInterval(listUsageSubjects(), startTimeMillis, endTimeMillis)));
        if (options.share().index() == 0) {
            tasks.add(() -> {
                sleepUntil(startTimeMillis);
                faultSchedule.runFaults();
            });
        }
        tasks.add(() -> printProgress(startTimeMillis));
        context.runTasks(tasks);
        return Objects.requireNonNull(usage.get());
    }

    private void printProgress(long startTimeMillis) throws InterruptedException {
        for (int end = PROGRESS_INTERVAL_SECONDS;
                end < traffic.sumDurationSeconds();
                end += PROGRESS_INTERVAL_SECONDS) {
            sleepUntil(startTimeMillis + (end + 1) * 1_000L);
            var window = new AttemptStatistics();
            honestTraffic.collectSeconds(end - PROGRESS_INTERVAL_SECONDS, end).forEach(window::add);
            options.progress()
                    .accept("%4d s: %d accepted/s, success %.5f, p50 %.1f ms, p99 %.1f ms"
                            .formatted(
                                    end,
                                    window.getAccepted() / PROGRESS_INTERVAL_SECONDS,
                                    window.getSuccessRatio(),
                                    window.getLatencyMillis(50),
                                    window.getLatencyMillis(99)));
        }
    }

    private List<UsageMonitor.Subject> listUsageSubjects() {
        LocalCluster cluster = context.getCluster();
        List<UsageMonitor.Subject> subjects = new ArrayList<>();
        subjects.add(new UsageMonitor.Subject(
                "load_generator", options.getClientDirectory(), () -> Optional.of(ProcessHandle.current())));
        // The children's files are in the client directory, whose growth must count once.
        honestTraffic
                .listChildProcesses()
                .forEach(child ->
                        subjects.add(new UsageMonitor.Subject("load_generator", null, () -> Optional.of(child))));
        for (NodeSpec node : cluster.getDeployment().nodes()) {
            subjects.add(new UsageMonitor.Subject(
                    node.role().toString(),
                    cluster.getDeployment().getDataDirectory(node),
                    () -> cluster.findProcess(node)));
        }
        return subjects;
    }

    private boolean hasFailedTaps() {
        return !scenarios.isEmpty()
                || traffic.refunds().ratio() > 0
                || context.getCounters().toSortedMap().keySet().stream().anyMatch(name -> name.endsWith("_taps"));
    }

    private List<RunContext.Task> createTasks(ScenarioStep step) {
        List<RunContext.Task> tasks = new ArrayList<>();
        scenarios.forEach(scenario -> tasks.add(() -> step.run(scenario)));
        return tasks;
    }

    private static void sleepUntil(long timeMillis) throws InterruptedException {
        Thread.sleep(Math.max(0, timeMillis - System.currentTimeMillis()));
    }
}
