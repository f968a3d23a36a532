package org.signonce.protocol.api.ledger;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** An order to the ledger. {@link SignedOperation} adds the signer, on whose behalf it runs. */
public sealed interface Operation extends Encodable {
    static Operation readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case Issue.TAG -> new Issue(PublicKey.readFrom(reader), reader.readVarint());
            case Transfer.TAG -> new Transfer(PublicKey.readFrom(reader), reader.readVarint());
            case FundLocks.TAG -> FundLocks.readFields(reader);
            case FundRequest.TAG -> new FundRequest(PaymentId.readFrom(reader), FundLocks.readFields(reader));
            case Reclaim.TAG -> new Reclaim(Committee.readId(reader), Hash.readFrom(reader));
            case Reverse.TAG -> new Reverse(Spend.readFrom(reader));
            case ReverseSigned.TAG -> new ReverseSigned(SignedSpend.readFrom(reader));
            case Refund.TAG -> new Refund(Spend.readFrom(reader), reader.readVarint());
            case CollectReturns.TAG -> new CollectReturns(Committee.readId(reader), Hash.readFrom(reader));
            case MoveReturns.TAG ->
                new MoveReturns(Committee.readId(reader), Payee.readFrom(reader), reader.readVarint());
            case AddNote.TAG ->
                new AddNote(
                        PublicKey.readFrom(reader),
                        Hash.readFrom(reader),
                        reader.readString("note", AddNote.MAX_BYTES));
            case RegisterTransfer.TAG -> new RegisterTransfer(Spend.readFrom(reader), ProvenLock.readFrom(reader));
            case RegisterTransfer.SHARED_ID_TAG ->
                new RegisterTransfer(Spend.readFrom(reader), ProvenLock.readFrom(reader), PaymentId.readFrom(reader));
            case PostBond.TAG -> new PostBond(PublicKey.readFrom(reader), reader.readVarint());
            case ReleaseBond.TAG -> new ReleaseBond(PublicKey.readFrom(reader));
            case RegisterReversalKey.TAG -> new RegisterReversalKey(PublicKey.readFrom(reader));
            case RegisterOperator.TAG -> new RegisterOperator(OperatorRecord.readFrom(reader));
            case RegisterCommittee.TAG -> new RegisterCommittee(Committee.readFrom(reader));
            case RetireCommittee.TAG -> new RetireCommittee(Committee.readId(reader));
            case SetMinQuorumOverlap.TAG ->
                new SetMinQuorumOverlap(reader.readBoundedInt("quorum overlap", Integer.MAX_VALUE));
            case SetMinBond.TAG -> new SetMinBond(reader.readVarint());
            case RevokeReversalKey.TAG -> new RevokeReversalKey();
            case RegisterAcquirer.TAG -> new RegisterAcquirer(PublicKey.readFrom(reader), PublicKey.readFrom(reader));
            case RotateReversalKey.TAG -> new RotateReversalKey(PublicKey.readFrom(reader), PublicKey.readFrom(reader));
            case Mint.TAG -> new Mint(BankReference.readFrom(reader), PublicKey.readFrom(reader), reader.readVarint());
            case Redeem.TAG -> new Redeem(BankReference.readFrom(reader), reader.readVarint());
            case SetMinter.TAG -> new SetMinter(PublicKey.readFrom(reader), reader.readVarint());
            case SetLockLimit.TAG -> new SetLockLimit(LockLimit.readFrom(reader));
            case RevokeMinter.TAG -> new RevokeMinter(PublicKey.readFrom(reader));
            case RegisterOperatorIdentity.TAG ->
                new RegisterOperatorIdentity(PublicKey.readFrom(reader), PublicKey.readFrom(reader));
            case RevokeVotingKey.TAG -> new RevokeVotingKey(PublicKey.readFrom(reader));
            case SetRecoveryKey.TAG ->
                new SetRecoveryKey(
                        PublicKey.readFrom(reader),
                        PublicKey.readFrom(reader),
                        reader.readOptional(ProvenLock::readFrom));
            case RecoverOwner.TAG -> new RecoverOwner(PublicKey.readFrom(reader), PublicKey.readFrom(reader));
            case SetComplianceKey.TAG -> new SetComplianceKey(PublicKey.readFrom(reader));
            case SetFrozen.TAG -> new SetFrozen(PublicKey.readFrom(reader), reader.readBoolean());
            default -> throw new DecodeException("unknown operation tag " + tag);
        };
    }

    /** Creates money in {@code account}, where it is usable at once. The issuer signs. */
    record Issue(PublicKey account, long amount) implements Operation {
        private static final int TAG = 1;

        public Issue {
            Arguments.requirePositive("amount", amount);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(account).writeVarint(amount);
        }
    }

    /** An operation about money that enters or leaves by bank reference. It needs rules version 5. */
    sealed interface BankOperation extends Operation {}

    /** Creates money that reaches {@code account} at the end of the batch, once for each {@code reference}. A minting key signs. */
    record Mint(BankReference reference, PublicKey account, long amount) implements BankOperation {
        private static final int TAG = 20;

        public Mint {
            Arguments.requirePositive("amount", amount);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(reference).write(account).writeVarint(amount);
        }
    }

    /** Destroys available balance of the signer's account, once for each {@code reference} of that account. */
    record Redeem(BankReference reference, long amount) implements BankOperation {
        private static final int TAG = 21;

        public Redeem {
            Arguments.requirePositive("amount", amount);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(reference).writeVarint(amount);
        }
    }

    /** A change of a minting key, which applies to the next mint. The issuer signs. */
    sealed interface MinterChange extends BankOperation {
        PublicKey key();
    }

    /** Registers a minting key, or changes the {@code cap} on the sum of all its mints. */
    record SetMinter(PublicKey key, long cap) implements MinterChange {
        private static final int TAG = 22;

        public SetMinter {
            Arguments.requireNonNegative("cap", cap);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(key).writeVarint(cap);
        }
    }

    /** Permanently ends the authority of a minting key. Its references stay used. */
    record RevokeMinter(PublicKey key) implements MinterChange {
        private static final int TAG = 23;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(key);
        }
    }

    /** Debits the signer's account and credits {@code payee} at the end of the batch. */
    record Transfer(PublicKey payee, long amount) implements Operation {
        private static final int TAG = 2;

        public Transfer {
            Arguments.requirePositive("amount", amount);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(payee).writeVarint(amount);
        }
    }

    /**
     * Debits the signer's account and creates all of the locks, or none, in the batch of the decision. {@link
     * SignedOperation#getFundedLocks} returns them.
     */
    record FundLocks(List<LockOrder> orders) implements Operation {
        public static final int MAX_LOCKS = 1024;
        private static final int TAG = 3;

        public FundLocks {
            orders = List.copyOf(orders);
            Arguments.requireInRange("lock count", orders.size(), 1, MAX_LOCKS);
            Arguments.requirePositive("total amount", sumAmounts(orders));
        }

        private static FundLocks readFields(ByteReader reader) {
            return new FundLocks(reader.readList("lock count", MAX_LOCKS, LockOrder::readFrom));
        }

        private static long sumAmounts(List<LockOrder> orders) {
            return orders.stream().mapToLong(LockOrder::amount).reduce(0, Math::addExact);
        }

        public long getTotalAmount() {
            return sumAmounts(orders);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeList(orders);
        }
    }

    /**
     * Runs {@code funding}, under the ID that it has with the same signer and nonce, unless another funding was decided for the signer's
     * {@code sharedId}. With the same amount it then gets that refusal or {@code ALREADY_REGISTERED}, and otherwise {@code REFERENCE_REUSED}.
     *
     * @param sharedId the ID that every SDK can derive from the request
     */
    record FundRequest(PaymentId sharedId, FundLocks funding) implements Operation {
        private static final int TAG = 41;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(sharedId).writeList(funding.orders());
        }
    }

    /**
     * Credits the signer's account with what is unspent in its lock, in the first batch at or past the fallback time.
     * It may be sent at any time before that, and the lock stays spendable until it runs.
     */
    record Reclaim(int committeeId, Hash lockId) implements Operation {
        private static final int TAG = 4;

        public Reclaim {
            Arguments.requireInRange("committeeId", committeeId, 0, Committee.MAX_ID);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeVarint(committeeId).write(lockId);
        }
    }

    /** Cancels a spend to an account, once per spend. The payee or its reversal key signs. */
    sealed interface Reversal extends Operation {
        Spend spend();
    }

    /** A reversal without the owner's signature. The coins of a spend that it voids wait for their wallet or a certificate. */
    record Reverse(Spend spend) implements Reversal {
        private static final int TAG = 5;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(spend);
        }
    }

    /**
     * A reversal with the owner's signature, which the ledger verifies. If the acquirer's key signs it and it voids the spend, the
     * ledger lists the spend for that acquirer's gateways until its coins are consumed.
     */
    record ReverseSigned(SignedSpend signedSpend) implements Reversal {
        private static final int TAG = 31;

        @Override
        public Spend spend() {
            return signedSpend.spend();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(signedSpend);
        }
    }

    /** Pays part or all of a settled spend back to its owner's account. The payee or its reversal key signs. */
    record Refund(Spend spend, long amount) implements Operation {
        private static final int TAG = 6;

        public Refund {
            Arguments.requirePositive("amount", amount);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(spend).writeVarint(amount);
        }
    }

    /**
     * Opens the signer's return balance for a committee, for ever. It receives the voided, reversed, refunded and released
     * coins of that committee's locks, which would otherwise go to the account.
     *
     * @param lockId any live or closed lock of the signer in the committee
     */
    record CollectReturns(int committeeId, Hash lockId) implements Operation {
        private static final int TAG = 18;

        public CollectReturns {
            Arguments.requireInRange("committeeId", committeeId, 0, Committee.MAX_ID);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeVarint(committeeId).write(lockId);
        }
    }

    /**
     * Debits the signer's return balance for {@code committeeId}. The {@code payee} is the signer's account, or its new lock
     * in any open committee, which has a proof at once. {@link SignedOperation#getFundedLocks} returns that lock.
     */
    record MoveReturns(int committeeId, Payee payee, long amount) implements Operation {
        private static final int TAG = 19;

        public MoveReturns {
            Arguments.requireInRange("committeeId", committeeId, 0, Committee.MAX_ID);
            Arguments.requirePositive("amount", amount);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeVarint(committeeId).write(payee).writeVarint(amount);
        }
    }

    /**
     * Stores a merchant's own {@code text} about {@code subject}, such as the order reference of a tap. The first text stays.
     * A note moves no money and is in no batch. The account's reversal key signs.
     */
    record AddNote(PublicKey account, Hash subject, String text) implements Operation {
        public static final int MAX_BYTES = 1024;
        private static final int TAG = 30;

        public AddNote {
            Arguments.requireInRange("note length", text.getBytes(StandardCharsets.UTF_8).length, 1, MAX_BYTES);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(account).write(subject).writeString(text);
        }
    }

    /**
     * Makes {@code spend} the only transfer of its owner with its payment ID, so that two stores of one key do not both pay a request.
     * The first spend stays. Only wallets obey it: it moves no money and is in no batch. The owner signs.
     *
     * @param lock any lock of the owner, which shows that the key has held money
     * @param sharedId a second payment ID of the same request, under which the first spend is registered too. It needs rules version 6
     */
    record RegisterTransfer(
            Spend spend, ProvenLock lock, @Nullable PaymentId sharedId) implements Operation {
        /** The first rules version under which the ledger runs this operation. */
        public static final int RULES_VERSION = 5;

        private static final int TAG = 39;
        private static final int SHARED_ID_TAG = 40;

        public RegisterTransfer(Spend spend, ProvenLock lock) {
            this(spend, lock, null);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            if (sharedId == null) {
                writer.writeByte(TAG).write(spend).write(lock);
            } else {
                writer.writeByte(SHARED_ID_TAG).write(spend).write(lock).write(sharedId);
            }
        }
    }

    /** An operation on the authority over an owner's money. Partition 0 decides it, under rules version 5. */
    sealed interface OwnerOrder extends Operation {}

    /**
     * Names the key that may {@linkplain RecoverOwner recover} {@code owner}. The owner signs the first one, and the current recovery
     * key each later one.
     *
     * @param signerLock any lock of the signer, which exempts the operation from the limit on keys without money
     */
    record SetRecoveryKey(
            PublicKey owner,
            PublicKey recoveryKey,
            @Nullable ProvenLock signerLock) implements OwnerOrder {
        private static final int TAG = 48;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(owner).write(recoveryKey).writeOptional(signerLock);
        }
    }

    /** Permanently moves the present and future money of {@code owner} to the account {@code newOwner}. Its recovery key signs. */
    record RecoverOwner(PublicKey owner, PublicKey newOwner) implements OwnerOrder {
        private static final int TAG = 49;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(owner).write(newOwner);
        }
    }

    /** Names or replaces the key that may freeze owners. Freezes cover the locks of batches after the first one. The issuer signs. */
    record SetComplianceKey(PublicKey complianceKey) implements OwnerOrder {
        private static final int TAG = 50;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(complianceKey);
        }
    }

    /** Freezes or unfreezes {@code owner}. The compliance key signs. */
    record SetFrozen(PublicKey owner, boolean isFrozen) implements OwnerOrder {
        private static final int TAG = 51;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(owner).writeBoolean(isFrozen);
        }
    }

    /** Debits the signer's account and adds the amount to the bond of {@code operator}. */
    record PostBond(PublicKey operator, long amount) implements Operation {
        private static final int TAG = 7;

        public PostBond {
            Arguments.requirePositive("amount", amount);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(operator).writeVarint(amount);
        }
    }

    /** Returns an operator's bond to its payers, once all its committees are retired. The issuer signs. */
    record ReleaseBond(PublicKey operator) implements Operation {
        private static final int TAG = 8;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(operator);
        }
    }

    /**
     * Binds the signer's account for ever to the acquirer whose current key is {@code reversalKey}. That acquirer may
     * reverse and refund payments to the account from the next batch on.
     */
    record RegisterReversalKey(PublicKey reversalKey) implements Operation {
        private static final int TAG = 9;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(reversalKey);
        }
    }

    /** Admits an operator. The issuer signs. */
    record RegisterOperator(OperatorRecord operator) implements Operation {
        private static final int TAG = 10;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(operator);
        }
    }

    /** An operation about an operator's identity key. Partition 0 runs it, from rules version 5. */
    sealed interface OperatorKeyChange extends Operation {
        int RULES_VERSION = 5;

        /** Returns the operator's voting key. */
        PublicKey operator();
    }

    /** Names, once, the offline key that may revoke the voting key {@code operator}. The issuer signs. */
    record RegisterOperatorIdentity(PublicKey operator, PublicKey identityKey) implements OperatorKeyChange {
        private static final int TAG = 36;

        public RegisterOperatorIdentity {
            Objects.requireNonNull(operator, "operator");
            Objects.requireNonNull(identityKey, "identityKey");
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(operator).write(identityKey);
        }
    }

    /**
     * Permanently stops gateways from counting the votes of {@code operator} for payments to other keys. The ledger still honors
     * them, and the bond stays liable. The operator's identity key signs.
     */
    record RevokeVotingKey(PublicKey operator) implements OperatorKeyChange {
        private static final int TAG = 37;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(operator);
        }
    }

    /** Adds a committee of registered operators, which locks may name from the next batch on. The issuer signs. */
    record RegisterCommittee(Committee committee) implements Operation {
        private static final int TAG = 11;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(committee);
        }
    }

    /** Closes a committee to new locks from the next batch on; its locks stay spendable. The issuer signs. */
    record RetireCommittee(int committeeId) implements Operation {
        private static final int TAG = 12;

        public RetireCommittee {
            Arguments.requireInRange("committeeId", committeeId, 0, Committee.MAX_ID);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeVarint(committeeId);
        }
    }

    /** Raises the floor on 2k - n from the next batch on. The issuer signs. */
    record SetMinQuorumOverlap(int quorumOverlap) implements Operation {
        private static final int TAG = 13;

        public SetMinQuorumOverlap {
            Arguments.requirePositive("quorumOverlap", quorumOverlap);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeVarint(quorumOverlap);
        }
    }

    /** Sets the largest new lock from the next batch on. The issuer signs. It needs rules version 5. */
    record SetLockLimit(LockLimit limit) implements Operation {
        private static final int TAG = 24;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(limit);
        }
    }

    /** Sets the least bond of each member of a committee from the next batch on. The issuer signs. */
    record SetMinBond(long amount) implements Operation {
        private static final int TAG = 14;

        public SetMinBond {
            Arguments.requireNonNegative("amount", amount);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).writeVarint(amount);
        }
    }

    /**
     * Permanently ends the authority of the signer, an acquirer's current reversal key, from the next batch on. The
     * reserves of its merchants do not expire until one reversal window after the {@link RotateReversalKey rotation}.
     */
    record RevokeReversalKey() implements Operation {
        private static final int TAG = 15;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG);
        }
    }

    /** Names the offline key that may rotate {@code reversalKey} and its successors. The issuer signs. */
    record RegisterAcquirer(PublicKey identityKey, PublicKey reversalKey) implements Operation {
        private static final int TAG = 16;

        public RegisterAcquirer {
            if (identityKey.equals(Objects.requireNonNull(reversalKey))) {
                throw new IllegalArgumentException("identityKey must differ from reversalKey, got " + identityKey);
            }
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(identityKey).write(reversalKey);
        }
    }

    /**
     * Revokes {@code currentKey}, and gives its authority over all merchants and past payments to {@code newKey} from the
     * next batch on. The acquirer's identity key signs. With equal keys it changes nothing.
     */
    record RotateReversalKey(PublicKey currentKey, PublicKey newKey) implements Operation {
        private static final int TAG = 17;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(TAG).write(currentKey).write(newKey);
        }
    }
}
