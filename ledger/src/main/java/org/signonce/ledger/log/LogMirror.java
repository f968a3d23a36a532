package org.signonce.ledger.log;

import java.util.List;
import java.util.OptionalLong;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.storage.RecordLog;

/**
 * Keeps the second copy of a partition's log. It stores records without interpreting them.
 *
 * <p>Opening a session voids the previous one, so a delayed append from a primary that has since lost its disk cannot
 * extend the log after its successor has reconciled.
 */
public final class LogMirror {
    /** Holds the position of a recent record, from which a restart finds the tail. */
    private static final String CHECKPOINT_NAME = "ledger-mirror-checkpoint";

    private static final int CHECKPOINT_VERSION = 1;
    private static final long CHECKPOINT_INTERVAL_BYTES = 64 << 20;

    private final Environment environment;
    private final int partition;
    private final RecordLog log;
    private LogTail tail = LogTail.EMPTY;
    private long checkpointPosition;
    private boolean hasCaughtUp;
    private OptionalLong sessionToken = OptionalLong.empty();

    /** Recovers the log and serves the primary. */
    public LogMirror(Environment environment, NetworkId networkId, int partition) {
        this.environment = environment;
        this.partition = partition;
        log = environment.getStorage().openLog(MirroredLog.LOG_NAME);
        checkpointPosition = environment
                .getStorage()
                .readSnapshot(CHECKPOINT_NAME)
                .map(bytes -> decodeCheckpoint(new ByteReader(networkId, bytes)))
                .filter(position -> position < log.getEndPosition())
                .orElse(0L);
        log.replay(checkpointPosition, entry -> tail = LogTail.of(entry));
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

    public long getDurablePosition() {
        return log.getDurablePosition();
    }

    private void openSession(long requestedPartition, Responder<MirrorMethods.Session> responder) {
        if (requestedPartition != partition) {
            responder.fail(
                    ErrorCode.INVALID_ARGUMENT,
                    "this node mirrors partition=%d, got partition=%d".formatted(partition, requestedPartition));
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
            maybeWriteCheckpoint(appended.recordPosition());
        });
    }

    private static long decodeCheckpoint(ByteReader reader) {
        reader.expectVersion("mirror checkpoint", CHECKPOINT_VERSION);
        return reader.readLong();
    }

    private void maybeWriteCheckpoint(long recordPosition) {
        if (recordPosition - checkpointPosition >= CHECKPOINT_INTERVAL_BYTES) {
            checkpointPosition = recordPosition;
            byte[] content = new ByteWriter()
                    .writeByte(CHECKPOINT_VERSION)
                    .writeLong(recordPosition)
                    .toByteArray();
            environment.getStorage().writeSnapshot(CHECKPOINT_NAME, content, () -> {});
        }
    }

    private void read(long position, Responder<List<byte[]>> responder) {
        log.scan(
                position,
                MirrorMethods.TRANSFER_BYTES,
                entries -> responder.respond(
                        entries.stream().map(RecordLog.Entry::payload).toList()));
    }
}
