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
import org.jspecify.annotations.Nullable;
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
import org.signonce.testkit.fault.FaultPlan;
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
import org.signonce.testkit.run.WorkerList;
import org.signonce.testkit.run.WorkerShare;
import org.signonce.testkit.worker.WorkerGroup;
import org.signonce.testkit.workload.FaultSpec;
import org.signonce.testkit.workload.TrafficSpec;
import org.signonce.testkit.workload.Workload;

/** Runs one worker's share of a workload: start, fund, warm up, measure, drain, export and check. */
public final class BenchRun implements AutoCloseable {

    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(3);

    private static final long START_DELAY_MILLIS = 500;
    /** The other workers and the servers must learn the start time before it has passed. */
    private static final long SHARED_START_DELAY_MILLIS = 3_000;
    /** The value from which {@code scripts/multi-host/host.sh} takes the start and the end of the measured interval. */
    private static final String FAULT_INTERVAL = "fault-interval";

    private record Measurement(
            long startTimeMillis, List<AttemptStatistics> seconds, ResourceUsage usage, List<FaultEvent> faults) {}

    private record DrainState(boolean hasFailedTaps, long sealedHeight) {}

    /** {@code healedFault} is null in the last notice. */
    private record FaultNotice(@Nullable FaultEvent healedFault) {}

    @FunctionalInterface
    private interface ScenarioStep {
        void run(Scenario scenario) throws Exception;
    }

    private final RunContext context;
    private final BenchOptions options;
    private final WorkerGroup workers;
    private final @Nullable FaultPlan faultPlan;
    private final TrafficSpec traffic;
    private final List<Scenario> scenarios;
    private final HonestTraffic honestTraffic;
    private final FaultSchedule faultSchedule;
    private final AvailabilityRecorder availability;
    private int healedFaultCount;

    private BenchRun(RunContext context, BenchOptions options, WorkerGroup workers, List<Scenario> extraScenarios)
            throws IOException {
        this.context = context;
        this.workers = workers;
        this.faultPlan = MultiHostDeployment.findFaultPlan(context.getCluster().getDeployment(), context.getWorkload());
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
        scenarios.removeIf(scenario -> options.share().index() > 0 && !scenario.runsOnEveryWorker());
        this.honestTraffic = new HonestTraffic(context);
        this.availability = new AvailabilityRecorder(context);
        this.faultSchedule = new FaultSchedule(
                context,
                faultPlan,
                scenarios.stream()
                        .flatMap(scenario -> scenario.listUnhealthyOperators().stream())
                        .collect(Collectors.toSet()),
                this::handleHealedFault);
    }

    /** Blocks for the whole run. Everything that it started has stopped when it returns or throws. */
    public static WorkerResult runWorkload(Workload workload, BenchOptions options)
            throws IOException, InterruptedException {
        return runWorkload(workload, options, List.of());
    }

    /** Also runs {@code extraScenarios}, which no workload file can name. */
    public static WorkerResult runWorkload(Workload workload, BenchOptions options, List<Scenario> extraScenarios)
            throws IOException, InterruptedException {
        return runWithAllWorkers(workload, options, extraScenarios)
                .get(options.share().index());
    }

    /** Runs this worker's share, and returns the results of all workers by index. The failure of any worker fails all. */
    public static List<WorkerResult> runWithAllWorkers(
            Workload workload, BenchOptions options, List<Scenario> extraScenarios)
            throws IOException, InterruptedException {
        WorkerShare share = options.share();
        List<WorkerList.Worker> addresses = options.existingCluster() == null
                ? List.of()
                : WorkerList.listWorkers(options.existingCluster(), share.count());
        try (var workers = new WorkerGroup(addresses, share.index(), WorkerGroup.Timeouts.DEFAULT)) {
            return workers.supervise(() -> workers.exchangeValues(
                    "result", runShare(workload, options, workers, extraScenarios), WorkerResult.class));
        }
    }

