package org.signonce.testkit.load;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.signonce.cluster.Role;
import org.signonce.testkit.report.AttemptStatistics;
import org.signonce.testkit.run.BenchOptions;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.workload.TrafficSpec;

/**
 * One worker's share of the honest wallets and their traffic. It runs in this process, or in several child processes if
 * the terminals' connections exceed the file descriptor limit of one.
 */
public final class HonestTraffic implements AutoCloseable {
    private final RunContext context;
    private final List<TrafficSource> sources = new CopyOnWriteArrayList<>();
    private final List<LoadProcess> children = new CopyOnWriteArrayList<>();

    public HonestTraffic(RunContext context) {
        this.context = context;
    }

    /** Generates new wallets, and blocks until the ledger has confirmed their locks and the terminals are connected. */
    public void prepare(BenchOptions options) throws InterruptedException {
        TrafficSpec traffic = context.getWorkload().traffic();
        LoadLayout layout = LoadLayout.compute(
                context.getWorkload(),
                context.getShare(),
                context.getCluster().getDeployment().listNodes(Role.GATEWAY).size(),
                getFileDescriptorLimit(),
                Runtime.getRuntime().availableProcessors());
        context.getProgress()
                .accept("Funding %d wallets; their locks are confirmed with a batch"
                        .formatted(
                                context.getShare().divideCount(traffic.wallets().count())));
        context.getCounters().add("load_processes", layout.processCount());
        context.getCounters().add("load_threads", layout.countThreads());
        if (layout.processCount() == 1) {
            if (FaultWarmUp.isRequired(context.getWorkload(), context.getShare())) {
                FaultWarmUp.runWarmUp(context);
            }
            sources.add(new LocalTraffic(context, layout, 0));
            return;
        }
        context.runTasks(IntStream.range(0, layout.processCount())
                .<RunContext.Task>mapToObj(processIndex -> () -> {
                    var child = new LoadProcess(context);
                    children.add(child);
                    child.prepare(options, layout, processIndex);
                    sources.add(child);
                })
                .toList());
    }

    /** Starts the warm-up, which leads into the measured interval at Unix time {@code startTimeMillis}. */
    public void start(long startTimeMillis) {
        sources.forEach(source -> source.start(startTimeMillis));
    }

    /** Waits until every tap has an outcome and every reversal a receipt. The checker reports what is left. */
    public void drain(Duration timeout) throws InterruptedException {
        context.runTasks(sources.stream()
                .<RunContext.Task>map(source -> () -> source.drain(timeout))
                .toList());
    }

    /** Returns a copy of the statistics of the measured seconds in {@code [startSecond, endSecond)}. */
    public List<AttemptStatistics> collectSeconds(int startSecond, int endSecond) {
        return AttemptStatistics.sumSeconds(sources.stream()
                .map(source -> source.collectSeconds(startSecond, endSecond))
                .toList());
    }

    public List<ProcessHandle> listChildProcesses() {
        return children.stream().map(LoadProcess::getHandle).toList();
    }

    /** Ends the child processes, which completes their history files. */
    @Override
    public void close() {
        children.parallelStream().forEach(LoadProcess::close);
    }

    private static long getFileDescriptorLimit() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
    }
}
