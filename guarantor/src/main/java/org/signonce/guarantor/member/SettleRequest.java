package org.signonce.guarantor.member;

import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Passes what one member of {@code shardId} has learned from the ledger to another. */
public record SettleRequest(ShardId shardId, LogEntry.Settlements entry) implements Encodable {
    static SettleRequest readFrom(ByteReader reader) {
        return new SettleRequest(ShardId.readFrom(reader), LogEntry.Settlements.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(shardId).write(entry);
    }
}
