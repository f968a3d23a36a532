package org.signonce.protocol.api.guarantor;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Input;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Asks what an operator has recorded within {@code ranges}, which are in locks of the owner with {@code partitionKey}. */
public record RecordQuery(long partitionKey, List<Input> ranges) implements Encodable {
    public static final int MAX_RANGES = 32;

    public RecordQuery {
        ranges = List.copyOf(ranges);
        Arguments.requireInRange("partitionKey", partitionKey, 0, PartitionKey.LIMIT - 1);
        Arguments.requireInRange("range count", ranges.size(), 1, MAX_RANGES);
    }

    public static RecordQuery readFrom(ByteReader reader) {
        return new RecordQuery(reader.readVarint(), reader.readList("range count", MAX_RANGES, Input::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(partitionKey).writeList(ranges);
    }
}
