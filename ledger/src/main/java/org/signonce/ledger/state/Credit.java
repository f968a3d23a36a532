package org.signonce.ledger.state;

import java.util.List;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Lock;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** A message from one partition to another. It cannot be refused, and it arrives in the batch that sent it. */
sealed interface Credit extends Encodable {
    /** Returns the value that the message moves. */
    default long getValue() {
        return switch (this) {
            case ToAccount credit -> credit.amount();
            case NewLock credit -> credit.lock().amount();
            case ToBond credit -> credit.amount();
            case RefundRequest _, Claim _, ClaimCancellation _, Conviction _, Registration _ -> 0;
        };
    }

    static Credit readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case ToAccount.TAG -> new ToAccount(PublicKey.readFrom(reader), reader.readVarint());
            case NewLock.TAG -> new NewLock(Lock.readFrom(reader));
            case ToBond.TAG -> new ToBond(PublicKey.readFrom(reader), reader.readVarint());
            case RefundRequest.TAG ->
                new RefundRequest(
                        Hash.readFrom(reader),
                        PublicKey.readFrom(reader),
                        PublicKey.readFrom(reader),
                        reader.readVarint());
            case Claim.TAG ->
                new Claim(
                        Hash.readFrom(reader),
                        PublicKey.readFrom(reader),
                        reader.readVarint(),
                        SnapshotParts.readAll(reader, PublicKey::readFrom));
            case ClaimCancellation.TAG -> new ClaimCancellation(Hash.readFrom(reader));
            case Conviction.TAG -> new Conviction(Evidence.readFrom(reader));
            case Registration.TAG -> new Registration(PublicKey.readFrom(reader), Operation.readFrom(reader));
            default -> throw new DecodeException("unknown credit tag " + tag);
        };
    }

    record ToAccount(PublicKey account, long amount) implements Credit {
        private static final int TAG = 32;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(account).writeVarint(amount);
        }
    }

    record NewLock(Lock lock) implements Credit {
        private static final int TAG = 33;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(lock);
        }
    }

    record ToBond(PublicKey operator, long amount) implements Credit {
        private static final int TAG = 34;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(operator).writeVarint(amount);
        }
    }

    /** Orders {@code payer} to pay {@code owner} from its balance or from later credits. */
    record RefundRequest(Hash spendId, PublicKey payer, PublicKey owner, long amount) implements Credit {
        private static final int TAG = 35;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(spendId).write(payer).write(owner).writeVarint(amount);
        }
    }

    /** A certificate that its locks cannot pay, and the operators whose bonds answer for it. */
    record Claim(Hash spendId, PublicKey payee, long amount, List<PublicKey> operators) implements Credit {
        private static final int TAG = 36;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG)
                    .write(spendId)
                    .write(payee)
                    .writeVarint(amount)
                    .writeList(operators);
        }
    }

    record ClaimCancellation(Hash spendId) implements Credit {
        private static final int TAG = 37;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(spendId);
        }
    }

    record Conviction(Evidence evidence) implements Credit {
        private static final int TAG = 38;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(evidence);
        }
    }

    /** A registry operation that the coordinator's partition has accepted. */
    record Registration(PublicKey signer, Operation operation) implements Credit {
        private static final int TAG = 39;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(signer).write(operation);
        }
    }
}
