package org.signonce.runtime.simulated;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.rpc.Endpoint;

/** A host with an address, a disk and a wall clock. It runs at most one process, whose environment is from boot. */
public final class SimulatedMachine {
    public static final DelayRange DEFAULT_DISK_LATENCY = DelayRange.ofMicros(100, 2000);
    public static final DelayRange DEFAULT_OFFLOAD_LATENCY = DelayRange.ofMicros(10, 1000);

    private final Simulation simulation;
    private final Endpoint endpoint;
    private final @Nullable String organization;
    private final SimulatedDisk secondDisk = new SimulatedDisk();
    private SimulatedDisk disk = new SimulatedDisk();
    private @Nullable SimulatedEnvironment environment;
    private @Nullable String haltReason;
    private DelayRange diskLatency = DEFAULT_DISK_LATENCY;
    private DelayRange offloadLatency = DEFAULT_OFFLOAD_LATENCY;
    private CpuCosts cpuCosts = CpuCosts.NONE;
    private long segmentBytes = 4 << 10;
    private long wallOffsetMillis;
    private boolean isHaltAllowed;
    private boolean hasPower = true;

    SimulatedMachine(Simulation simulation, Endpoint endpoint, @Nullable String organization) {
        this.simulation = simulation;
        this.endpoint = endpoint;
        this.organization = organization;
    }

    /** Starts a process on the machine's disk and returns its environment. */
    public SimulatedEnvironment boot() {
        requireStopped();
        hasPower = true;
        haltReason = null;
        disk.setSecondDisk(secondDisk);
        environment = new SimulatedEnvironment(simulation, this);
        return environment;
    }

    /** Starts a process whose first event is {@code main}, so that a disk fault in it halts only that process. */
    public void boot(Consumer<SimulatedEnvironment> main) {
        SimulatedEnvironment booted = boot();
        booted.runTask(() -> main.accept(booted));
    }

    /** Kills the process, possibly in the middle of a disk operation. Unsynced writes stay in the page cache. */
    public void kill() {
        stopProcess(true);
    }

    /** Kills the process without closing its connections, and drops or tears the unsynced writes. */
    public void losePower() {
        hasPower = false;
        stopProcess(false);
        disk.losePower(simulation.getRandom());
        if (!secondDisk.listFiles().isEmpty()) {
            secondDisk.losePower(simulation.getRandom());
        }
    }

    /** Cuts the power just before the modifying disk operation that follows {@code operationCount} more of them. */
    public void losePowerAfterDiskOperations(int operationCount) {
        disk.setOperationsUntilCrash(operationCount);
    }

    /** Suspends the process. Its clocks keep running, and its timers and messages wait. */
    public void pause() {
        if (environment != null) {
            environment.setPaused(true);
        }
    }

    public void resume() {
        if (environment != null) {
            environment.setPaused(false);
        }
    }

    /** Replaces the disk of a stopped machine: a new one is empty, and {@link SimulatedDisk#copyDurable} is old. */
    public void replaceDisk(SimulatedDisk replacement) {
        requireStopped();
        disk = replacement;
    }

    /** Steps the wall clock to the true time plus {@code offset}. */
    public void setWallClockOffset(Duration offset) {
        wallOffsetMillis = offset.toMillis();
    }

    public void setDiskLatency(DelayRange diskLatency) {
        this.diskLatency = diskLatency;
    }

    public void setOffloadLatency(DelayRange offloadLatency) {
        this.offloadLatency = offloadLatency;
    }

    /** Makes work take virtual time, during which the process's messages, timers and tasks wait in one queue. */
    public void setCpuCosts(CpuCosts cpuCosts) {
        this.cpuCosts = cpuCosts;
    }

    /** Sets the log segment size of later processes. The default is small, so that short runs reuse segments. */
    public void setSegmentBytes(long segmentBytes) {
        this.segmentBytes = segmentBytes;
    }

    /** By default a halt fails the simulation, unless an injected I/O error caused it. */
    public void setHaltAllowed(boolean isHaltAllowed) {
        this.isHaltAllowed = isHaltAllowed;
    }

    public boolean isRunning() {
        return environment != null;
    }

    /** Returns why the last process halted itself, if it did. */
    public Optional<String> getHaltReason() {
        return Optional.ofNullable(haltReason);
    }

    public Endpoint getEndpoint() {
        return endpoint;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Returns the volume outside the data directory, which outlives {@link #replaceDisk}. */
    public SimulatedDisk getSecondDisk() {
        return secondDisk;
    }

    void handleHalt(String reason, @Nullable Throwable cause) {
        haltReason = cause == null ? reason : reason + ": " + cause;
        kill();
        for (Throwable link = cause; link != null; link = link.getCause()) {
            if (link instanceof InjectedIoException) {
                return;
            }
        }
        if (!isHaltAllowed) {
            throw simulation.createFailure("%s halted: %s".formatted(endpoint, haltReason), cause);
        }
    }

    public @Nullable SimulatedEnvironment getEnvironment() {
        return environment;
    }

    @Nullable
    String getOrganization() {
        return organization;
    }

    DelayRange getDiskLatency() {
        return diskLatency;
    }

    DelayRange getOffloadLatency() {
        return offloadLatency;
    }

    CpuCosts getCpuCosts() {
        return cpuCosts;
    }

    long getSegmentBytes() {
        return segmentBytes;
    }

    long getWallOffsetMillis() {
        return wallOffsetMillis;
    }

    boolean hasPower() {
        return hasPower;
    }

    private void stopProcess(boolean closesConnections) {
        SimulatedEnvironment stopped = environment;
        environment = null;
        if (stopped != null) {
            stopped.stop(closesConnections);
        }
        disk.setOperationsUntilCrash(-1);
    }

    private void requireStopped() {
        if (environment != null) {
            throw new IllegalStateException("machine %s is running".formatted(endpoint));
        }
    }
}
