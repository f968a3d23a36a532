package org.signonce.ledger.log;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The command log of a partition's primary. A command is committed when it is durable here and on the mirror.
 *
 * <p>Only records that are durable here are sent, so one log is always a prefix of the other. Recovery therefore takes
 * the longer one, and halts if neither is a prefix of the other.
 */
public final class MirroredLog {
    static final String LOG_NAME = "ledger";

    private static final Logger LOGGER = LoggerFactory.getLogger(MirroredLog.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

    private record Waiter(long position, Runnable onCommitted) {}

    private record Recovery(ObjLongConsumer<byte[]> commandConsumer, Runnable onRecovered) {}

    private final Environment environment;
    private final int partition;
    private final @Nullable Endpoint mirror;
    private final RecordLog log;
    private final Backoff backoff;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private final TreeMap<Long, byte[]> unsyncedCommands = new TreeMap<>();
    private LogTail tail = LogTail.EMPTY;
    private @Nullable Recovery recovery;
    private long sessionToken;
    private long mirroredPosition;
    private boolean isSenderIdle;
    private boolean isMirrorReachable = true;

    public MirroredLog(Environment environment, int partition, @Nullable Endpoint mirror) {
        this.environment = environment;
        this.partition = partition;
        this.mirror = mirror;
        log = environment.getStorage().openLog(LOG_NAME);
        backoff = new Backoff(Duration.ofMillis(20), Duration.ofMillis(500), environment.getRandom());
    }

    /** Creates the log of a primary or mirror. A replacement for a lost disk passes no commands. */
    public static void create(Storage storage, List<byte[]> commands, Runnable onDurable) {
        RecordLog created = storage.createLog(LOG_NAME);
        LogTail createdTail = LogTail.EMPTY;
        for (byte[] command : commands) {
            byte[] record = createdTail.createNextRecord(command);
            createdTail = LogTail.of(new RecordLog.Entry(created.append(record), record));
        }
        created.close(onDurable);
    }

    /** Returns whether {@code prefix} is, or was, the tail of the local log. */
    public boolean contains(LogTail prefix) {
        return prefix.endPosition() > 0
                && prefix.endPosition() <= log.getEndPosition()
                && prefix.equals(LogTail.of(
                        new RecordLog.Entry(prefix.recordPosition(), log.readBlocking(prefix.recordPosition()))));
    }

    /**
     * Passes every command after {@code applied}, with its position, to {@code commandConsumer}: first the local ones,
     * then those that only the mirror holds. Nothing may be appended before {@code onRecovered} runs.
     */
    public void recover(LogTail applied, ObjLongConsumer<byte[]> commandConsumer, Runnable onRecovered) {
        tail = applied;
        replayLocalRecords(new Recovery(commandConsumer, onRecovered));
    }

    /** Appends {@code command} and returns its position. */
    public long append(byte[] command) {
        long position = appendRecord(tail.createNextRecord(command));
        unsyncedCommands.put(position, command);
        log.awaitDurable(() -> {
            unsyncedCommands.remove(position);
            maybeSendRecords();
            releaseWaiters();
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

    public byte[] readBlocking(long position) {
        byte[] command = unsyncedCommands.get(position);
        return command != null ? command : readCommitted(position);
    }

    /** Returns a committed command. It may be called from an I/O queue. */
    public byte[] readCommitted(long position) {
        return LogTail.extractCommand(log.readBlocking(position));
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

    /** Returns the position before which all commands are committed. */
    public long getCommittedPosition() {
        long durablePosition = Math.min(log.getDurablePosition(), tail.endPosition());
        return mirror == null ? durablePosition : Math.min(durablePosition, mirroredPosition);
    }

    private long appendRecord(byte[] record) {
        tail = LogTail.of(new RecordLog.Entry(log.append(record), record));
        return tail.recordPosition();
    }

    private void releaseWaiters() {
        while (!waiters.isEmpty() && waiters.peek().position() <= getCommittedPosition()) {
            waiters.remove().onCommitted().run();
        }
    }

    private void replayLocalRecords(Recovery started) {
        if (tail.endPosition() == log.getEndPosition()) {
            if (mirror == null) {
                finishRecovery(started);
            } else {
                recovery = started;
                openSession(mirror);
            }
            return;
        }
        log.scan(tail.endPosition(), MirrorMethods.TRANSFER_BYTES, entries -> {
            if (entries.isEmpty()) {
                throw new IllegalStateException("the ledger log is corrupt at position=" + tail.endPosition());
            }
            for (RecordLog.Entry entry : entries) {
                tail = LogTail.of(entry);
                started.commandConsumer().accept(LogTail.extractCommand(entry.payload()), entry.position());
            }
            replayLocalRecords(started);
        });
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
                backoff.reset();
                onSuccess.accept(value);
            }
            case CallResult.Failure<R> failure -> {
                if (isMirrorReachable) {
                    LOGGER.warn("call to mirror={} failed: {} {}", target, failure.code(), failure.message());
                }
                isMirrorReachable = false;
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
        } else if (mirrorTail.endPosition() == 0) {
            startSending(session);
        } else {
            log.scan(mirrorTail.recordPosition(), 1, entries -> {
                if (entries.isEmpty() || !LogTail.of(entries.getFirst()).equals(mirrorTail)) {
                    throw createDivergence(mirrorTail.endPosition());
                }
                startSending(session);
            });
        }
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
                            for (byte[] record : records) {
                                byte[] command = LogTail.extractCommand(record);
                                long position = appendRecord(record);
                                unsyncedCommands.put(position, command);
                                running.commandConsumer().accept(command, position);
                            }
                            log.awaitDurable(() -> {
                                unsyncedCommands.clear();
                                reconcile(target, session);
                            });
                        }));
    }

    private void startSending(MirrorMethods.Session session) {
        sessionToken = session.token();
        onMirrored(session.tail().endPosition());
        if (recovery != null) {
            finishRecovery(recovery);
            sendHeartbeats();
        }
    }

    private void onMirrored(long position) {
        mirroredPosition = position;
        isSenderIdle = true;
        maybeSendRecords();
        releaseWaiters();
    }

    private void maybeSendRecords() {
        if (isSenderIdle && mirroredPosition < log.getDurablePosition()) {
            isSenderIdle = false;
            long durablePosition = log.getDurablePosition();
            log.scan(mirroredPosition, MirrorMethods.TRANSFER_BYTES, entries -> {
                if (entries.isEmpty()) {
                    throw new IllegalStateException("the ledger log is corrupt at position=" + mirroredPosition);
                }
                sendRecords(
                        entries.stream().map(RecordLog.Entry::payload).toList(),
                        entries.getLast().getNextPosition() >= durablePosition);
            });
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

    private IllegalStateException createDivergence(long mirrorEndPosition) {
        return new IllegalStateException(
                ("the logs of partition=%d have diverged: the primary ends at position=%d and the mirror at"
                                + " position=%d; a second primary is running, or both disks were replaced")
                        .formatted(partition, tail.endPosition(), mirrorEndPosition));
    }
}
