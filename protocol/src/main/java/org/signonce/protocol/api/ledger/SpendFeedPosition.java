package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** The position in a partition's spend feed after the first {@code index} ranges of batch {@code height}. */
public record SpendFeedPosition(long height, long index) implements Encodable, Comparable<SpendFeedPosition> {
    public static final SpendFeedPosition START = new SpendFeedPosition(0, 0);

    public static SpendFeedPosition readFrom(ByteReader reader) {
        return new SpendFeedPosition(reader.readVarint(), reader.readVarint());
    }

    public boolean isBefore(SpendFeedPosition other) {
        return compareTo(other) < 0;
    }

    public SpendFeedPosition min(SpendFeedPosition other) {
        return isBefore(other) ? this : other;
    }

    public SpendFeedPosition max(SpendFeedPosition other) {
        return isBefore(other) ? other : this;
    }

    @Override
    public int compareTo(SpendFeedPosition other) {
        return height == other.height ? Long.compare(index, other.index) : Long.compare(height, other.height);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(height).writeVarint(index);
    }
}
