package org.signonce.guarantor.store;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/**
 * Identifies a lock by its partition key and the first 128 bits of its ID. Two locks with equal keys share their records,
 * which can only cause refusals: each needs its own proof, and the ledger reports neither as closed.
 */
public record LockKey(long partitionKey, long idHigh, long idLow) implements Encodable {
    public static LockKey of(long partitionKey, Hash lockId) {
        return new LockKey(partitionKey, lockId.word0(), lockId.word1());
    }

    static LockKey readFrom(ByteReader reader) {
        return new LockKey(reader.readVarint(), reader.readLong(), reader.readLong());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(partitionKey);
        writer.writeLong(idHigh);
        writer.writeLong(idLow);
    }
}
