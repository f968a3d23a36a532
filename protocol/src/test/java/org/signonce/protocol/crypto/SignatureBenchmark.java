package org.signonce.protocol.crypto;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Prints the median thread CPU time per signature, by batch size and share of invalid signatures. */
public final class SignatureBenchmark {
    private static final int SIGNATURE_COUNT = 8_192;
    private static final int SAMPLE_COUNT = 7;

    private final Random random = new Random(1);
    private final SignatureHint[] hints = new SignatureHint[SIGNATURE_COUNT];
    private final List<SignedDigest> signatures = Stream.generate(() -> SigningKey.generate(random))
            .map(key -> new SignedDigest(key.getPublicKey(), Hash.ZERO, key.sign(Hash.ZERO)))
            .limit(SIGNATURE_COUNT)
            .toList();

    private final SigningKey ledgerKey = SigningKey.generate(random);
    private final List<SignedDigest> lockProofs = Stream.generate(() -> Hash.createRandom(random))
            .map(digest -> new SignedDigest(ledgerKey.getPublicKey(), digest, ledgerKey.sign(digest)))
            .limit(SIGNATURE_COUNT)
            .toList();

    private SignatureBenchmark() {}

    public static void main(String[] arguments) {
        SignatureSupport.warmUp();
        SignatureSupport.describeSlowPaths().forEach(System.out::println);
        SignatureBenchmark benchmark = new SignatureBenchmark();
        for (int size : new int[] {1_024, 256, 64, 32, 16, 4, 1}) {
            benchmark.printResult(size, 0);
        }
        benchmark.printFirstPayments(128);
        for (double invalidShare : new double[] {0.01, 0.05, 0.2, 1}) {
            benchmark.printResult(256, invalidShare);
        }
    }

    private void printResult(int size, double invalidShare) {
        for (boolean hasHints : new boolean[] {false, true}) {
            double[] micros = DoubleStream.generate(() -> measureMicros(size, invalidShare, hasHints))
                    .limit(SAMPLE_COUNT)
                    .sorted()
                    .toArray();
            System.out.printf(
                    "batch_size=%d invalid_share=%.2f hints=%b us_per_signature=%.1f%n",
                    size, invalidShare, hasHints, micros[SAMPLE_COUNT / 2]);
        }
    }

    /** A lock's first payment at a guarantor has the ledger's proof without a hint, and the owner's signature with one. */
    private void printFirstPayments(int size) {
        double[] micros = new double[SAMPLE_COUNT];
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (int start = 0; start < SIGNATURE_COUNT; start += size) {
                SignatureBatch batch = new SignatureBatch();
                lockProofs
                        .subList(start, start + size)
                        .forEach(proof -> batch.add(proof.key(), proof.digest(), proof.signature()));
                for (int index = start; index < start + size; index++) {
                    SignedDigest entry = signatures.get(index);
                    batch.add(entry.key(), entry.digest(), entry.signature(), hints[index]);
                }
                batch.verify();
            }
            micros[sample] = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
                    / 1e3
                    / SIGNATURE_COUNT;
        }
        Arrays.sort(micros);
        System.out.printf("batch_size=%d us_per_first_payment=%.1f%n", size, micros[SAMPLE_COUNT / 2]);
    }

    private double measureMicros(int size, double invalidShare, boolean hasHints) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int start = 0; start < SIGNATURE_COUNT; start += size) {
            verifyBatch(start, size, invalidShare, hasHints);
        }
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e3 / SIGNATURE_COUNT;
    }

    private void verifyBatch(int start, int size, double invalidShare, boolean hasHints) {
        SignatureBatch batch = new SignatureBatch();
        boolean[] expected = new boolean[size];
        for (int index = 0; index < size; index++) {
            SignedDigest entry = signatures.get(start + index);
            expected[index] = random.nextDouble() >= invalidShare;
            Hash digest = expected[index] ? entry.digest() : Hash.createRandom(random);
            batch.add(entry.key(), digest, entry.signature(), hasHints ? hints[start + index] : null);
        }
        if (!Arrays.equals(batch.verify((hint, index) -> hints[start + index] = hint), expected)) {
            throw new IllegalStateException("wrong result for the batch of size %d at index %d".formatted(size, start));
        }
    }
}
