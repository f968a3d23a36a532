package org.signonce.protocol;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/** Who owns a lock, which committee guards it, and the ledger time from which the owner alone may reclaim it. */
public record LockTerms(PublicKey owner, int committeeId, long fallbackTimeMillis) implements Encodable {
    public LockTerms {
        Arguments.requireInRange("committeeId", committeeId, 0, Committee.MAX_ID);
        Arguments.requireNonNegative("fallbackTimeMillis", fallbackTimeMillis);
    }

    public static LockTerms readFrom(ByteReader reader) {
        return new LockTerms(PublicKey.readFrom(reader), Committee.readId(reader), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(owner).writeVarint(committeeId).writeVarint(fallbackTimeMillis);
    }
}
