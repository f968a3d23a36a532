package org.signonce.ledger.history;

import java.util.Arrays;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;

/**
 * An append-only sequence of bytes that is the same on both nodes of a partition.
 *
 * @param lineage tells apart the derived streams of different replays from genesis; 0 for the log
 */
public record StreamId(Kind kind, long lineage) implements Encodable {
    public static final StreamId LOG = new StreamId(Kind.LOG, 0);

    /** The names appear in file names and in messages. */
    public enum Kind {
        /** The records of the command log, in the format of {@link LogImage}. */
        LOG,
        /** The blobs that the state machine derives from the log. */
        HISTORY,
        /** The entries of the {@link PointerIndex}, in the order of their creation. */
        KEYS
    }

    static StreamId readFrom(ByteReader reader) {
        String name = reader.readString("stream kind", 16);
        Kind kind = Arrays.stream(Kind.values())
                .filter(candidate -> candidate.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new DecodeException("unknown stream kind " + name));
        return new StreamId(kind, reader.readLong());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(kind.name()).writeLong(lineage);
    }
}
