package org.signonce.ledger.replica;

import java.time.Duration;
import org.signonce.ledger.history.HistoryMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The calls by which either node of a partition copies the other's snapshot. */
public final class SnapshotMethods {
    public static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    /** @param isComplete whether the node holds all files that its snapshot refers to */
    public record PeerStatus(SnapshotHead head, boolean isComplete, long logPosition) {}

    /** All requests of one transfer read the same snapshot, even if a newer one replaces it. The first has offset 0. */
    record ReadRequest(long transferId, long offset) {}

    /** Takes the partition index. Fails until the node has looked for missing files. */
    public static final Method<Long, PeerStatus> GET_STATUS = new Method<>(
            393,
            "ledger.get_snapshot_status",
            Access.SAME_ORGANIZATION,
            LedgerMethods.NUMBER_CODEC,
            new Codec<>(
                    (writer, status) -> writer.write(status.head())
                            .writeBoolean(status.isComplete())
                            .writeVarint(status.logPosition()),
                    reader ->
                            new PeerStatus(SnapshotHead.readFrom(reader), reader.readBoolean(), reader.readVarint())));

    /** Returns the next bytes of the snapshot file, and none at its end. */
    static final Method<ReadRequest, byte[]> READ = new Method<>(
            396,
            "ledger.read_snapshot",
            Access.SAME_ORGANIZATION,
            new Codec<>(
                    (writer, request) -> writer.writeLong(request.transferId()).writeVarint(request.offset()),
                    reader -> new ReadRequest(reader.readLong(), reader.readVarint())),
            HistoryMethods.BYTES_CODEC);

    private SnapshotMethods() {}
}
