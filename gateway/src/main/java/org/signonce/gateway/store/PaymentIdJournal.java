package org.signonce.gateway.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.signonce.gateway.store.JournalCursor.RunPosition;

/** The entries of a {@link PaymentIdTable} in the order of their arrival, at 18 bytes each. It grows and shrinks by small blocks. */
final class PaymentIdJournal {
    private final int blockBits;
    private final List<Block> blocks = new ArrayList<>();

    /** Where the entries of each process begin, in order. */
    private final List<RunPosition> runStarts = new ArrayList<>();

    private long startPosition;
    private long endPosition;

    /** The table's time and payment count are those at the block's last append. */
    static final class Block {
        private final long[] keysAndValues;
        private final char[] slots;
        long renewalMillis;
        long paymentCount;

        private Block(int entryCount) {
            keysAndValues = new long[2 * entryCount];
            slots = new char[entryCount];
        }
    }

    PaymentIdJournal(int blockBits) {
        this.blockBits = blockBits;
    }

    long getStartPosition() {
        return startPosition;
    }

    long getEndPosition() {
        return endPosition;
    }

    int getBlockCapacity() {
        return 1 << blockBits;
    }

    long getKey(long position) {
        return getBlock(position).keysAndValues[getOffset(position)];
    }

    long getValue(long position) {
        return getBlock(position).keysAndValues[getOffset(position) + 1];
    }

    char getSlot(long position) {
        return getBlock(position).slots[getOffset(position) / 2];
    }

    Block getBlock(long position) {
        return blocks.get((int) ((position >> blockBits) - (startPosition >> blockBits)));
    }

    /** Returns the position after the last entry of the oldest block. */
    long getFirstBlockEnd() {
        return Math.min(endPosition, ((startPosition >> blockBits) + 1) << blockBits);
    }

    void renewBlocks(long nowMillis) {
        blocks.forEach(block -> block.renewalMillis = nowMillis);
    }

    /** Returns the position of the new entry. */
    long append(long runId, long key, long value, char slot, long nowMillis, long paymentCount) {
        if (runStarts.isEmpty() || runStarts.getLast().runId() != runId) {
            runStarts.add(new RunPosition(runId, endPosition));
        }
        if (blocks.isEmpty() || getOffset(endPosition) == 0) {
            blocks.add(new Block(getBlockCapacity()));
        }
        Block block = blocks.getLast();
        block.keysAndValues[getOffset(endPosition)] = key;
        block.keysAndValues[getOffset(endPosition) + 1] = value;
        block.slots[getOffset(endPosition) / 2] = slot;
        block.renewalMillis = nowMillis;
        block.paymentCount = paymentCount;
        return endPosition++;
    }

    /** Drops the entries before {@code position}, which may lie beyond the end. */
    void dropBefore(long position) {
        long blockCount = (position >> blockBits) - (startPosition >> blockBits);
        blocks.subList(0, position >= endPosition ? blocks.size() : (int) blockCount)
                .clear();
        startPosition = position;
        endPosition = Math.max(endPosition, position);
        while (runStarts.size() > 1 && runStarts.get(1).position() <= position) {
            runStarts.removeFirst();
        }
    }

    PaymentIdEntries readEntries(long fromPosition, int count) {
        PaymentIdEntries entries = PaymentIdEntries.allocate(count);
        copyEntries(fromPosition, count, entries, 0);
        return entries;
    }

    /** Returns the position of the oldest entry that {@code cursor} has not passed, or the end. */
    long findUnreadPosition(JournalCursor cursor) {
        long[] firstPositions = listUnreadPositions(cursor);
        for (int index = 0; index < firstPositions.length; index++) {
            if (firstPositions[index] < getRunEnd(index)) {
                return firstPositions[index];
            }
        }
        return endPosition;
    }

    /** Returns the oldest {@code maxCount} entries that {@code cursor} has not passed. */
    JournalPage readPage(JournalCursor cursor, int maxCount) {
        long[] firstPositions = listUnreadPositions(cursor);
        List<RunPosition> endPositions = new ArrayList<>();
        long unreadCount = 0;
        for (int index = 0; index < runStarts.size(); index++) {
            RunPosition start = runStarts.get(index);
            long first = firstPositions[index];
            long count = Math.max(0, getRunEnd(index) - first);
            endPositions.add(new RunPosition(start.runId(), first + Math.clamp(maxCount - unreadCount, 0, count)));
            unreadCount += count;
        }
        PaymentIdEntries entries = PaymentIdEntries.allocate((int) Math.min(unreadCount, maxCount));
        int copiedCount = 0;
        for (int index = 0; index < firstPositions.length; index++) {
            int count = (int) (endPositions.get(index).position() - firstPositions[index]);
            copyEntries(firstPositions[index], count, entries, copiedCount);
            copiedCount += count;
        }
        return new JournalPage(entries, new JournalCursor(endPositions), unreadCount <= maxCount);
    }

    /** Returns, for each run, the position from which {@code cursor} has not read it. */
    private long[] listUnreadPositions(JournalCursor cursor) {
        Map<Long, Long> positionsByRun = new HashMap<>();
        cursor.positions().forEach(run -> positionsByRun.put(run.runId(), run.position()));
        return runStarts.stream()
                .mapToLong(start -> Math.max(
                        Math.max(startPosition, start.position()), positionsByRun.getOrDefault(start.runId(), 0L)))
                .toArray();
    }

    private long getRunEnd(int runIndex) {
        return runIndex + 1 < runStarts.size() ? runStarts.get(runIndex + 1).position() : endPosition;
    }

    private void copyEntries(long fromPosition, int count, PaymentIdEntries target, int targetIndex) {
        for (int index = 0; index < count; index++) {
            long position = fromPosition + index;
            target.setEntry(targetIndex + index, getKey(position), getValue(position), getSlot(position));
        }
    }

    private int getOffset(long position) {
        return 2 * ((int) position & ((1 << blockBits) - 1));
    }
}
