package org.signonce.testkit.load;

import org.signonce.testkit.run.WorkerShare;
import org.signonce.testkit.workload.TrafficSpec;
import org.signonce.testkit.workload.Workload;

/** How one worker divides its traffic among processes, each with the same number of load threads. */
record LoadLayout(int processCount, int threadsPerProcess) {
    static final int MAX_THREADS = 256;

    private static final double MAX_RATE_PER_SHARED_THREAD = 12_000;
    private static final double MAX_RATE_PER_SEPARATE_THREAD = 4_000;

    /** A worker with a machine of its own uses more threads, so that they keep up while the host withholds half of their time. */
    private static final double DEDICATED_MACHINE_HEADROOM = 2;

    private static final int MIN_WALLETS_PER_THREAD = 100;

    /** What a hold and its capture cost a load thread, relative to a purchase. */
    private static final double HOLD_COST_RATIO = 1.5;

    /**
     * Applies if a fault can make all terminals connect again within a few seconds. Their handshakes would block a shared thread, and
     * with it the taps of the other terminals.
     */
    private static final int MAX_RECONNECTING_TERMINALS_PER_THREAD = 1_000;

    /** The share of the file descriptor limit that terminals may use. The rest is for files and closing sockets. */
    private static final double SOCKET_SHARE = 0.85;

    /** Each terminal may connect to every gateway, and no process may exceed {@code fileDescriptorLimit}. */
    static LoadLayout compute(
            Workload workload, WorkerShare worker, int gatewayCount, long fileDescriptorLimit, int coreCount) {
        TrafficSpec traffic = workload.traffic();
        boolean areSeparate = traffic.terminals().areSeparate();
        int terminalCount = worker.divideCount(traffic.terminals().count());
        int maxThreadCount = Math.clamp(
                worker.divideCount(traffic.wallets().count()) / MIN_WALLETS_PER_THREAD,
                1,
                areSeparate ? Math.clamp(terminalCount, 1, MAX_THREADS) : MAX_THREADS);
        int minProcessCount = Math.max(
                1, (int) Math.ceil((double) terminalCount * gatewayCount / (SOCKET_SHARE * fileDescriptorLimit)));
        int processCount = Math.max(minProcessCount, traffic.loadProcesses());
        if (processCount > maxThreadCount || (areSeparate && terminalCount == 0)) {
            throw new IllegalArgumentException(
                    "each of %d load processes needs a terminal and %d wallets; the file descriptor limit is %d"
                            .formatted(processCount, MIN_WALLETS_PER_THREAD, fileDescriptorLimit));
        }
        double ratePerThread = areSeparate
                ? MAX_RATE_PER_SEPARATE_THREAD / traffic.bursts().rateMultiplier()
                : MAX_RATE_PER_SHARED_THREAD;
        if (traffic.holds().durationSeconds() > 0) {
            ratePerThread /= HOLD_COST_RATIO;
        }
        if (worker.count() > 1) {
            ratePerThread /= DEDICATED_MACHINE_HEADROOM;
        }
        boolean mayReconnect = workload.faults().hasNodeFaults()
                || !traffic.terminals().reconnections().isEmpty();
        // A single worker usually shares its machine with the cluster.
        int neededCount = Math.clamp(
                Math.max(
                        (long) Math.ceil(traffic.findMaxRatePerSecond() / worker.count() / ratePerThread),
                        mayReconnect ? Math.ceilDiv(terminalCount, MAX_RECONNECTING_TERMINALS_PER_THREAD) : 0),
                1,
                Math.ceilDiv(coreCount, worker.count() > 1 ? 1 : 2));
        int threadCount = traffic.loadThreads() > 0 ? traffic.loadThreads() : neededCount;
        return new LoadLayout(
                processCount, Math.min(Math.ceilDiv(threadCount, processCount), maxThreadCount / processCount));
    }

    int countThreads() {
        return processCount * threadsPerProcess;
    }
}