    private static WorkerResult runShare(
            Workload workload, BenchOptions options, WorkerGroup workers, List<Scenario> extraScenarios)
            throws IOException, InterruptedException {
        double verifyMicros = VerifyTimer.measureVerifyMicros();
        Path existingCluster = options.existingCluster();
        Measurement measurement;
        Map<String, Long> counters;
        try (LocalCluster cluster = existingCluster != null
                        ? LocalCluster.attach(existingCluster)
                        : LocalCluster.create(options.getPrivateClusterDirectory(), workload.topology());
                var context = new RunContext(workload, options, cluster);
                var run = new BenchRun(context, options, workers, extraScenarios)) {

            measurement = workers.runStage("exported", run::runAndExplainFailure);
            counters = context.getCounters().toSortedMap();
        }
        options.progress().accept("Checking the history");
        long checkStartNanos = System.nanoTime();
        CheckReport check = checkHistory(options, workers);
        counters.put("max_check_ms", getElapsedMillis(checkStartNanos));
        return new WorkerResult(
                WorkerResult.VERSION,
                options.share().index(),
                options.share().count(),
                existingCluster == null
                        ? null
                        : WorkerList.findSite(existingCluster, options.share().index()),
                measurement.startTimeMillis(),
                measurement.seconds(),
                workload.traffic().phases(),
                counters,
                measurement.usage(),
                verifyMicros,
                measurement.faults(),
                check);
    }

    private static CheckReport checkHistory(BenchOptions options, WorkerGroup workers)
            throws IOException, InterruptedException {
        try (HistoryChecker checker = HistoryChecker.routeHistory(options.getHistoryDirectory())) {
            workers.serveBuckets(checker::readBucket);
            return workers.runStage("checked", () -> {
                workers.awaitStage("routed");
                return checker.checkShare(
                        options.share().index(), options.share().count(), workers::fetchBucket);
            });
        }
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
        joinWorkers();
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
        if (isFirstWorker()) {
            availability.start();
        }
        if (options.share().count() > 1) {
            options.progress().accept("Waiting for the other workers to fund their wallets");
        }
        workers.awaitStage("funded");
        long startTimeMillis = workers.decideValue("start-time", this::chooseStartTimeMillis, Long.class);
        honestTraffic.start(startTimeMillis);
        ResourceUsage usage = runLoad(startTimeMillis);
        drainAndExport();
        return new Measurement(
                startTimeMillis,
                honestTraffic.collectSeconds(0, traffic.sumDurationSeconds()),
                usage,
                faultSchedule.listEvents());
    }

    private void joinWorkers() throws IOException, InterruptedException {
        if (options.share().count() > 1) {
            options.progress().accept("Waiting for the other workers to start");
            String settings = "network=%s, seed=%s, phases=%s, warmup_seconds=%s, wallets=%s, start_time_ms=%s"
                    .formatted(
                            context.getDirectory().parameters().networkId(),
                            context.getWorkload().seed(),
                            traffic.phases(),
                            traffic.warmupSeconds(),
                            traffic.wallets().count(),
                            options.startTimeMillis());
            context.getCounters().add("max_clock_offset_ms", workers.joinRun(settings));
        }
    }

    private void drainAndExport() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        options.progress().accept("Draining");
        List<RunContext.Task> drainTasks = createTasks(Scenario::stop);
        drainTasks.add(() -> honestTraffic.drain(DRAIN_TIMEOUT));
        context.runTasks(drainTasks);
        List<DrainState> states = workers.exchangeValues(
                "drained", new DrainState(hasFailedTaps(), context.getLedger().fetchSealedHeight()), DrainState.class);

        var ledgerRecorder = new LedgerRecorder(context, options.existingCluster() == null);
        // Several workers export while the last batches settle. A single one would take the cluster's cores from them.
        long earlyHeight = states.size() == 1 ? 0 : states.getFirst().sealedHeight();
        RunContext.RunningTask earlyExport = context.startTask(() -> ledgerRecorder.recordBatches(1, earlyHeight));
        if (isFirstWorker()) {
            ledgerRecorder.awaitSettlement(states.stream().anyMatch(DrainState::hasFailedTaps));
        }
        workers.awaitStage("settled");
        context.runTasks(createTasks(Scenario::finish));
        countExitedNodes();
        countClosedLocks();
        workers.awaitStage("finished");
        context.getCounters().add("max_drain_ms", getElapsedMillis(startNanos));

