package org.signonce.protocol.api.ledger;

import org.signonce.protocol.Arguments;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** One lock that {@link Operation.FundLocks} creates. */
public record LockOrder(LockTerms terms, long amount) implements Encodable {
    public LockOrder {
        Arguments.requirePositive("lock amount", amount);
    }

    public static LockOrder readFrom(ByteReader reader) {
        return new LockOrder(LockTerms.readFrom(reader), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(terms).writeVarint(amount);
    }
}
