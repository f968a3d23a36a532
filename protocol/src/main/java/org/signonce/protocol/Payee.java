package org.signonce.protocol;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/** Where the value of a spend goes. */
public sealed interface Payee extends Encodable {
    int ACCOUNT_TAG = 1;
    int NEW_LOCK_TAG = 2;

    /** Returns the account's key, or the new lock's owner. */
    PublicKey key();

    static Payee readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case ACCOUNT_TAG -> new Account(PublicKey.readFrom(reader));
            case NEW_LOCK_TAG -> new NewLock(LockTerms.readFrom(reader));
            default -> throw new DecodeException("payee tag must be 1 or 2, got " + tag);
        };
    }

    record Account(PublicKey key) implements Payee {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(ACCOUNT_TAG).write(key);
        }
    }

    /** A new lock whose amount is the spend's amount and whose funding ID is the spend's ID. */
    record NewLock(LockTerms terms) implements Payee {
        @Override
        public PublicKey key() {
            return terms.owner();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(NEW_LOCK_TAG).write(terms);
        }
    }
}
