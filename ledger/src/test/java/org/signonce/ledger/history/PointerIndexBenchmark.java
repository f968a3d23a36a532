package org.signonce.ledger.history;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.signonce.protocol.codec.ByteWriter;

/** Prints the size of the index and the CPU time of its lookups as it grows. Arguments: a new directory and the entry count. */
public final class PointerIndexBenchmark {
    private static final int BATCH_ENTRIES = 50_000;
    private static final int LOOKUP_COUNT = 300_000;

    private PointerIndexBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        try (PointerIndex index =
                new PointerIndex(Files.createDirectory(Path.of(arguments[0])).toString())) {
            index.prepare(1);
            long entryCount = 0;
            for (long target = 500_000; target <= Long.parseLong(arguments[1]); target *= 10) {
                while (entryCount < target) {
                    ByteWriter entries = new ByteWriter();
                    for (int count = 0; count < BATCH_ENTRIES; count++) {
                        entryCount++;
                        entries.writeRaw(
                                PointerIndex.encodeEntry(HashCommon.murmurHash3(entryCount), 400 * entryCount));
                    }
                    index.addEntries(entries.toByteArray());
                }
                // A ledger adds entries far more slowly, so its compactions keep up.
                Thread.sleep(target / 1000);
                System.out.printf(
                        "entries=%d table_bytes=%d absent_us=%.1f present_us=%.1f%n",
                        entryCount,
                        index.verify(),
                        measureMicros(index, -entryCount, 0),
                        measureMicros(index, 1, entryCount));
            }
        }
    }

    private static double measureMicros(PointerIndex index, long minEntry, long maxEntry) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        new SplittableRandom(1)
                .longs(LOOKUP_COUNT, minEntry, maxEntry)
                .forEach(entry -> index.findPointer(new PointerQuery(1, 0, HashCommon.murmurHash3(entry), 1L << 50)));
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e3 / LOOKUP_COUNT;
    }
}
