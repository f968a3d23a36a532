package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/** One partition's share of a batch: its new locks, the hashes of its two sections of entries, and its totals. */
public record PartitionSummary(int lockCount, Hash lockRoot, Hash operationsHash, Hash creditsHash, Totals totals)
        implements Encodable {
    public static PartitionSummary readFrom(ByteReader reader) {
        return new PartitionSummary(
                reader.readBoundedInt("lock count", Integer.MAX_VALUE),
                Hash.readFrom(reader),
                Hash.readFrom(reader),
                Hash.readFrom(reader),
                Totals.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(lockCount)
                .write(lockRoot)
                .write(operationsHash)
                .write(creditsHash)
                .write(totals);
    }
}
