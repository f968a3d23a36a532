package org.signonce.runtime.disk;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.metrics.Histogram;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.RepairableLog;
import org.signonce.runtime.storage.Storage;

/** The event-loop side of a log: it forms group commits, one in flight at a time, and runs the durability callbacks. */
final class SegmentedLog implements RepairableLog {
    private static final int MAX_GROUP_BYTES = 8 << 20;

    private record Waiter(long position, Runnable callback) {}

    private final Environment environment;
    private final SegmentSet segments;
    private final IoQueue writeQueue;
    private final IoQueue readQueue;
    private final Runnable freeName;
    private final Histogram commitSeconds;
    private final Counter writtenBytes;
    private final Deque<byte[]> queuedPayloads = new ArrayDeque<>();
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private volatile long durablePosition;
    private long startPosition;
    private long endPosition;
    private int pendingChangeCount;
    private boolean isCommitting;
    private boolean isClosed;

    SegmentedLog(Environment environment, Storage storage, SegmentSet segments, long endPosition, Runnable freeName) {
        this.environment = environment;
        this.segments = segments;
        this.writeQueue = storage.createIoQueue();
        this.readQueue = storage.createIoQueue();
        this.freeName = freeName;
        this.startPosition = segments.getSegmentStart(0);
        this.endPosition = endPosition;
        this.durablePosition = endPosition;
        this.commitSeconds = environment
                .getMetrics()
                .getHistogram("signonce_log_fsync_seconds", "Time to write and fsync one group commit.");
        this.writtenBytes =
                environment.getMetrics().getCounter("signonce_log_written_bytes_total", "Bytes appended to logs.");
    }

    @Override
    public long append(byte[] payload) {
        if (isClosed) {
            throw new IllegalStateException("cannot append to a closed log");
        }
        if (payload.length > MAX_RECORD_BYTES) {
            throw new IllegalArgumentException(
                    "record has %d bytes, the limit is %d".formatted(payload.length, MAX_RECORD_BYTES));
        }
        long position = endPosition;
        endPosition += RECORD_OVERHEAD_BYTES + (long) payload.length;
        queuedPayloads.add(payload);
        if (!isCommitting) {
            isCommitting = true;
            // Deferred, so that the appends of the current event loop iteration share one fsync.
            environment.execute(this::commitGroup);
        }
        return position;
    }

    @Override
    public void awaitDurable(Runnable onDurable) {
        waiters.add(new Waiter(endPosition, onDurable));
        if (endPosition == durablePosition) {
            environment.execute(this::runWaiters);
        }
    }

    private void commitGroup() {
        List<byte[]> payloads = new ArrayList<>();
        int groupBytes = 0;
        while (!queuedPayloads.isEmpty() && groupBytes < MAX_GROUP_BYTES) {
            payloads.add(queuedPayloads.remove());
            groupBytes += RECORD_OVERHEAD_BYTES + payloads.getLast().length;
        }
        int byteCount = groupBytes;
        long position = durablePosition;
        long startNanos = environment.getMonotonicNanos();
        writeQueue.run(() -> segments.writeGroup(position, payloads, byteCount), () -> {
            commitSeconds.recordNanos(environment.getMonotonicNanos() - startNanos);
            writtenBytes.add(byteCount);
            durablePosition = position + byteCount;
            isCommitting = !queuedPayloads.isEmpty();
            if (isCommitting) {
                commitGroup();
            }
            runWaiters();
        });
    }

    private void runWaiters() {
        // Bounded by the initial size, so that a callback which registers another one cannot occupy the event loop.
        for (int count = waiters.size(); count > 0 && waiters.element().position() <= durablePosition; count--) {
            waiters.remove().callback().run();
        }
    }

    @Override
    public long getStartPosition() {
        return startPosition;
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
        requireReplayable(fromPosition);
        DiskStorage.runBlocking(() -> segments.readRecords(fromPosition, durablePosition, Long.MAX_VALUE, consumer));
    }

    private void requireReplayable(long fromPosition) {
        if (fromPosition < startPosition || fromPosition > durablePosition) {
            throw new CorruptDataException("cannot replay from position %d: the log holds [%d, %d)"
                    .formatted(fromPosition, startPosition, durablePosition));
        }
    }

    @Override
    public byte[] readBlocking(long position) {
        long limitPosition = durablePosition;
        if (position < 0 || position >= limitPosition) {
            throw new IllegalArgumentException(
                    "position must be in [0, %d) to be durable, got %d".formatted(limitPosition, position));
        }
        return DiskStorage.callBlocking(() -> readEntries(position, limitPosition, 1))
                .getFirst()
                .payload();
    }

    @Override
    public void read(long position, Consumer<byte[]> callback) {
        if (position < startPosition || position >= endPosition) {
            throw new IllegalArgumentException(
                    "position must be in [%d, %d), got %d".formatted(startPosition, endPosition, position));
        }
        if (position < durablePosition) {
            readQueue.submit(() -> readBlocking(position), callback);
        } else {
            awaitDurable(() -> read(position, callback));
        }
    }

