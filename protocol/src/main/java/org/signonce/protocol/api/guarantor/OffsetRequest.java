package org.signonce.protocol.api.guarantor;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/** Asks how far the locks {@code lockIds} of the owner with {@code partitionKey} are spent. */
public record OffsetRequest(long partitionKey, List<Hash> lockIds) implements Encodable {
    public static final int MAX_LOCKS = 1024;

    public OffsetRequest {
        lockIds = List.copyOf(lockIds);
        Arguments.requireInRange("partitionKey", partitionKey, 0, PartitionKey.LIMIT - 1);
        Arguments.requireInRange("lock count", lockIds.size(), 0, MAX_LOCKS);
    }

    public static OffsetRequest readFrom(ByteReader reader) {
        return new OffsetRequest(reader.readVarint(), reader.readList("lock count", MAX_LOCKS, Hash::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(partitionKey).writeList(lockIds);
    }
}
