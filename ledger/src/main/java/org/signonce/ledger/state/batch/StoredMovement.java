package org.signonce.ledger.state.batch;

import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/** An account's movement as the history file holds it. */
public sealed interface StoredMovement extends Encodable {
    long getSignedAmount();

    static StoredMovement readFrom(ByteReader reader, PublicKey account) {
        int tag = reader.readByte();
        return tag == Inline.TAG
                ? new Inline(AccountMovement.readFrom(reader, account))
                : new Payment(
                        reader.readVarint(),
                        reader.readVarint(),
                        SnapshotParts.readInt(reader),
                        tag == Payment.CLAIMED_TAG);
    }

    /** Refers to the certificate in the log, because a copy of its spend would be five times as large. */
    record Payment(long amount, long logPosition, int bundleIndex, boolean isClaimed) implements StoredMovement {
        private static final int TAG = 1;
        private static final int CLAIMED_TAG = 2;

        @Override
        public long getSignedAmount() {
            return amount;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(isClaimed ? CLAIMED_TAG : TAG)
                    .writeVarint(amount)
                    .writeVarint(logPosition)
                    .writeVarint(bundleIndex);
        }
    }

    record Inline(AccountMovement movement) implements StoredMovement {
        private static final int TAG = 0;

        @Override
        public long getSignedAmount() {
            return movement.getSignedAmount();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            movement.writeTo(writer.writeByte(TAG));
        }
    }
}
