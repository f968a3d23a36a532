package org.signonce.ledger.history;

import java.util.List;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The calls by which either node of a partition reads what its own copy of the history lacks. */
public final class HistoryMethods {
    public static final int MAX_READ_BYTES = 2 << 20;

    static final int MAX_QUERY_COUNT = 1 << 16;

    /** A part of a stream. */
    public record Range(StreamId stream, long offset, int length) implements Encodable {
        static Range readFrom(ByteReader reader) {
            return new Range(
                    StreamId.readFrom(reader), reader.readVarint(), reader.readBoundedInt("length", MAX_READ_BYTES));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(stream).writeVarint(offset).writeVarint(length);
        }
    }

    public static final Codec<byte[]> BYTES_CODEC =
            new Codec<>(ByteWriter::writeBytes, reader -> reader.readBytes("bytes", MAX_READ_BYTES));

    /** Returns the longest prefix of the range that the node holds intact. */
    public static final Method<Range, byte[]> READ_STREAM =
            new Method<>(394, "ledger.read_stream", Access.SAME_ORGANIZATION, Codec.of(Range::readFrom), BYTES_CODEC);

    /** Answers all queries, or fails. */
    public static final Method<List<PointerQuery>, List<Long>> FIND_POINTERS = new Method<>(
            395,
            "ledger.find_pointers",
            Access.SAME_ORGANIZATION,
            Codec.of(PointerQuery::readFrom).toListCodec("query count", MAX_QUERY_COUNT),
            LedgerMethods.NUMBER_CODEC.toListCodec("pointer count", MAX_QUERY_COUNT));

    private HistoryMethods() {}
}
