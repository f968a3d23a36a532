package org.signonce.ledger.replica;

import org.signonce.ledger.history.HistoryExtent;
import org.signonce.ledger.log.LogTail;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** The start of a snapshot: the log and the derived streams that its state refers to. All of that was committed. */
public record SnapshotHead(LogTail tail, HistoryExtent extent) implements Encodable {
    public static final String SNAPSHOT_NAME = "ledger-state";
    public static final int VERSION = 7;

    /** An empty file that exists once the peer has asked for derived history that this node cannot read either. */
    public static final String GAP_MARKER_NAME = "ledger-history-gap";

    /** Returns the head of a node that has no snapshot. */
    public static SnapshotHead createEmpty(long lineage) {
        return new SnapshotHead(LogTail.EMPTY, new HistoryExtent(lineage, 0, 0));
    }

    public static SnapshotHead readFrom(ByteReader reader) {
        reader.expectVersion("ledger snapshot", VERSION);
        return new SnapshotHead(LogTail.CODEC.read(reader), HistoryExtent.readFrom(reader));
    }

    public long getPosition() {
        return tail.endPosition();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        LogTail.CODEC.write(writer.writeByte(VERSION), tail);
        writer.write(extent);
    }
}
