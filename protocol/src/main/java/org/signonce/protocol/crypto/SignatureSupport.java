package org.signonce.protocol.crypto;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Prepares the signature code of a long-running process, and reports what slows it down. */
public final class SignatureSupport {
    private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(20);

    private SignatureSupport() {}

    /**
     * Blocks until verification is compiled for valid and invalid signatures, singly and in batches. Returns at once if this
     * JVM cannot compile it or already has. After 20 s it returns anyway, and the compilation continues in the background.
     */
    public static void warmUp() {
        VectorWarmUp.awaitCompletion(WARM_UP_TIMEOUT);
    }

    /** Returns whether to use the vector code for {@code signatureCount} signatures. Enough requests start its warm-up. */
    public static boolean requestVectorCode(int signatureCount) {
        VectorWarmUp.recordDemand(signatureCount);
        return VectorWarmUp.isEnabled();
    }

    /** Returns one warning for each slow path that this process uses. Call it after {@link #warmUp}. */
    public static List<String> describeSlowPaths() {
        List<String> warnings = new ArrayList<>();
        String vectorReason = VectorWarmUp.getDisabledReason();
        if (vectorReason != null) {
            warnings.add("Batch verification is off, so signatures take up to 10 times as much CPU: " + vectorReason);
        }
        Throwable loadingError = CorrettoEd25519.getLoadingError();
        if (loadingError != null) {
            warnings.add(
                    ("The native Ed25519 library did not load, so signing takes about 3 times and a single verification about"
                                    + " twice as much CPU. It needs Linux on x86-64 and a java.io.tmpdir (now %s) without noexec: %s")
                            .formatted(System.getProperty("java.io.tmpdir"), loadingError));
        }
        return warnings;
    }
}
