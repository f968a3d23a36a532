package org.signonce.protocol;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** The non-empty range {@code [start, end)} of partition keys. */
public record KeyRange(long start, long end) implements Encodable {
    public static final KeyRange ALL = new KeyRange(0, PartitionKey.LIMIT);

    public KeyRange {
        Arguments.requireInRange("key range start", start, 0, PartitionKey.LIMIT - 1);
        Arguments.requireInRange("key range end", end, start + 1, PartitionKey.LIMIT);
    }

    public static KeyRange readFrom(ByteReader reader) {
        return new KeyRange(reader.readVarint(), reader.readVarint());
    }

    public boolean contains(long partitionKey) {
        return start <= partitionKey && partitionKey < end;
    }

    public boolean contains(KeyRange other) {
        return start <= other.start && other.end <= end;
    }

    public boolean overlaps(KeyRange other) {
        return start < other.end && other.start < end;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(start).writeVarint(end);
    }

    @Override
    public String toString() {
        return "[%x, %x)".formatted(start, end);
    }
}
