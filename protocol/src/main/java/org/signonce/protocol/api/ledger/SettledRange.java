package org.signonce.protocol.api.ledger;

import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/** The coins {@code [start, end)} of {@code lock}, which the spend {@code spendId} has consumed on the ledger. */
public record SettledRange(Hash spendId, LockReference lock, long fallbackTimeMillis, long start, long end)
        implements Encodable {
    public SettledRange {
        Arguments.requirePositive("range end", end);
        Arguments.requireInRange("range start", start, 0, end - 1);
    }

    public static SettledRange readFrom(ByteReader reader) {
        return new SettledRange(
                Hash.readFrom(reader),
                LockReference.readFrom(reader),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        // Direct calls, because those inside ByteWriter's generic methods are megamorphic.
        spendId.writeTo(writer);
        lock.writeTo(writer);
        writer.writeVarint(fallbackTimeMillis).writeVarint(start).writeVarint(end);
    }
}
