package org.signonce.ledger.log;

import java.util.List;
import java.util.OptionalLong;
import org.signonce.ledger.history.DiskSpace;
import org.signonce.ledger.history.StreamStore;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.RepairableLog;

/**
 * Keeps the second copy of a partition's log. It stores records without interpreting them.
 *
 * <p>Opening a session voids the previous one, so a delayed append from a primary that has since lost its disk cannot
 * extend the log after its successor has reconciled.
 */
public final class LogMirror {
    private static final long SILENCE_MILLIS = 1_500;

    private final Environment environment;
    private final int partition;
    private final StreamStore store;
    private final RepairableLog log;
    private final IoQueue reads;
    private final Runnable onSkipped;
    private final DiskSpace diskSpace;
    private LogTail tail;
    private boolean hasCaughtUp;
    private long lastAppendMillis;
    private OptionalLong sessionToken = OptionalLong.empty();

    /** Serves the primary. {@code onSkipped} runs whenever the log has skipped records. */
    public LogMirror(Environment environment, StreamStore store, DiskSpace diskSpace, Runnable onSkipped) {
        this.diskSpace = diskSpace;
        this.environment = environment;
        this.store = store;
        this.onSkipped = onSkipped;
        partition = store.getSetup().partition();
        log = store.getLog();
        reads = environment.getStorage().createIoQueue();
        tail = readTail(log);
        lastAppendMillis = environment.getMonotonicMillis();
        environment.getNetwork().register(MirrorMethods.SKIP, (_, request, responder) -> skip(request, responder));
        environment
                .getNetwork()
                .register(MirrorMethods.OPEN_SESSION, (_, index, responder) -> openSession(index, responder));
        environment.getNetwork().register(MirrorMethods.APPEND, (_, request, responder) -> append(request, responder));
        environment.getNetwork().register(MirrorMethods.READ, (_, position, responder) -> read(position, responder));
    }

    /** Returns whether this process has, at some point, held the primary's whole log. */
    public boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    /** A serving primary appends at least once a second. */
    public boolean isPrimarySilent() {
        return environment.getMonotonicMillis() - lastAppendMillis >= SILENCE_MILLIS;
    }

    /** The scrubber repairs a damaged last record from the primary. */
    private static LogTail readTail(RepairableLog log) {
        try {
            RecordLog.Entry lastRecord = log.readLastRecord();
            return lastRecord == null ? LogTail.startAt(log.getEndPosition()) : LogTail.of(lastRecord);
        } catch (CorruptDataException _) {
            return LogTail.startAt(log.getEndPosition());
        }
    }

    private void openSession(long requestedPartition, Responder<MirrorMethods.Session> responder) {
        if (requestedPartition != partition) {
            responder.fail(
                    ErrorCode.INVALID_ARGUMENT,
                    "this node mirrors partition=%d, got partition=%d".formatted(partition, requestedPartition));
            return;
        }
        if (!diskSpace.admitChange(DiskSpace.Level.EXHAUSTED, responder)) {
            return;
        }
        MirrorMethods.Session session =
                new MirrorMethods.Session(environment.getRandom().nextLong(), tail);
        sessionToken = OptionalLong.of(session.token());
        log.awaitDurable(() -> responder.respond(session));
    }

    private void append(MirrorMethods.Append request, Responder<Long> responder) {
        if (!sessionToken.equals(OptionalLong.of(request.token())) || request.position() != tail.endPosition()) {
            responder.fail(
                    ErrorCode.UNAVAILABLE,
                    "stale session or position=%d, the mirror ends at %d"
                            .formatted(request.position(), tail.endPosition()));
            return;
        }
        if (!diskSpace.admitChange(DiskSpace.Level.EXHAUSTED, responder)) {
            return;
        }
        lastAppendMillis = environment.getMonotonicMillis();
        for (byte[] record : request.records()) {
            if (!tail.isFollowedBy(record)) {
                responder.fail(
                        ErrorCode.INVALID_ARGUMENT,
                        "the record at position=%d does not extend the mirror's log".formatted(tail.endPosition()));
                return;
            }
            tail = LogTail.of(new RecordLog.Entry(log.append(record), record));
        }
        LogTail appended = tail;
        log.awaitDurable(() -> {
            hasCaughtUp |= request.isComplete();
            responder.respond(appended.endPosition());
        });
    }

    private void skip(MirrorMethods.Skip request, Responder<Long> responder) {
        if (!sessionToken.equals(OptionalLong.of(request.token()))) {
            responder.fail(ErrorCode.UNAVAILABLE, "stale session");
            return;
        }
        // Skipping drops the segments, so it pays only if they are smaller than the gap.
        if (request.position() - log.getEndPosition() > log.getEndPosition() - log.getStartPosition()) {
            if (!log.trySkipTo(request.position())) {
                responder.fail(ErrorCode.UNAVAILABLE, "the log has pending changes");
                return;
            }
            tail = LogTail.startAt(request.position());
            onSkipped.run();
        }
        long position = tail.endPosition();
        log.awaitDurable(() -> responder.respond(position));
    }

    private void read(long position, Responder<List<byte[]>> responder) {
        long toPosition = position + Math.min(MirrorMethods.TRANSFER_BYTES, log.getDurablePosition() - position);
        store.submit(reads, reader -> reader.readRecords(position, toPosition), result -> {
            switch (result) {
                case CallResult.Success<List<RecordLog.Entry>>(List<RecordLog.Entry> entries) ->
                    responder.respond(
                            entries.stream().map(RecordLog.Entry::payload).toList());
                case CallResult.Failure<List<RecordLog.Entry>> failure ->
                    responder.fail(ErrorCode.UNAVAILABLE, failure.message());
            }
        });
    }
}
