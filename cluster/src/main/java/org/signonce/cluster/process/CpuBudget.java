package org.signonce.cluster.process;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/** Tells background work when to pause, so that the whole process, with its compiler threads, uses a bounded number of cores. */
final class CpuBudget {
    /** Work resumes this long after the process has fallen below the budget at the latest, however far it has exceeded it. */
    private static final long MAX_DEBT_NANOS = 250_000_000;

    private final int coreCount;
    private final LongSupplier clock;
    private final LongSupplier cpuClock;
    private long lastNanos;
    private long lastCpuNanos;
    private long debtCpuNanos;

    /** {@code clock} supplies monotonic nanoseconds, and {@code cpuClock} the nanoseconds of CPU time that the process has used. */
    CpuBudget(int coreCount, LongSupplier clock, LongSupplier cpuClock) {
        this.coreCount = coreCount;
        this.clock = clock;
        this.cpuClock = cpuClock;
        this.lastNanos = clock.getAsLong();
        this.lastCpuNanos = cpuClock.getAsLong();
    }

    static CpuBudget forProcess(int coreCount) {
        return new CpuBudget(
                coreCount,
                System::nanoTime,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime);
    }

    /** Unused time is not saved up, because it would allow a burst. */
    boolean isExceeded() {
        long nowNanos = clock.getAsLong();
        long cpuNanos = cpuClock.getAsLong();
        long excessCpuNanos = cpuNanos - lastCpuNanos - coreCount * (nowNanos - lastNanos);
        debtCpuNanos = Math.clamp(debtCpuNanos + excessCpuNanos, 0, coreCount * MAX_DEBT_NANOS);
        lastNanos = nowNanos;
        lastCpuNanos = cpuNanos;
        return debtCpuNanos > 0;
    }
}
