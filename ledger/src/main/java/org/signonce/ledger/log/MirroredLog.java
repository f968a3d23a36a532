package org.signonce.ledger.log;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.StreamId;
import org.signonce.ledger.history.StreamReader;
import org.signonce.ledger.history.StreamStore;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.RepairableLog;
import org.signonce.runtime.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The command log of a partition's primary. A command is committed when it is durable here and on the mirror.
 *
 * <p>Only records that are durable here are sent, so one log is always a prefix of the other. Recovery therefore takes
 * the longer one, and halts if neither is a prefix of the other. The uncommitted tail of a disk that was once replaced is
 * dropped before that.
 */
public final class MirroredLog {

    private static final Logger LOGGER = LoggerFactory.getLogger(MirroredLog.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

    private static final Duration READ_RETRY_DELAY = Duration.ofSeconds(1);

    private record Waiter(long position, Runnable onCommitted) {}

    private record Recovery(
            long uncommittedPosition, BiConsumer<List<RecordLog.Entry>, Runnable> applier, Runnable onRecovered) {}

    private final Environment environment;
    private final int partition;
    private final @Nullable Endpoint mirror;
    private final StreamStore store;
    private final RepairableLog log;
    private final IoQueue reads;
    private final LongSupplier snapshotPosition;
    private final Backoff backoff;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    private LogTail tail = LogTail.EMPTY;
    private @Nullable Recovery recovery;
    private long sessionToken;
    private long mirroredPosition;
    private boolean isSenderIdle;
    private boolean isMirrorReachable = true;

    /** @param snapshotPosition returns the log position of the newest snapshot, which was committed */
    public MirroredLog(Environment environment, StreamStore store, LongSupplier snapshotPosition) {
        this.environment = environment;
        this.store = store;
        this.snapshotPosition = snapshotPosition;
        partition = store.getSetup().partition();
        mirror = store.getSetup().peer();
        log = store.getLog();
        reads = environment.getStorage().createIoQueue();
        backoff = new Backoff(Duration.ofMillis(20), Duration.ofMillis(500), environment.getRandom());
    }

    /** Creates the log of a primary or mirror. A replacement for a lost disk passes no commands. */
    public static void create(Storage storage, List<byte[]> commands, Runnable onDurable) {
        RecordLog created = storage.createLog(StreamStore.LOG_NAME);
        LogTail createdTail = LogTail.EMPTY;
        for (byte[] command : commands) {
            byte[] record = createdTail.createNextRecord(command);
            createdTail = LogTail.of(new RecordLog.Entry(created.append(record), record));
        }
        created.close(onDurable);
    }

    /** Returns the durable command at {@code position}. Blocks. */
    public static byte[] readCommand(StreamReader reader, long position) {
        return LogTail.extractCommand(reader.readRecord(position));
    }

    /** Returns whether this node's copy shows that {@code prefix} was never the tail of its log. Blocks. */
    public static boolean contradicts(StreamReader reader, LogTail prefix) {
        int length = Math.toIntExact(prefix.endPosition() - prefix.recordPosition());
        byte[] image = reader.readAvailable(StreamId.LOG, prefix.recordPosition(), length);
        return prefix.hasRecord()
                && image.length == length
                && !prefix.equals(LogTail.of(new RecordLog.Entry(
                        prefix.recordPosition(), Arrays.copyOfRange(image, RecordLog.RECORD_OVERHEAD_BYTES, length))));
    }

    /**
     * Passes the records after {@code applied} to {@code applier}, which calls back for more: first the local ones, then those
     * that only the mirror holds. Nothing may be appended before {@code onRecovered} runs.
     *
     * @param uncommittedPosition no record from here on was committed, so damage there ends the log
     */
    public void recover(
            LogTail applied,
            long uncommittedPosition,
            BiConsumer<List<RecordLog.Entry>, Runnable> applier,
            Runnable onRecovered) {
        tail = applied;
        replayLocalRecords(new Recovery(uncommittedPosition, applier, onRecovered));
    }

    /** Appends {@code command} and returns its position. */
    public long append(byte[] command) {
        long position = appendRecord(tail.createNextRecord(command));

        log.awaitDurable(() -> {
            maybeSendRecords();
            completeWaiters();
        });
        return position;
    }

    /** Runs {@code onCommitted}, possibly at once, when every command appended so far is committed. */
    public void awaitCommitted(Runnable onCommitted) {
        if (waiters.isEmpty() && getUncommittedBytes() == 0) {
            onCommitted.run();
        } else {
            waiters.add(new Waiter(tail.endPosition(), onCommitted));
        }
    }

    /** Returns null once the command is committed. */
    public byte @Nullable [] findUncommittedCommand(long position) {
        byte[] record = store.getUnmirroredRecords().get(position);
        return record == null ? null : LogTail.extractCommand(record);
    }

    public LogTail getTail() {
        return tail;
    }

    public long getUncommittedBytes() {
        return tail.endPosition() - getCommittedPosition();
    }

    /** Returns false from a failed call to the mirror until the next successful one. */
    public boolean isMirrorReachable() {
        return isMirrorReachable;
    }

    public void recordMirrorFailure(CallResult.Failure<?> failure) {
        if (isMirrorReachable) {
            LOGGER.warn("call to mirror={} failed: {} {}", mirror, failure.code(), failure.message());
        }
        isMirrorReachable = false;
    }

    /** Returns the position before which all commands are committed. */
    public long getCommittedPosition() {
        long durablePosition = Math.min(log.getDurablePosition(), tail.endPosition());
        return mirror == null ? durablePosition : Math.min(durablePosition, mirroredPosition);
    }

    private long appendRecord(byte[] record) {
        tail = LogTail.of(new RecordLog.Entry(log.append(record), record));
        store.getUnmirroredRecords().put(tail.recordPosition(), record);
        return tail.recordPosition();
    }

    private void completeWaiters() {
        store.getUnmirroredRecords().headMap(getCommittedPosition()).clear();
        while (!waiters.isEmpty() && waiters.peek().position() <= getCommittedPosition()) {
            waiters.remove().onCommitted().run();
        }
    }

    private void replayLocalRecords(Recovery started) {
        replayRecords(started, () -> {
            if (mirror == null) {
                finishRecovery(started);
            } else {
                recovery = started;
                openSession(mirror);
            }
        });
    }

    private void replayRecords(Recovery running, Runnable onReplayed) {
        if (tail.endPosition() == log.getEndPosition()) {
            onReplayed.run();
            return;
        }
        replayNext(running, MirrorMethods.TRANSFER_BYTES, () -> replayRecords(running, onReplayed));
    }

    /** Halves {@code maxBytes} until the records before one that no node can read are applied. */
    private void replayNext(Recovery running, int maxBytes, Runnable next) {
        long position = tail.endPosition();
        readRecords(
                position,
                maxBytes,
                entries -> {
                    tail = LogTail.of(entries.getLast());
                    running.applier().accept(entries, next);
                },
                failure -> {
                    boolean isLost = failure.code() == ErrorCode.NOT_FOUND;
                    if (isLost && maxBytes > 1) {
                        replayNext(running, maxBytes / 2, next);
                    } else if (isLost && position >= running.uncommittedPosition() && log.tryDiscardFrom(position)) {
                        LOGGER.warn("dropped the uncommitted records from the damaged one at position={}", position);
                        next.run();
                    } else {
                        retryRead(failure, next);
                    }
                });
    }

    private void readRecords(
            long position,
            int maxBytes,
            Consumer<List<RecordLog.Entry>> onRead,
            Consumer<CallResult.Failure<?>> onFailure) {
        long toPosition = Math.min(log.getDurablePosition(), position + maxBytes);
        store.submit(reads, reader -> reader.readRecords(position, toPosition), result -> {
            switch (result) {
                case CallResult.Success<List<RecordLog.Entry>>(List<RecordLog.Entry> entries) -> onRead.accept(entries);
                case CallResult.Failure<List<RecordLog.Entry>> failure -> onFailure.accept(failure);
            }
        });
    }

    private void retryRead(CallResult.Failure<?> failure, Runnable retry) {
        LOGGER.warn("cannot read the log: {}", failure.message());
        environment.schedule(READ_RETRY_DELAY, retry);
    }

    private void finishRecovery(Recovery finished) {
        if (tail.endPosition() == 0) {
            throw new IllegalStateException(
                    "no copy of the log of partition=%d exists; restore one from a backup".formatted(partition));
        }
        recovery = null;
        finished.onRecovered().run();
    }

    private void openSession(Endpoint target) {
        environment
                .getNetwork()
                .call(
                        target,
                        MirrorMethods.OPEN_SESSION,
                        (long) partition,
                        CALL_TIMEOUT,
                        result -> handleResult(target, result, session -> reconcile(target, session)));
    }

    private <R> void handleResult(Endpoint target, CallResult<R> result, Consumer<R> onSuccess) {
        switch (result) {
            case CallResult.Success<R>(R value) -> {
                isMirrorReachable = true;
                onSuccess.accept(value);
            }
            case CallResult.Failure<R> failure -> {
                recordMirrorFailure(failure);
                environment.schedule(backoff.nextDelay(), () -> openSession(target));
            }
        }
    }

    private void reconcile(Endpoint target, MirrorMethods.Session session) {
        LogTail mirrorTail = session.tail();
        if (mirrorTail.endPosition() > tail.endPosition()) {
            if (recovery == null) {
                throw createDivergence(mirrorTail.endPosition());
            }
            fetchRecords(target, session, recovery);
        } else {
            reads.submit(() -> store.callBlocking(reader -> contradicts(reader, mirrorTail)), hasDiverged -> {
                if (hasDiverged) {
                    throw createDivergence(mirrorTail.endPosition());
                }
                maybeSkipRecords(target, session);
            });
        }
    }

    /** Lets a mirror that has lost its disk take new records without waiting for the whole log. */
    private void maybeSkipRecords(Endpoint target, MirrorMethods.Session session) {
        var request = new MirrorMethods.Skip(session.token(), snapshotPosition.getAsLong());
        if (session.tail().endPosition() >= request.position()) {
            startSending(session.token(), session.tail().endPosition());
            return;
        }
        environment
                .getNetwork()
                .call(
                        target,
                        MirrorMethods.SKIP,
                        request,
                        CALL_TIMEOUT,
                        result -> handleResult(target, result, position -> startSending(session.token(), position)));
    }

    private void fetchRecords(Endpoint target, MirrorMethods.Session session, Recovery running) {
        environment
                .getNetwork()
                .call(
                        target,
                        MirrorMethods.READ,
                        tail.endPosition(),
                        CALL_TIMEOUT,
                        result -> handleResult(target, result, records -> {
                            if (records.isEmpty() || !tail.isFollowedBy(records.getFirst())) {
                                throw createDivergence(session.tail().endPosition());
                            }
                            records.forEach(log::append);
                            log.awaitDurable(() -> replayRecords(running, () -> reconcile(target, session)));
                        }));
    }

    private void startSending(long token, long mirrorEndPosition) {
        sessionToken = token;
        onMirrored(mirrorEndPosition);
        if (recovery != null) {
            finishRecovery(recovery);
            sendHeartbeats();
        }
    }

    private void onMirrored(long position) {
        backoff.reset();
        mirroredPosition = position;
        isSenderIdle = true;
        maybeSendRecords();
        completeWaiters();
    }

    private void maybeSendRecords() {
        if (isSenderIdle && mirroredPosition < log.getDurablePosition()) {
            isSenderIdle = false;
            long durablePosition = log.getDurablePosition();
            readRecords(
                    mirroredPosition,
                    MirrorMethods.TRANSFER_BYTES,
                    entries -> sendRecords(
                            entries.stream().map(RecordLog.Entry::payload).toList(),
                            entries.getLast().getNextPosition() >= durablePosition),
                    failure -> retryRead(failure, () -> openSession(Objects.requireNonNull(mirror))));
        }
    }

    /** Makes an idle primary notice a mirror that has restarted or lost its disk. */
    private void sendHeartbeats() {
        if (isSenderIdle && mirroredPosition == log.getDurablePosition()) {
            isSenderIdle = false;
            sendRecords(List.of(), /* isComplete= */ true);
        }
        environment.schedule(HEARTBEAT_INTERVAL, this::sendHeartbeats);
    }

    private void sendRecords(List<byte[]> records, boolean isComplete) {
        Endpoint target = Objects.requireNonNull(mirror);
        MirrorMethods.Append request = new MirrorMethods.Append(sessionToken, mirroredPosition, isComplete, records);
        environment
                .getNetwork()
                .call(
                        target,
                        MirrorMethods.APPEND,
                        request,
                        CALL_TIMEOUT,
                        result -> handleResult(target, result, this::onMirrored));
    }

    public IllegalStateException createDivergence(long mirrorEndPosition) {
        return new IllegalStateException(
                ("the logs of partition=%d have diverged: the primary ends at position=%d and the mirror at"
                                + " position=%d; a second primary is running, both disks were replaced, or"
                                + " the primary has a disk from before its last replacement")
                        .formatted(partition, log.getEndPosition(), mirrorEndPosition));
    }
}
