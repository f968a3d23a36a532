package org.signonce.testkit.run;

/** One of {@code count} load generator processes. Each has an equal part of the wallets, the terminals and the rate. */
public record WorkerShare(int index, int count) {
    private static final int MAX_COUNT = 4_096;

    public WorkerShare {
        if (count < 1 || count > MAX_COUNT || index < 0 || index >= count) {
            throw new IllegalArgumentException("expected 0 <= worker index < worker count <= %d, got %d and %d"
                    .formatted(MAX_COUNT, index, count));
        }
    }

    /** Returns the sum of the earlier workers' parts of {@code total}. */
    public int findFirstIndex(long total) {
        return Math.toIntExact(total * index / count);
    }

    /** Returns this worker's part of {@code total}; the parts of all workers add up to it. */
    public int divideCount(long total) {
        return Math.toIntExact(total * (index + 1) / count - total * index / count);
    }
}
