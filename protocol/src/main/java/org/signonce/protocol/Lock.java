package org.signonce.protocol;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/**
 * {@code amount} numbered coins under {@code terms}.
 *
 * @param fundingId identifies the operation that created the lock, so no two locks have the same ID
 */
public record Lock(LockTerms terms, long amount, Hash fundingId) implements Encodable {
    private static final int VERSION = 1;
    private static final Domain DOMAIN = new Domain("lock");

    public Lock {
        Arguments.requirePositive("lock amount", amount);
    }

    public static Lock readFrom(ByteReader reader) {
        reader.expectVersion("lock", VERSION);
        return new Lock(LockTerms.readFrom(reader), reader.readVarint(), Hash.readFrom(reader));
    }

    public Hash computeId(NetworkId networkId) {
        return networkId.hash(DOMAIN, this);
    }

    public PublicKey owner() {
        return terms.owner();
    }

    public int committeeId() {
        return terms.committeeId();
    }

    public long fallbackTimeMillis() {
        return terms.fallbackTimeMillis();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION).write(terms).writeVarint(amount).write(fundingId);
    }
}
