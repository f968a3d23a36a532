package org.signonce.protocol;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.MerklePath;

/** Shows that the ledger has created a lock. */
public sealed interface LockProof extends Encodable {
    /** Returns the height of the batch that created the lock. */
    long getCreationHeight();

    /**
     * Returns the lock's {@link LockNumber}. The proof must authenticate it, and the ledger must list it when the lock is
     * closed; otherwise a guarantor would sign the closed lock again.
     */
    long getLockNumber();

    static LockProof readFrom(ByteReader reader) {
        int tag = reader.readByte();
        if (tag != BatchInclusion.TAG) {
            throw new DecodeException("lock proof tag must be 1, got " + tag);
        }
        return new BatchInclusion(MerklePath.readFrom(reader), SignedHeader.readFrom(reader));
    }

    /** The Merkle path from a lock's ID to the lock root of a confirmed batch. */
    record BatchInclusion(MerklePath path, SignedHeader header) implements LockProof {
        private static final int TAG = 1;

        @Override
        public long getCreationHeight() {
            return header.header().height();
        }

        @Override
        public long getLockNumber() {
            return LockNumber.of(getCreationHeight(), path.getPosition());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(path).write(header);
        }
    }
}
