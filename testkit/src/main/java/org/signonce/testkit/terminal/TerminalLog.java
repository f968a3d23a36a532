package org.signonce.testkit.terminal;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.runtime.storage.RecordLog;

/** One terminal's log. Its records stay in memory, and become durable through the {@link SharedLog}. */
final class TerminalLog implements RecordLog {
    private record Waiter(long position, Runnable callback) {}

    private final SharedLog sharedLog;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>(4);
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(4);
    private long durablePosition;
    private long endPosition;
    private int crashCount;

    TerminalLog(SharedLog sharedLog) {
        this.sharedLog = sharedLog;
    }

    /** Removes the records that are not durable, and the callbacks that wait for them. */
    void dropUnsyncedWrites() {
        crashCount++;
        entries.removeIf(entry -> entry.position() >= durablePosition);
        waiters.clear();
        endPosition = durablePosition;
    }

    @Override
    public long append(byte[] payload) {
        var entry = new Entry(endPosition, payload);
        entries.add(entry);
        endPosition = entry.getNextPosition();
        syncToEnd(payload);
        return entry.position();
    }

    @Override
    public void awaitDurable(Runnable onDurable) {
        waiters.add(new Waiter(endPosition, onDurable));
        if (endPosition == durablePosition) {
            syncToEnd(new byte[1]);
        }
    }

    @Override
    public long getStartPosition() {
        return entries.isEmpty() ? endPosition : entries.element().position();
    }

    @Override
    public long getDurablePosition() {
        return durablePosition;
    }

    @Override
    public long getEndPosition() {
        return endPosition;
    }

    @Override
    public void replay(long fromPosition, Consumer<Entry> consumer) {
        entries.stream()
                .filter(entry -> entry.position() >= fromPosition && entry.position() < durablePosition)
                .forEach(consumer);
    }

    @Override
    public void deleteBefore(long position) {
        while (!entries.isEmpty() && entries.element().getNextPosition() <= Math.min(position, durablePosition)) {
            entries.remove();
        }
    }

    @Override
    public void close(Runnable onClosed) {
        awaitDurable(onClosed);
    }

    @Override
    public byte[] readBlocking(long position) {
        throw TerminalStorage.createUnsupportedError("readBlocking");
    }

    @Override
    public void read(long position, Consumer<byte[]> callback) {
        throw TerminalStorage.createUnsupportedError("read");
    }

    @Override
    public void scan(long fromPosition, int maxBytes, Consumer<List<Entry>> callback) {
        throw TerminalStorage.createUnsupportedError("scan");
    }

    @Override
    public void truncateFrom(long position) {
        throw TerminalStorage.createUnsupportedError("truncateFrom");
    }

    private void syncToEnd(byte[] payload) {
        long position = endPosition;
        int crashCountAtWrite = crashCount;
        sharedLog.append(payload, () -> {
            if (crashCount == crashCountAtWrite) {
                durablePosition = position;
                for (int count = waiters.size(); count > 0 && waiters.element().position() <= position; count--) {
                    waiters.remove().callback().run();
                }
            }
        });
    }
}
