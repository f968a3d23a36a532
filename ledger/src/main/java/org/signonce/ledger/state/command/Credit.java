package org.signonce.ledger.state.command;

import java.util.List;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.Committee;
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
public sealed interface Credit extends Encodable {
    /** Returns the value that the message moves. */
    default long getValue() {
        return switch (this) {
            case ToAccount credit -> credit.amount();
            case NewLock credit -> credit.lock().amount();
            case CertifiedLock credit -> credit.lock().amount();
            case RefundDebit debit -> -debit.request().amount();
            case ToBond credit -> credit.amount();
            case ToReserve credit -> credit.amount();
            case BondPosting credit -> credit.amount();
            case RefundRequest _,
                    Claim _,
                    ClaimCancellation _,
                    Conviction _,
                    Registration _,
                    FundedRefund _,
                    RankedClaim _,
                    ClaimPromotion _,
                    ClaimExtension _,
                    ClaimPaymentNotice _,
                    DebtNotice _,
                    Policy _,
                    BondPayer _,
                    OwnerOrder _,
                    AcquirerChange _ -> 0;
        };
    }

    static Credit readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case ToAccount.TAG -> new ToAccount(PublicKey.readFrom(reader), reader.readVarint());
            case NewLock.TAG -> new NewLock(Lock.readFrom(reader));
            case CertifiedLock.TAG -> new CertifiedLock(Lock.readFrom(reader));
            case RefundDebit.TAG -> new RefundDebit(RefundRequest.readFields(reader), reader.readVarint());
            case ToBond.TAG -> new ToBond(PublicKey.readFrom(reader), reader.readVarint());
            case RefundRequest.TAG -> RefundRequest.readFields(reader);
            case Claim.TAG -> Claim.readFields(reader);
            case ClaimCancellation.TAG -> new ClaimCancellation(Hash.readFrom(reader));
            case Conviction.TAG -> new Conviction(Evidence.readFrom(reader));
            case Registration.TAG -> new Registration(PublicKey.readFrom(reader), Operation.readFrom(reader));
            case ToReserve.TAG -> new ToReserve(PublicKey.readFrom(reader), reader.readVarint(), reader.readVarint());
            case BondPosting.TAG ->
                new BondPosting(PublicKey.readFrom(reader), PublicKey.readFrom(reader), reader.readVarint());
            case FundedRefund.TAG -> new FundedRefund(RefundRequest.readFields(reader), reader.readVarint());
            case RankedClaim.TAG -> RankedClaim.readFields(reader);
            case ClaimExtension.TAG -> new ClaimExtension(RankedClaim.readFields(reader));
            case ClaimPromotion.TAG -> new ClaimPromotion(Hash.readFrom(reader));
            case ClaimPaymentNotice.TAG ->
                new ClaimPaymentNotice(Hash.readFrom(reader), PublicKey.readFrom(reader), reader.readVarint());
            case DebtNotice.TAG -> new DebtNotice(Hash.readFrom(reader), reader.readLong());
            case Policy.TAG ->
                new Policy(
                        SnapshotParts.readInt(reader),
                        reader.readVarint(),
                        SnapshotParts.readAll(reader, Committee::readId));
            case BondPayer.TAG ->
                new BondPayer(
                        PublicKey.readFrom(reader),
                        PublicKey.readFrom(reader),
                        reader.readVarint(),
                        reader.readVarint());
            case AcquirerChange.TAG ->
                new AcquirerChange(PublicKey.readFrom(reader), Operation.readFrom(reader), reader.readVarint());
            case OwnerOrder.TAG -> OwnerOrder.readFields(reader);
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

