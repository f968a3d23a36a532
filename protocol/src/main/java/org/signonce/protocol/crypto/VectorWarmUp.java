package org.signonce.protocol.crypto;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.signonce.ed25519.VectorKernels;

/**
 * Decides whether this process uses the vector code. That code is hundreds of times slower until the optimizing compiler has
 * compiled it, and stays so without that compiler or without wide vectors. So a background thread runs it until it is compiled
 * and measurably faster than single verification. Results never depend on this.
 */
final class VectorWarmUp {
    /** A process that verifies fewer signatures in batches never pays for the compilation. */
    private static final int DEMAND_THRESHOLD = 1000;

    private static final long POLL_INTERVAL_NANOS = 20_000_000L;
    private static final int CALLS_PER_POLL = 500;

    /** The warm-up thread needs under 1 s of CPU time on a processor that can profit from it. */
    private static final long CPU_BUDGET_NANOS = 4_000_000_000L;

    private static final long MAX_DELAY_NANOS = 600_000_000_000L;

    /** Enough rounds for the code that runs once per signature to reach the optimizing compiler. */
    private static final int ROUND_COUNT = 16;

    private static final AtomicLong DEMAND = new AtomicLong();
    private static final CountDownLatch FINISHED = new CountDownLatch(1);

    private static volatile boolean enabled;
    private static volatile String disabledReason =
            "the vector code is not compiled yet, or is no faster on this processor";

    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private long delayNanos = POLL_INTERVAL_NANOS;

    private VectorWarmUp() {}

    static boolean isEnabled() {
        return enabled;
    }

    /** Returns null also before the warm-up has started. */
    static @Nullable String getDisabledReason() {
        return enabled || DEMAND.get() < DEMAND_THRESHOLD ? null : disabledReason;
    }

    static void recordDemand(int signatureCount) {
        if (DEMAND.get() >= DEMAND_THRESHOLD) {
            return;
        }
        long previous = DEMAND.getAndAdd(signatureCount);
        if (previous < DEMAND_THRESHOLD && previous + signatureCount >= DEMAND_THRESHOLD) {
            Thread.ofPlatform().daemon().name("vector-warm-up").start(VectorWarmUp::runWarmUp);
        }
    }

    /** Starts the warm-up if necessary, and waits until it ends, exceeds its CPU budget or {@code timeout} passes. */
    static void awaitCompletion(Duration timeout) {
        recordDemand(DEMAND_THRESHOLD);
        try {
            FINISHED.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static void runWarmUp() {
        try {
            if (ModuleLayer.boot().findModule("jdk.incubator.vector").isEmpty()) {
                disabledReason = "the JVM runs without --add-modules=jdk.incubator.vector";
            } else if (getVmOption("UseFMA").equals("false")) {
                disabledReason = "the processor has no fused multiply-add instruction";
            } else if (!getVmOption("TieredStopAtLevel").equals("4")
                    || getVmOption("UseCompiler").equals("false")) {
                disabledReason = "-XX:TieredStopAtLevel or -Xint turns the optimizing compiler off";
            } else {
                enabled = new VectorWarmUp().compileAndMeasure();
            }
        } finally {
            FINISHED.countDown();
        }
    }

    private boolean compileAndMeasure() {
        List<Runnable> pendingKernels = new ArrayList<>(new VectorKernels().getKernels());
        while (!pendingKernels.isEmpty()) {
            if (!pendingKernels.removeIf(this::isCompiled) && !waitForCompiler()) {
                return false;
            }
        }
        WarmUpWorkload workload = new WarmUpWorkload();
        for (int round = 0; round < ROUND_COUNT; round++) {
            workload.verifySampleAsBatch();
            workload.verifyAllVariants();
        }
        while (measureCpuNanos(workload::verifySampleAsBatch) > measureCpuNanos(workload::verifySampleSingly) * 3 / 4) {
            if (!waitForCompiler()) {
                return false;
            }
        }
        return true;
    }

    /** Each vector is an object until the optimizing compiler removes it, so this test needs no clock. */
    private boolean isCompiled(Runnable kernel) {
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int index = 0; index < CALLS_PER_POLL; index++) {
            kernel.run();
        }
        return threads.getCurrentThreadAllocatedBytes() - startBytes < CALLS_PER_POLL;
    }

    /** Returns false once it is time to give up. */
    private boolean waitForCompiler() {
        LockSupport.parkNanos(delayNanos);
        delayNanos = getNextDelayNanos(delayNanos, threads.getCurrentThreadCpuTime());
        if (delayNanos > POLL_INTERVAL_NANOS) {
            FINISHED.countDown();
        }
        return delayNanos < MAX_DELAY_NANOS;
    }

    /**
     * The delay grows only once {@code usedCpuNanos} exceeds the budget. Code that runs at growing intervals from the
     * start may never reach the compiler's thresholds, which rise while a busy process has a long compile queue.
     */
    static long getNextDelayNanos(long delayNanos, long usedCpuNanos) {
        return usedCpuNanos < CPU_BUDGET_NANOS ? delayNanos : 2 * delayNanos;
    }

    private static String getVmOption(String name) {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(name)
                .getValue();
    }

    private long measureCpuNanos(Runnable verification) {
        long startNanos = threads.getCurrentThreadCpuTime();
        verification.run();
        return threads.getCurrentThreadCpuTime() - startNanos;
    }
}
