package org.signonce.gateway.reversal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.signonce.protocol.crypto.NetworkId;

/**
 * The spends of one committee that this gateway has voided and whose round has not started, by ledger partition. It may drop any of them, because the
 * ledger lists them too. But whoever takes a spend from that list needs a new proof of each lock, which the ledger has to sign.
 */
final class DeferredReturns {
    /** For all committees together. About 150,000 spends of one input. */
    private static final long MAX_BYTES = 64 << 20;

    /** A committee may use this much however many spends the others have. */
    private static final long RESERVED_BYTES = 1 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 48;

    /** Decoded, a spend is dozens of objects, and collecting a large backlog of those would pause the payments. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Entry(byte[] encodedSpend, long voidedMillis) {}

    /** The memory that the committees of a gateway share. */
    static final class SharedMemory {
        private long sizeBytes;

        /** Returns the used share of {@link #MAX_BYTES}. */
        double getFillRatio() {
            return (double) sizeBytes / MAX_BYTES;
        }
    }

    private final NetworkId networkId;
    private final SharedMemory memory;
    private final long maxWaitMillis;
    private final List<ArrayDeque<Entry>> queuesByPartition;
    private int size;
    private long sizeBytes;

    DeferredReturns(NetworkId networkId, int partitionCount, long maxWaitMillis, SharedMemory memory) {
        this.memory = memory;
        this.networkId = networkId;
        this.maxWaitMillis = maxWaitMillis;
        queuesByPartition = IntStream.range(0, partitionCount)
                .mapToObj(_ -> new ArrayDeque<Entry>())
                .toList();
    }

    int getSize() {
        return size;
    }

    boolean hasSpends(int partition) {
        return !queuesByPartition.get(partition).isEmpty();
    }

    /** Returns whether the spends fit into {@link #RESERVED_BYTES}. */
    boolean isShort() {
        return sizeBytes < RESERVED_BYTES;
    }

    /** Returns for how long the oldest spend has waited, or 0 if there is none. */
    long getWaitMillis(long nowMillis) {
        return queuesByPartition.stream()
                .filter(queue -> !queue.isEmpty())
                .mapToLong(queue -> nowMillis - queue.getFirst().voidedMillis)
                .max()
                .orElse(0);
    }

    void addSpend(int partition, ReversedSpend spend, long nowMillis) {
        if (memory.sizeBytes < MAX_BYTES || isShort()) {
            Entry entry = new Entry(spend.encode(), nowMillis);
            queuesByPartition.get(partition).addLast(entry);
            countEntry(entry, 1);
        }
    }

    /** Drops the spends that the ledger is about to give to any gateway. */
    void dropExpired(long nowMillis) {
        for (ArrayDeque<Entry> queue : queuesByPartition) {
            while (!queue.isEmpty() && nowMillis - queue.getFirst().voidedMillis > maxWaitMillis) {
                removeFirst(queue);
            }
        }
    }

    /** Removes up to {@code maxCount} spends, until each partition has reached its limit of inputs. The partition with the oldest spend goes first. */
    List<ReversedSpend> takeSpends(int maxCount, IntUnaryOperator limitsByPartition) {
        List<ReversedSpend> spends = new ArrayList<>();
        List<Integer> partitions = IntStream.range(0, queuesByPartition.size())
                .filter(partition -> !queuesByPartition.get(partition).isEmpty())
                .boxed()
                .sorted(Comparator.comparingLong(
                        partition -> queuesByPartition.get(partition).getFirst().voidedMillis))
                .toList();
        for (int partition : partitions) {
            ArrayDeque<Entry> queue = queuesByPartition.get(partition);
            int freeInputCount = limitsByPartition.applyAsInt(partition);
            while (spends.size() < maxCount && freeInputCount > 0 && !queue.isEmpty()) {
                spends.add(ReversedSpend.CODEC.decode(networkId, removeFirst(queue).encodedSpend));
                freeInputCount -=
                        spends.getLast().signedSpend().spend().inputs().size();
            }
        }
        return spends;
    }

    private Entry removeFirst(ArrayDeque<Entry> queue) {
        Entry entry = queue.removeFirst();
        countEntry(entry, -1);
        return entry;
    }

    private void countEntry(Entry entry, int sign) {
        int changeBytes = sign * (entry.encodedSpend.length + ENTRY_OVERHEAD_BYTES);
        size += sign;
        sizeBytes += changeBytes;
        memory.sizeBytes += changeBytes;
    }
}
