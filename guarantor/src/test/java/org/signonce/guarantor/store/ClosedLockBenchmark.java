package org.signonce.guarantor.store;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * Measures the heap, the copy and the lookups of a set of closed locks. Each batch has 200,000 locks, of which one in
 * {@code SPACING} is in the set.
 *
 * <p>Arguments: {@code LOCK_COUNT SPACING}.
 */
public final class ClosedLockBenchmark {
    private static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);
    private static final int BATCH_LOCKS = 200_000;
    private static final int FIRST_POSITION = 1 << 18;
    private static final int LOOKUPS_PER_REQUEST = 16;

    private ClosedLockBenchmark() {}

    public static void main(String[] arguments) {
        long lockCount = Long.parseLong(arguments[0]);
        int spacing = Integer.parseInt(arguments[1]);
        var random = new SplittableRandom(1);
        var set = new ClosedLockSet(new LockSegment.Context(NETWORK_ID, 0));
        long startBytes = measureHeapBytes();
        int height = 0;
        for (; set.getSize() < lockCount; height++) {
            for (int index = 0; index < BATCH_LOCKS; index += random.nextInt(1, 2 * spacing)) {
                set.addNumber(LockNumber.of(height, FIRST_POSITION + (long) index), Long.MAX_VALUE);
            }
        }
        System.out.printf(
                "heap: %.3f bytes for each of %d locks%n",
                (double) (measureHeapBytes() - startBytes) / set.getSize(), set.getSize());

        long[] latenciesNanos = new long[200_000];
        long hitCount = 0;
        for (int request = 0; request < latenciesNanos.length; request++) {
            long startNanos = System.nanoTime();
            for (int lookup = 0; lookup < LOOKUPS_PER_REQUEST; lookup++) {
                hitCount += set.contains(
                                LockNumber.of(random.nextInt(height), FIRST_POSITION + random.nextLong(BATCH_LOCKS)))
                        ? 1
                        : 0;
            }
            latenciesNanos[request] = System.nanoTime() - startNanos;
        }
        Arrays.sort(latenciesNanos);
        System.out.printf(
                "%d lookups: p50 %.1f, p99 %.1f us (%d hits)%n",
                LOOKUPS_PER_REQUEST,
                latenciesNanos[latenciesNanos.length / 2] / 1e3,
                latenciesNanos[latenciesNanos.length * 99 / 100] / 1e3,
                hitCount);

        var copy = new ClosedLockSet(new LockSegment.Context(NETWORK_ID, 0));
        var page = new ByteWriter();
        long copiedBytes = 0;
        for (long chunkId = 0; chunkId >= 0; copiedBytes += page.size()) {
            chunkId = set.writeChunks(chunkId, 0, 1 << 20, page.reset());
            copy.addChunks(page.toByteArray());
        }
        System.out.printf("copy: %d locks in %d MiB%n", copy.getSize(), copiedBytes >> 20);
    }

    private static long measureHeapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
