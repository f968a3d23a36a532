package org.signonce.protocol.api.guarantor;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/**
 * The coins {@code [start, end)} of a lock, as one operator has recorded them.
 *
 * @param spendId the only spend that can get this operator's vote for these coins, or null if none can
 */
public record RecordedRange(long start, long end, @Nullable Hash spendId) implements Encodable {
    public RecordedRange {
        Arguments.requirePositive("range end", end);
        Arguments.requireInRange("range start", start, 0, end - 1);
    }

    public static RecordedRange readFrom(ByteReader reader) {
        return new RecordedRange(reader.readVarint(), reader.readVarint(), reader.readOptional(Hash::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(start).writeVarint(end).writeOptional(spendId);
    }
}
