package org.signonce.protocol;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerklePath;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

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
        return switch (tag) {
            case BatchInclusion.TAG -> new BatchInclusion(MerklePath.readFrom(reader), SignedHeader.readFrom(reader));
            case LedgerSignature.TAG -> LedgerSignature.readFields(reader);
            default -> throw new DecodeException("lock proof tag must be 1 or 2, got " + tag);
        };
    }

    /** The ledger's signature of a lock's ID and number. It exists for a confirmed lock, and at once for a certified one. */
    record LedgerSignature(long lockNumber, Signature signature) implements LockProof {
        private static final int TAG = 2;
        private static final Domain DOMAIN = new Domain("lock/proof");

        public static LedgerSignature sign(NetworkId networkId, Hash lockId, long lockNumber, SigningKey ledgerKey) {
            return new LedgerSignature(lockNumber, ledgerKey.sign(computeDigest(networkId, lockId, lockNumber)));
        }

        static Hash computeDigest(NetworkId networkId, Hash lockId, long lockNumber) {
            Encodable body = writer -> writer.write(lockId).writeVarint(lockNumber);
            return networkId.hash(DOMAIN, body);
        }

        static LedgerSignature readFields(ByteReader reader) {
            return new LedgerSignature(reader.readVarint(), Signature.readFrom(reader));
        }

        void writeFields(ByteWriter writer) {
            writer.writeVarint(lockNumber).write(signature);
        }

        @Override
        public long getCreationHeight() {
            return LockNumber.getCreationHeight(lockNumber);
        }

        @Override
        public long getLockNumber() {
            return lockNumber;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writeFields(writer.writeByte(TAG));
        }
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
