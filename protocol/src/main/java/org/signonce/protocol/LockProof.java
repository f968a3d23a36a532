package org.signonce.protocol;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.MerklePath;

/** The Merkle path from a lock's ID to the lock root of a confirmed batch. Its tag leaves room for other kinds. */
public record LockProof(MerklePath path, SignedHeader header) implements Encodable {
    private static final int BATCH_INCLUSION_TAG = 1;

    public static LockProof readFrom(ByteReader reader) {
        int tag = reader.readByte();
        if (tag != BATCH_INCLUSION_TAG) {
            throw new DecodeException("lock proof tag must be 1, got " + tag);
        }
        return new LockProof(MerklePath.readFrom(reader), SignedHeader.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(BATCH_INCLUSION_TAG).write(path).write(header);
    }
}
