package org.signonce.protocol;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/** The coins {@code [offset, offset + amount)} of one lock. */
public record Input(Hash lockId, long offset, long amount) implements Encodable {
    public Input {
        Arguments.requireNonNegative("input offset", offset);
        Arguments.requireInRange("input amount", amount, 1, Long.MAX_VALUE - offset);
    }

    public static Input readFrom(ByteReader reader) {
        return new Input(Hash.readFrom(reader), reader.readVarint(), reader.readVarint());
    }

    public long end() {
        return offset + amount;
    }

    public boolean overlaps(Input other) {
        return offset < other.end() && other.offset < end() && lockId.equals(other.lockId);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(lockId).writeVarint(offset).writeVarint(amount);
    }
}
