package org.signonce.testkit.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.EnvironmentBuilder;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.testkit.ledger.BlockingLedgerClient;
import org.signonce.testkit.ledger.BulkLockFunder;
import org.signonce.testkit.report.RunCounters;
import org.signonce.testkit.workload.Workload;

/** What the parts of one worker's run share. It owns their threads, environments and history files. Thread-safe. */
public final class RunContext implements AutoCloseable {
    /** Blocking work whose failure fails the run. */
    @FunctionalInterface
    public interface Task {
        void run() throws Exception;
    }

    private final Workload workload;
    private final BenchOptions options;
    private final Path scratchDirectory;
    private final LocalCluster cluster;
    private final NetworkDirectory directory;
    private final RunCounters counters = new RunCounters();
    private final ExecutorService taskThreads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("bench-task-", 0).daemon().factory());
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final List<ProductionEnvironment> environments = new CopyOnWriteArrayList<>();
    private final List<HistoryWriter> historyWriters = new CopyOnWriteArrayList<>();
    private final BlockingLedgerClient ledger;
    private final BulkLockFunder funder;
    private final Merchants merchants;

    public RunContext(Workload workload, BenchOptions options, LocalCluster cluster) throws IOException {
        this(workload, options, cluster, "");
    }

    /** For one of a worker's several processes, whose files go in the subdirectory {@code processName}. */
    public RunContext(Workload workload, BenchOptions options, LocalCluster cluster, String processName)
            throws IOException {
        this.scratchDirectory = options.getClientDirectory().resolve(processName);
        this.workload = workload;
        this.options = options;
        this.cluster = cluster;
        this.directory = cluster.getDeployment().readNetworkDirectory();
        this.ledger = new BlockingLedgerClient(
                createEnvironment("ledger-client"),
                directory,
                cluster.getDeployment().readIssuerKey());
        this.funder = new BulkLockFunder(
                ledger,
                cluster.getDeployment().readIssuerKey(),
                workload.traffic().merkleProofs());
        this.merchants = new Merchants(
                directory.parameters().networkId(),
                cluster.getDeployment().readTokenSecret(),
                workload.traffic().merchants().count());
    }

    public Workload getWorkload() {
        return workload;
    }

    /** Returns the cluster. Its processes are visible only if they run on this machine. */
    public LocalCluster getCluster() {
        return cluster;
    }

    public NetworkDirectory getDirectory() {
        return directory;
    }

    public WorkerShare getShare() {
        return options.share();
    }

    public BlockingLedgerClient getLedger() {
        return ledger;
    }

    public BulkLockFunder getFunder() {
        return funder;
    }

    public Merchants getMerchants() {
        return merchants;
    }

    /** Returns the report's counters; {@code conflict_probes} and {@code races} are also fields of the report. */
    public RunCounters getCounters() {
        return counters;
    }

    public Consumer<String> getProgress() {
        return options.progress();
    }

    /** Returns a directory for this run's files, which {@code name} must identify within the worker. */
    public Path resolveScratchDirectory(String name) {
        return scratchDirectory.resolve(name);
    }

    /** Creates an anonymous environment with its own empty storage. */
    public ProductionEnvironment createEnvironment(String name) {
        return createEnvironment(
                ProductionEnvironment.builder(name, directory).createDataDirectory(resolveScratchDirectory(name)));
    }

    /** Like {@link #createEnvironment(String)}, for a thread that serves many separate terminals. */
    public ProductionEnvironment createPacedEnvironment(String name) {
        return createEnvironment(ProductionEnvironment.builder(name, directory)
                .createDataDirectory(resolveScratchDirectory(name))
                .paceEventLoop());
    }

    /** Builds an environment that ends with the run, and whose halt fails the run. */
    public ProductionEnvironment createEnvironment(EnvironmentBuilder builder) {
        ProductionEnvironment environment = builder.build();
        environments.add(environment);
        var _ = environment.getTermination().exceptionally(cause -> {
            failure.completeExceptionally(cause);
            return null;
        });
        return environment;
    }

    /** Creates a history file that the run closes; {@code name} must be unique within the worker. */
    public HistoryWriter createHistoryWriter(String name) {
        try {
            var writer = new HistoryWriter(
                    options.getHistoryDirectory(), "worker-" + getShare().index() + "-" + name);
            historyWriters.add(writer);
            return writer;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Runs {@code task} on its own thread, which is interrupted when the run ends. */
    public RunningTask startTask(Task task) {
        var completion = new CompletableFuture<Void>();
        taskThreads.execute(() -> {
            try {
                task.run();
                completion.complete(null);
            } catch (Throwable cause) {
                failure.completeExceptionally(cause);
            }
        });
        return new RunningTask(completion);
    }

    /** Runs the tasks in parallel and waits for all of them, or for the first failure of the run. */
    public void runTasks(List<Task> tasks) throws InterruptedException {
        for (RunningTask task : tasks.stream().map(this::startTask).toList()) {
            task.await();
        }
    }

    @Override
    public void close() {
        taskThreads.shutdownNow();
        environments.forEach(ProductionEnvironment::close);
        historyWriters.forEach(HistoryWriter::close);
    }

    /** A started {@link Task}. */
    public final class RunningTask {
        private final CompletableFuture<Void> completion;

        private RunningTask(CompletableFuture<Void> completion) {
            this.completion = completion;
        }

        /** Waits for the task, and throws as soon as any task or environment of the run has failed. */
        public void await() throws InterruptedException {
            try {
                CompletableFuture.anyOf(failure, completion).get();
            } catch (ExecutionException e) {
                throw e.getCause() instanceof RuntimeException cause
                        ? cause
                        : new IllegalStateException("the run failed: " + e.getCause(), e.getCause());
            }
        }
    }
}
