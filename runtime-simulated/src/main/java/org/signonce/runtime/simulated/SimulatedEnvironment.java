package org.signonce.runtime.simulated;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.DiskStorage;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.Storage;
import org.signonce.runtime.transport.RpcNetwork;

/** The environment of one simulated process. After the process stops, none of its tasks run. */
public final class SimulatedEnvironment implements Environment {
    /** Covers every step of the longest disk task, a group commit that starts a segment. */
    private static final int MAX_INTERRUPTED_OPERATIONS = 8;

    private final Simulation simulation;
    private final SimulatedMachine machine;
    private final RandomGenerator random;
    private final long monotonicOriginNanos;
    private final Metrics metrics = new Metrics();
    private final SimulatedTransport transport;
    private final RpcNetwork network;
    private final List<SimulatedIoQueue> ioQueues = new ArrayList<>();
    private final Deque<Runnable> deferredTasks = new ArrayDeque<>();
    private @Nullable Storage storage;
    private long busyUntilNanos;
    private int scheduledDrainCount;
    private boolean isPaused;
    private boolean isStopped;
    private boolean isWarm = true;

    SimulatedEnvironment(Simulation simulation, SimulatedMachine machine) {
        this.simulation = simulation;
        this.machine = machine;
        this.random = simulation.splitRandom();
        this.monotonicOriginNanos = random.nextLong(1L << 50);
        this.transport = new SimulatedTransport(simulation, this);
        this.network = new RpcNetwork(this, simulation.getNetworkId(), machine.getOrganization(), transport);
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicOriginNanos + simulation.getNowNanos();
    }

    @Override
    public long getWallMillis() {
        return simulation.getWallMillis() + machine.getWallOffsetMillis();
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        // A timer that fires during a pause leaves the simulation's queue, and must stay cancellable until it runs.
        boolean[] isCancelled = {false};
        Cancellable event = simulation.schedule(
                delay,
                () -> dispatchTask(() -> {
                    if (!isCancelled[0]) {
                        task.run();
                    }
                }));
        return () -> {
            isCancelled[0] = true;
            event.cancel();
        };
    }

    @Override
    public void execute(Runnable task) {
        simulation.scheduleNanos(0, () -> dispatchTask(task));
    }

    /** The delay lets other events happen between two slices. */
    @Override
    public void executeInBackground(Runnable slice) {
        scheduleAfter(machine.getOffloadLatency(), slice);
    }

    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> callback) {
        chargeCpu(machine.getCpuCosts().offloadedItemNanos());
        scheduleWork(work, callback);
    }

    @Override
    public <T> void offloadIfLarge(int itemCount, Supplier<T> work, Consumer<T> callback) {
        chargeCpu(itemCount * machine.getCpuCosts().offloadedItemNanos());
        if (itemCount >= MIN_OFFLOADED_ITEMS) {
            scheduleWork(work, callback);
        } else {
            callback.accept(work.get());
        }
    }

    private <T> void scheduleWork(Supplier<T> work, Consumer<T> callback) {
        scheduleAfter(machine.getOffloadLatency(), () -> {
            T result = work.get();
            execute(() -> callback.accept(result));
        });
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public RpcNetwork getNetwork() {
        return network;
    }

    @Override
    public Storage getStorage() {
        if (storage == null) {
            storage = new DiskStorage(this, machine.getDisk(), this::createIoQueue, machine.getSegmentBytes());
        }
        return storage;
    }

    @Override
    public Metrics getMetrics() {
        return metrics;
    }

    @Override
    public boolean isWarm() {
        return isWarm;
    }

    public void setWarm(boolean isWarm) {
        this.isWarm = isWarm;
    }

    @Override
    public void halt(String reason, @Nullable Throwable cause) {
        if (!isStopped) {
            machine.handleHalt(reason, cause);
        }
    }

    public SimulatedMachine getMachine() {
        return machine;
    }

    public boolean isStopped() {
        return isStopped;
    }

    SimulatedTransport getTransport() {
        return transport;
    }

    void scheduleAfter(DelayRange delay, Runnable task) {
        simulation.scheduleNanos(delay.drawNanos(random), () -> dispatchTask(task));
    }

    void chargeMessage(int bodyBytes) {
        CpuCosts costs = machine.getCpuCosts();
        chargeCpu(costs.messageNanos() + bodyBytes * costs.byteNanos());
    }

    private void chargeCpu(long nanos) {
        busyUntilNanos = Math.max(busyUntilNanos, simulation.getNowNanos()) + nanos;
    }

    private boolean isBusy() {
        return simulation.getNowNanos() < busyUntilNanos;
    }

    /** Runs {@code task} now, or after the tasks that a pause or a busy CPU has deferred. */
    void dispatchTask(Runnable task) {
        if (isPaused || !deferredTasks.isEmpty()) {
            deferredTasks.add(task);
        } else if (isBusy()) {
            deferredTasks.add(task);
            if (scheduledDrainCount == 0) {
                runDeferredTasks();
            }
        } else {
            runTask(task);
        }
    }

    void runTask(Runnable task) {
        if (isStopped) {
            return;
        }
        try {
            task.run();
            if (machine.getDisk().isCrashPending()) {
                machine.losePower();
            }
        } catch (SimulatedCrash _) {
            machine.losePower();
        } catch (RuntimeException exception) {
            halt("uncaught exception", exception);
        }
    }

    void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
        runDeferredTasks();
    }

    private void runDeferredTasks() {
        scheduledDrainCount++;
        simulation.scheduleNanos(busyUntilNanos - simulation.getNowNanos(), () -> {
            scheduledDrainCount--;
            if (!isPaused && !deferredTasks.isEmpty()) {
                runDeferredTasks();
                if (!isBusy()) {
                    runTask(deferredTasks.remove());
                }
            }
        });
    }

    void stop(boolean closesConnections) {
        isStopped = true;
        isPaused = false;
        deferredTasks.clear();
        for (SimulatedIoQueue queue : ioQueues) {
            int maxOperations = random.nextBoolean() ? 2 : MAX_INTERRUPTED_OPERATIONS;
            queue.interruptAction(machine.getDisk(), random.nextInt(maxOperations + 1));
        }
        if (closesConnections) {
            transport.resetConnections();
        }
    }

    private IoQueue createIoQueue() {
        ioQueues.add(new SimulatedIoQueue(this));
        return ioQueues.getLast();
    }
}
