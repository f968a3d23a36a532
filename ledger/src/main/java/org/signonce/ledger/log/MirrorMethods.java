package org.signonce.ledger.log;

import java.util.List;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.storage.RecordLog;

/** The calls from a partition's primary to its mirror. */
final class MirrorMethods {
    /** One call carries records up to this size, and one more. */
    static final int TRANSFER_BYTES = 2 << 20;

    private static final int MAX_RECORD_COUNT = TRANSFER_BYTES / RecordLog.RECORD_OVERHEAD_BYTES + 1;

    /** The mirror accepts appends only with the token of its newest session; {@code tail} is durable. */
    record Session(long token, LogTail tail) {}

    /** @param isComplete whether the records end where the primary's durable log did when it read them */
    record Append(long token, long position, boolean isComplete, List<byte[]> records) {}

    record Skip(long token, long position) {}

    private static final Codec<List<byte[]>> RECORDS = new Codec<byte[]>(
                    ByteWriter::writeBytes, reader -> reader.readBytes("record", Network.MAX_MESSAGE_BYTES))
            .toListCodec("record count", MAX_RECORD_COUNT);

    /** Takes the partition index. */
    static final Method<Long, Session> OPEN_SESSION = new Method<>(
            390,
            "ledger.open_mirror_session",
            Access.SAME_ORGANIZATION,
            LedgerMethods.NUMBER_CODEC,
            new Codec<>(
                    (writer, session) -> LogTail.CODEC.write(writer.writeLong(session.token()), session.tail()),
                    reader -> new Session(reader.readLong(), LogTail.CODEC.read(reader))));

    /** Returns the mirror's end position once the records are durable. */
    static final Method<Append, Long> APPEND = new Method<>(
            391,
            "ledger.append_to_mirror",
            Access.SAME_ORGANIZATION,
            new Codec<>(
                    (writer, append) -> RECORDS.write(
                            writer.writeLong(append.token())
                                    .writeVarint(append.position())
                                    .writeBoolean(append.isComplete()),
                            append.records()),
                    reader -> new Append(
                            reader.readLong(), reader.readVarint(), reader.readBoolean(), RECORDS.read(reader))),
            LedgerMethods.NUMBER_CODEC);

    /** Returns the records from a position on. */
    static final Method<Long, List<byte[]>> READ =
            new Method<>(392, "ledger.read_mirror", Access.SAME_ORGANIZATION, LedgerMethods.NUMBER_CODEC, RECORDS);

    /**
     * Tells a mirror that it has lost committed records, up to the position at least. It may continue its log there and copy
     * them later. Returns its end position.
     */
    static final Method<Skip, Long> SKIP = new Method<>(
            397,
            "ledger.skip_mirror_log",
            Access.SAME_ORGANIZATION,
            new Codec<>(
                    (writer, skip) -> writer.writeLong(skip.token()).writeVarint(skip.position()),
                    reader -> new Skip(reader.readLong(), reader.readVarint())),
            LedgerMethods.NUMBER_CODEC);

    private MirrorMethods() {}
}
