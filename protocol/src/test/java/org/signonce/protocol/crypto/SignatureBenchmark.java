package org.signonce.protocol.crypto;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Prints the thread CPU time per signature of single verification and of batches of several sizes. */
public final class SignatureBenchmark {
    private static final int SIGNATURES_PER_SAMPLE = 8_192;
    private static final int SAMPLE_COUNT = 7;

    private SignatureBenchmark() {}

    public static void main(String[] arguments) {
        Random random = new Random(1);
        List<SignedDigest> signatures = Stream.generate(() -> SigningKey.generate(random))
                .map(key -> new SignedDigest(key.getPublicKey(), Hash.ZERO, key.sign(Hash.ZERO)))
                .limit(1_024)
                .toList();
        for (int size : new int[] {1, 128, 6, 8, 16, 32, 64, 128, 256, 512, 1_024}) {
            double bestMicros = Double.MAX_VALUE;
            for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
                bestMicros = Math.min(bestMicros, measureMicros(signatures.subList(0, size)));
            }
            System.out.printf(
                    "batch_size=%d vectorized=%b us_per_signature=%.1f%n",
                    size, SignatureBatch.isVectorized(), bestMicros);
        }
    }

    private static double measureMicros(List<SignedDigest> signatures) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        int count = 0;
        for (; count < SIGNATURES_PER_SAMPLE; count += signatures.size()) {
            SignatureBatch batch = new SignatureBatch();
            signatures.forEach(entry -> batch.add(entry.key(), entry.digest(), entry.signature()));
            if (!batch.verify()[0]) {
                throw new IllegalStateException("a valid signature failed verification");
            }
        }
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e3 / count;
    }
}
