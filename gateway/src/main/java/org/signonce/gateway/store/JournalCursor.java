package org.signonce.gateway.store;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * How far a reader has merged another gateway's {@link PaymentIdJournal}. It has one position for each <em>run</em>: the entries that
 * one process appended. A position alone would not do, because a process that starts from an old disk uses positions again.
 */
public record JournalCursor(List<RunPosition> positions) implements Encodable {
    public static final JournalCursor START = new JournalCursor(List.of());

    /** A position in the run of the process {@code runId}. */
    public record RunPosition(long runId, long position) implements Encodable {
        static RunPosition readFrom(ByteReader reader) {
            return new RunPosition(reader.readLong(), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeLong(runId).writeVarint(position);
        }
    }

    public static JournalCursor readFrom(ByteReader reader) {
        return new JournalCursor(
                reader.readList("run count", reader.getRemaining() / Long.BYTES, RunPosition::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(positions);
    }
}
