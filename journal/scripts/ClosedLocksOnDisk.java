import com.sun.nio.file.ExtendedOpenOption;

/**
 * A lower bound for a store of a billion closed locks on disk: a half-full Bloom filter of 10 bits a lock with 7 probes,
 * and one uncached 4 KiB read for each false positive. Run with `java -Xmx2g ClosedLocksOnDisk.java LARGE_FILE`.
 */
void main(String[] arguments) throws IOException {
    var random = new SplittableRandom(1);
    long[] filter = random.longs(10_000_000_000L / Long.SIZE).toArray();
    ByteBuffer block = ByteBuffer.allocateDirect(8192).alignedSlice(4096);
    long[] latenciesNanos = new long[100_000];
    try (var file = FileChannel.open(Path.of(arguments[0]), StandardOpenOption.READ, ExtendedOpenOption.DIRECT)) {
        long blockCount = file.size() / 4096;
        for (int request = 0; request < latenciesNanos.length; request++) {
            long startNanos = System.nanoTime();
            for (int lookup = 0; lookup < 16; lookup++) {
                int hitCount = 0;
                while (hitCount < 7 && (filter[random.nextInt(filter.length)] >>> random.nextInt(64) & 1) == 1) {
                    hitCount++;
                }
                if (hitCount == 7) {
                    file.read(block.clear().limit(4096), random.nextLong(blockCount) * 4096);
                }
            }
            latenciesNanos[request] = System.nanoTime() - startNanos;
        }
    }
    Arrays.sort(latenciesNanos);
    IO.println("16 lookups: p50 %.1f, p99 %.1f us".formatted(latenciesNanos[50_000] / 1e3, latenciesNanos[99_000] / 1e3));
}
