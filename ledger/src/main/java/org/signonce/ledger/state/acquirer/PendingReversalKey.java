package org.signonce.ledger.state.acquirer;

import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * A registration of a reversal key that takes effect at the end of batch {@code height}.
 *
 * @param index the number of the account's earlier registrations in that batch
 */
public record PendingReversalKey(PublicKey account, PublicKey key, long height, int index) implements Encodable {
    public static PendingReversalKey readFrom(ByteReader reader) {
        return new PendingReversalKey(
                PublicKey.readFrom(reader),
                PublicKey.readFrom(reader),
                reader.readVarint(),
                SnapshotParts.readInt(reader));
    }

    boolean isAfter(PendingReversalKey other) {
        return height != other.height ? height > other.height : index > other.index;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(account).write(key).writeVarint(height).writeVarint(index);
    }
}