    @Override
    public void scan(long fromPosition, int maxBytes, Consumer<List<Entry>> callback) {
        long limitPosition = durablePosition;
        if (fromPosition < startPosition || fromPosition >= limitPosition) {
            environment.execute(() -> callback.accept(List.of()));
            return;
        }
        readQueue.submit(
                () -> segments.hasRecordAt(fromPosition, limitPosition)
                        ? readEntries(fromPosition, limitPosition, maxBytes)
                        : List.of(),
                callback);
    }

    @Override
    public void replayIntact(long fromPosition, Consumer<Entry> consumer) {
        requireReplayable(fromPosition);
        DiskStorage.runBlocking(
                () -> segments.readIntactRecords(fromPosition, durablePosition, Long.MAX_VALUE, consumer));
    }

    @Override
    public void scanIntact(long fromPosition, int maxBytes, Consumer<IntactRecords> callback) {
        long limitPosition = fromPosition < startPosition ? fromPosition : durablePosition;
        List<Entry> entries = new ArrayList<>();
        readQueue.submit(
                () -> new IntactRecords(
                        entries, segments.readIntactRecords(fromPosition, limitPosition, maxBytes, entries::add)),
                callback);
    }

    private List<Entry> readEntries(long fromPosition, long limitPosition, int maxBytes) throws IOException {
        List<Entry> entries = new ArrayList<>();
        segments.readRecords(fromPosition, limitPosition, maxBytes, entries::add);
        return entries;
    }

    @Override
    public void deleteBefore(long position) {
        long segmentStart = segments.getSegmentStart(Math.min(position, durablePosition));
        if (isClosed || segmentStart <= startPosition) {
            return;
        }
        startPosition = segmentStart;
        pendingChangeCount++;
        readQueue.run(
                () -> {},
                () -> writeQueue.submit(() -> segments.unlinkBefore(segmentStart), deletedFiles -> {
                    pendingChangeCount--;
                    if (!deletedFiles.isEmpty()) {
                        readQueue.run(() -> SegmentSet.closeFiles(deletedFiles), () -> {});
                    }
                }));
    }

    @Override
    public void truncateFrom(long position) {
        if (isCommitting || pendingChangeCount > 0) {
            throw new IllegalStateException("cannot truncate a log with pending appends or deletions");
        }
        if (position == endPosition) {
            return;
        }
        if (position < startPosition
                || position > endPosition
                || !DiskStorage.callBlocking(() -> segments.hasRecordAt(position, endPosition))) {
            throw new IllegalArgumentException("no record starts at position " + position);
        }
        tryDiscardFrom(position);
    }

    @Override
    public boolean tryDiscardFrom(long position) {
        if (isCommitting || pendingChangeCount > 0 || position < startPosition) {
            return false;
        }
        DiskStorage.runBlocking(() -> segments.truncateFrom(position));
        endPosition = position;
        durablePosition = position;
        return true;
    }

    @Override
    public long getSegmentStart(long position) {
        return segments.getSegmentStart(position);
    }

    @Override
    public long getSegmentEnd(long position) {
        return segments.getSegmentEnd(position, durablePosition);
    }

    @Override
    public void closeSegment(long position) {
        segments.closeSegment(position);
    }

    @Override
    public void restoreHeaders() {
        if (!isClosed) {
            long fromPosition = startPosition;
            pendingChangeCount++;
            readQueue.run(() -> segments.restoreHeaders(fromPosition), () -> pendingChangeCount--);
        }
    }

    @Override
    public void verify(long fromPosition, long toPosition, LongConsumer callback) {
        long limitPosition = durablePosition;
        long firstPosition = Math.max(fromPosition, startPosition);
        if (isClosed || firstPosition >= toPosition) {
            environment.execute(() -> callback.accept(Math.max(firstPosition, toPosition)));
        } else {
            readQueue.submit(() -> segments.verify(firstPosition, toPosition, limitPosition), callback::accept);
        }
    }

    @Override
    public @Nullable Entry readLastRecord() {
        return DiskStorage.callBlocking(() -> Optional.ofNullable(segments.readLastRecord(durablePosition)))
                .orElse(null);
    }

    @Override
    public void rewrite(List<Entry> entries, Runnable onDurable) {
        pendingChangeCount++;
        writeQueue.run(() -> segments.rewrite(entries), () -> {
            pendingChangeCount--;
            onDurable.run();
        });
    }

    @Override
    public boolean trySkipTo(long position) {
        if (position <= endPosition) {
            throw new IllegalArgumentException("position must exceed %d, got %d".formatted(endPosition, position));
        }
        if (isCommitting || pendingChangeCount > 0) {
            return false;
        }
        DiskStorage.runBlocking(() -> segments.skipTo(position));
        startPosition = position;
        endPosition = position;
        durablePosition = position;
        return true;
    }

    @Override
    public void close(Runnable onClosed) {
        isClosed = true;
        awaitDurable(() -> runAfterReads(segments::close, () -> {
            freeName.run();
            onClosed.run();
        }));
    }

    /** Runs {@code action} on the write queue once the reads queued so far have finished with their files. */
    private void runAfterReads(IoQueue.Action action, Runnable onDone) {
        readQueue.run(() -> {}, () -> writeQueue.run(action, onDone));
    }
}