    /** A lock that needs no confirmation, and that an advance may already have created. */
    record CertifiedLock(Lock lock) implements Credit {
        private static final int TAG = 50;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(lock);
        }
    }

    /** Takes a refund that is already in its owner's return balance from the payer's reserve with {@code releaseHeight}. */
    record RefundDebit(RefundRequest request, long releaseHeight) implements Credit {
        private static final int TAG = 51;

        @Override
        public void writeTo(ByteWriter writer) {
            request.writeFields(writer.writeByte(TAG));
            writer.writeVarint(releaseHeight);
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

        private static RefundRequest readFields(ByteReader reader) {
            return new RefundRequest(
                    Hash.readFrom(reader), PublicKey.readFrom(reader), PublicKey.readFrom(reader), reader.readVarint());
        }

        private void writeFields(ByteWriter writer) {
            writer.write(spendId).write(payer).write(owner).writeVarint(amount);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writeFields(writer.writeByte(TAG));
        }
    }

    /** A certificate that its locks cannot pay, and the operators whose bonds answer for it. */
    record Claim(Hash spendId, PublicKey payee, long amount, List<PublicKey> operators) implements Credit {
        private static final int TAG = 36;

        private static Claim readFields(ByteReader reader) {
            return new Claim(
                    Hash.readFrom(reader),
                    PublicKey.readFrom(reader),
                    reader.readVarint(),
                    SnapshotParts.readAll(reader, PublicKey::readFrom));
        }

        private void writeFields(ByteWriter writer) {
            writer.write(spendId).write(payee).writeVarint(amount).writeList(operators);
        }

        /** A claim under rules version 1 has no rank, and no later claim may displace it. */
        public RankedClaim toRanked() {
            return new RankedClaim(this, /* isPriority= */ true, 0);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writeFields(writer.writeByte(TAG));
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

    /** A credit that the account cannot move until the end of batch {@code releaseHeight}. */
    record ToReserve(PublicKey account, long amount, long releaseHeight) implements Credit {
        private static final int TAG = 40;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(account).writeVarint(amount).writeVarint(releaseHeight);
        }
    }

    /** A credit to a bond, which returns to {@code payer}. */
    record BondPosting(PublicKey operator, PublicKey payer, long amount) implements Credit {
        private static final int TAG = 41;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(operator).write(payer).writeVarint(amount);
        }
    }

    /** A refund that the payer's reserve with this {@code releaseHeight} is certain to cover. */
    record FundedRefund(RefundRequest request, long releaseHeight) implements Credit {
        private static final int TAG = 42;

        @Override
        public void writeTo(ByteWriter writer) {
            request.writeFields(writer.writeByte(TAG));
            writer.writeVarint(releaseHeight);
        }
    }

    /** A claim with its rank. What bonds pay of it is reserved until the end of batch {@code releaseHeight}. */
    record RankedClaim(Claim claim, boolean isPriority, long releaseHeight) implements Credit {
        private static final int TAG = 43;

        private static RankedClaim readFields(ByteReader reader) {
            return new RankedClaim(Claim.readFields(reader), reader.readBoolean(), reader.readVarint());
        }

        private void writeFields(ByteWriter writer) {
            claim.writeFields(writer);
            writer.writeBoolean(isPriority).writeVarint(releaseHeight);
        }

        public RankedClaim withRest(long unpaidAmount, List<PublicKey> operators) {
            return new RankedClaim(
                    new Claim(claim.spendId(), claim.payee(), unpaidAmount, operators), isPriority, releaseHeight);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writeFields(writer.writeByte(TAG));
        }
    }

    /**
     * Makes further operators liable for a claim.
     *
     * @param ranked names only those operators. Its amount may not yet reflect what bonds paid in this batch and the previous one.
     */
    record ClaimExtension(RankedClaim ranked) implements Credit {
        private static final int TAG = 52;

        @Override
        public void writeTo(ByteWriter writer) {
            ranked.writeFields(writer.writeByte(TAG));
        }
    }

    /** Gives priority to a claim that an acquirer has submitted after somebody else. */
    record ClaimPromotion(Hash spendId) implements Credit {
        private static final int TAG = 44;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(spendId);
        }
    }

    /** Tells the spend's partition what a bond has paid of its claim. */
    record ClaimPaymentNotice(Hash spendId, PublicKey payee, long amount) implements Credit {
        public static final int TAG = 45;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(spendId).write(payee).writeVarint(amount);
        }
    }

    /** Tells the spend's partition of a payment of its refund debt ({@code change < 0}), or of a debt of version 1. */
    record DebtNotice(Hash spendId, long change) implements Credit {
        public static final int TAG = 46;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(spendId).writeLong(change);
        }
    }

    /** The requirements for committees, and those in which a member's bond is below {@code minBond}. */
    record Policy(int minQuorumOverlap, long minBond, List<Integer> underbondedCommitteeIds) implements Credit {
        private static final int TAG = 47;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG)
                    .writeVarint(minQuorumOverlap)
                    .writeVarint(minBond)
                    .writeList(underbondedCommitteeIds, (output, id) -> output.writeVarint(id));
        }
    }

    /** Names the payer of a bond that was posted in batch {@code height}, under rules version 1. */
    record BondPayer(PublicKey operator, PublicKey payer, long amount, long height) implements Credit {
        private static final int TAG = 48;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG)
                    .write(operator)
                    .write(payer)
                    .writeVarint(amount)
                    .writeVarint(height);
        }
    }

    /**
     * A binding, revocation, registration or rotation that partition 0 has accepted under rules version 3.
     *
     * @param extensionEndHeight for a rotation, the last batch of the reserves that it extends; otherwise 0
     */
    record AcquirerChange(PublicKey signer, Operation operation, long extensionEndHeight) implements Credit {
        private static final int TAG = 49;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(signer).write(operation).writeVarint(extensionEndHeight);
        }
    }

    /** A recovery, a freeze, an unfreeze or a compliance key that partition 0 has accepted. */
    record OwnerOrder(Hash operationId, PublicKey signer, Operation.OwnerOrder order) implements Credit {
        private static final int TAG = 61;

        private static OwnerOrder readFields(ByteReader reader) {
            Hash operationId = Hash.readFrom(reader);
            PublicKey signer = PublicKey.readFrom(reader);
            if (Operation.readFrom(reader) instanceof Operation.OwnerOrder order) {
                return new OwnerOrder(operationId, signer, order);
            }
            throw new DecodeException("the operation with id=%s is no owner order".formatted(operationId));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(operationId).write(signer).write(order);
        }
    }
}
