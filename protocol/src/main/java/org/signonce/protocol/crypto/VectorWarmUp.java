package org.signonce.protocol.crypto;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.signonce.ed25519.VectorBatchVerifier;

/**
 * Decides whether this process uses {@link VectorBatchVerifier}. Vector API code is hundreds of times slower until the
 * optimizing compiler has compiled it, and stays so without that compiler or without wide vectors. So a background thread
 * runs it until it is measurably faster than single verification. Results never depend on this.
 */
final class VectorWarmUp {
    /** A process that verifies fewer signatures in batches never pays for the compilation. */
    private static final long DEMAND_THRESHOLD = 1000;

    private static final int SAMPLE_SIZE = 32;
    private static final long FIRST_DELAY_NANOS = 5_000_000L;
    private static final long LAST_DELAY_NANOS = 600_000_000_000L;

    /** The compilation takes the warm-up thread under 1 s of CPU time, on a processor that can profit from it. */
    private static final long CPU_BUDGET_NANOS = 4_000_000_000L;

    private static final AtomicLong DEMAND = new AtomicLong();

    private static volatile boolean complete;

    private VectorWarmUp() {}

    static boolean isComplete() {
        return complete;
    }

    static void recordDemand(int signatureCount) {
        if (DEMAND.get() >= DEMAND_THRESHOLD) {
            return;
        }
        long previous = DEMAND.getAndAdd(signatureCount);
        if (previous < DEMAND_THRESHOLD
                && previous + signatureCount >= DEMAND_THRESHOLD
                && ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()) {
            Thread.ofPlatform().daemon().name("vector-warm-up").start(VectorWarmUp::measureUntilFaster);
        }
    }

    private static void measureUntilFaster() {
        // Without the instruction, each fused multiply-add goes through BigDecimal and one round takes seconds.
        if (getVmOption("UseFMA").equals("false")
                || !getVmOption("TieredStopAtLevel").equals("4")) {
            return;
        }
        SigningKey key = SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]);
        SignedDigest signature = new SignedDigest(key.getPublicKey(), Hash.ZERO, key.sign(Hash.ZERO));
        List<SignedDigest> sample = Collections.nCopies(SAMPLE_SIZE, signature);
        VectorBatchVerifier verifier = new VectorBatchVerifier();
        long bestSingleNanos = Long.MAX_VALUE;
        long delayNanos = FIRST_DELAY_NANOS;
        while (delayNanos < LAST_DELAY_NANOS) {
            for (SignedDigest entry : sample) {
                bestSingleNanos = Math.min(bestSingleNanos, measureNanos(entry::verify));
            }
            if (measureNanos(() -> verifier.proveValid(sample)[0]) < bestSingleNanos * SAMPLE_SIZE * 3 / 4) {
                complete = true;
                return;
            }
            LockSupport.parkNanos(delayNanos);
            delayNanos = getNextDelayNanos(
                    delayNanos, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
        }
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

    private static long measureNanos(java.util.function.BooleanSupplier verification) {
        long startNanos = System.nanoTime();
        if (!verification.getAsBoolean()) {
            throw new IllegalStateException("a valid sample signature failed verification");
        }
        return System.nanoTime() - startNanos;
    }
}