        long exportStartNanos = System.nanoTime();
        long lastHeight = workers.decideValue("last-height", context.getLedger()::fetchSealedHeight, Long.class);
        options.progress().accept("Exporting %d batches".formatted(lastHeight));
        ledgerRecorder.recordNetwork(options.getHistoryDirectory(), lastHeight);
        earlyExport.await();
        ledgerRecorder.recordBatches(earlyHeight + 1, lastHeight);
        context.getCounters().add("max_export_ms", getElapsedMillis(exportStartNanos));
    }

    /** Runs on the first worker, which also tells the others. */
    private synchronized void handleHealedFault(FaultEvent fault) {
        availability.recordFault(fault);
        publishFault(fault);
        scenarios.forEach(scenario -> scenario.onFaultHealed(fault));
    }

    private synchronized void publishFault(@Nullable FaultEvent fault) {
        workers.publishValue("fault-" + healedFaultCount++, new FaultNotice(fault));
    }

    /** Returns when the first worker has healed all faults. */
    private void followHealedFaults() throws IOException, InterruptedException {
        for (int faultIndex = 0; ; faultIndex++) {
            FaultEvent fault = workers.awaitValue(0, "fault-" + faultIndex, FaultNotice.class)
                    .healedFault();
            if (fault == null) {
                return;
            }
            scenarios.forEach(scenario -> scenario.onFaultHealed(fault));
        }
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
        if (faultPlan != null) {
            return;
        }
        if (options.existingCluster() != null && faults.needsWrappedNodes()) {
            throw new ConfigException(
                    "power_loss, partition, full_disk, slow_disk and clock_step need a private cluster or one from 'bench prepare'",
                    null);
        }
        if (options.share().count() > 1 && faults.hasNodeFaults()) {
            throw new ConfigException(
                    "with several workers, faults of nodes need a cluster from 'bench prepare'", null);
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
        context.getCounters().add("max_funding_ms", getElapsedMillis(startNanos));
    }

    private long chooseStartTimeMillis() {
        long nowMillis = System.currentTimeMillis();
        Long startTimeMillis = options.startTimeMillis();
        if (startTimeMillis == null) {
            boolean isShared = options.share().count() > 1 || faultPlan != null;
            return nowMillis
                    + (isShared ? SHARED_START_DELAY_MILLIS : START_DELAY_MILLIS)
                    + traffic.warmupSeconds() * 1_000L;
        }
        if (startTimeMillis < nowMillis) {
            throw new IllegalStateException("funding ended %d s after the start time; choose a later one"
                    .formatted((nowMillis - startTimeMillis) / 1_000));
        }
        return startTimeMillis;
    }

    private ResourceUsage runLoad(long startTimeMillis) throws InterruptedException {
        options.progress()
                .accept("Warming up; the measured interval begins in %d s, at Unix time %d"
                        .formatted((startTimeMillis - System.currentTimeMillis()) / 1_000, startTimeMillis / 1_000));
        long endTimeMillis = startTimeMillis + traffic.sumDurationSeconds() * 1_000L;
        var usage = new AtomicReference<ResourceUsage>();
        List<RunContext.Task> tasks = createTasks(scenario -> {
            sleepUntil(startTimeMillis - traffic.warmupSeconds() * 1_000L);
            scenario.beginWarmup();
            sleepUntil(startTimeMillis);
            scenario.start();
        });
        tasks.add(() -> usage.set(UsageMonitor.measureInterval(listUsageSubjects(), startTimeMillis, endTimeMillis)));
        if (isFirstWorker()) {
            if (faultPlan != null) {
                workers.publishValue(FAULT_INTERVAL, List.of(startTimeMillis, endTimeMillis));
            }
            tasks.add(() -> {
                sleepUntil(startTimeMillis);
                faultSchedule.runFaults();
                publishFault(null);
            });
            tasks.add(() -> GatewayStageSampler.sampleInterval(context, startTimeMillis, endTimeMillis));
        } else {
            tasks.add(this::followHealedFaults);
        }
        tasks.add(() -> ProgressPrinter.printWindows(
                honestTraffic, workers, startTimeMillis, traffic.sumDurationSeconds(), options.progress()));
        context.runTasks(tasks);
        return Objects.requireNonNull(usage.get());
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

    private boolean isFirstWorker() {
        return options.share().index() == 0;
    }

    private static long getElapsedMillis(long startNanos) {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    static void sleepUntil(long timeMillis) throws InterruptedException {
        Thread.sleep(Math.max(0, timeMillis - System.currentTimeMillis()));
    }
}
