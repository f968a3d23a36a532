package org.signonce.ledger.history;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** The sizes of the two derived streams at one moment. */
public record HistoryExtent(long lineage, long historyBytes, long keyBytes) implements Encodable {
    public static HistoryExtent readFrom(ByteReader reader) {
        return new HistoryExtent(reader.readLong(), reader.readVarint(), reader.readVarint());
    }

    public StreamId getHistoryStream() {
        return new StreamId(StreamId.Kind.HISTORY, lineage);
    }

    public StreamId getKeyStream() {
        return new StreamId(StreamId.Kind.KEYS, lineage);
    }

    public List<StreamId> getStreams() {
        return List.of(getKeyStream(), getHistoryStream());
    }

    /** Returns 0 for a stream of another lineage. */
    public long getSizeBytes(StreamId stream) {
        return stream.equals(getHistoryStream()) ? historyBytes : stream.equals(getKeyStream()) ? keyBytes : 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(lineage).writeVarint(historyBytes).writeVarint(keyBytes);
    }
}
