package org.signonce.protocol;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** A lock and the proof that the ledger holds it. */
public record ProvenLock(Lock lock, LockProof proof) implements Encodable {
    public static ProvenLock readFrom(ByteReader reader) {
        return new ProvenLock(Lock.readFrom(reader), LockProof.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(lock).write(proof);
    }
}
