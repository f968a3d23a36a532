package org.signonce.protocol.api.ledger;

import org.signonce.protocol.SignedHeader;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The progress and backlog of one partition.
 *
 * @param sealedHeader the newest batch that this partition knows to be sealed
 * @param confirmedHeight the newest confirmed batch; the genesis batch 0 is always confirmed
 * @param backlogBytes submissions that have arrived and have no receipt yet
 * @param certificateCount the certificates that have taken effect since genesis
 */
public record PartitionStatus(
        SignedHeader sealedHeader,
        long confirmedHeight,
        long backlogBytes,
        long certificateCount,
        long liveLockCount,
        long queuedReclaimCount)
        implements Encodable {
    public static PartitionStatus readFrom(ByteReader reader) {
        return new PartitionStatus(
                SignedHeader.readFrom(reader),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint());
    }

    public long getSealedHeight() {
        return sealedHeader.header().height();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(sealedHeader).writeVarint(confirmedHeight).writeVarint(backlogBytes);
        writer.writeVarint(certificateCount).writeVarint(liveLockCount).writeVarint(queuedReclaimCount);
    }
}
