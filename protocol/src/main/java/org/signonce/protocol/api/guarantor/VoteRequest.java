package org.signonce.protocol.api.guarantor;

import java.util.Arrays;
import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.BatchHeader;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedHeader;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SignatureHint;

/**
 * A batch of payments of one shard. A payment may travel {@link #withoutProofs}: a primary that has verified the proof
 * of each of its locks votes for it, and any other answers {@code PROOF_REQUIRED}.
 *
 * <p>{@link #writeTo} writes the entries that every release reads. {@link VoteRequestEncoder} writes compact ones.
 *
 * @param routingVersion the version of the caller's routing table, or 0 if it has none
 */
public record VoteRequest(long routingVersion, List<Payment> payments) implements Encodable {
    public static final int MAX_PAYMENTS = 512;

    /** Stands for a proof that is not sent. Its header is not confirmed, so it never passes verification. */
    static final LockProof OMITTED_PROOF = new LockProof.BatchInclusion(
            MerkleTree.buildAbove(new NetworkId(Hash.ZERO), List.of(Hash.ZERO)).getPath(0),
            new SignedHeader(
                    new BatchHeader(0, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO),
                    SignedHeader.Status.SEALED,
                    new Signature(Hash.ZERO, Hash.ZERO)));

    public VoteRequest {
        payments = List.copyOf(payments);
        Arguments.requireInRange("payment count", payments.size(), 1, MAX_PAYMENTS);
    }

    /** Returns {@code payment} in the form that is sent without its lock proofs. */
    public static Payment withoutProofs(Payment payment) {
        ProvenLock[] locks = new ProvenLock[payment.locks().size()];
        Arrays.setAll(locks, index -> new ProvenLock(payment.locks().get(index).lock(), OMITTED_PROOF));
        return new Payment(payment.signedSpend(), List.of(locks));
    }

    @SuppressWarnings("ReferenceEquality") // Only withoutProofs and the decoder use that instance.
    public static boolean hasProofs(Payment payment) {
        return payment.locks().getFirst().proof() != OMITTED_PROOF;
    }

    public static VoteRequest readFrom(ByteReader reader) {
        return new VoteRequest(
                reader.readVarint(), reader.readList("payment count", MAX_PAYMENTS, VoteRequest::readPayment));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(routingVersion).writeList(payments, VoteRequest::writePayment);
    }

    private static Payment readPayment(ByteReader reader) {
        int tag = reader.peekByte();
        if (tag == CompactVoteEntry.TAG_WITH_PROOFS || tag == CompactVoteEntry.TAG_WITHOUT_PROOFS) {
            return CompactVoteEntry.readPayment(reader);
        }
        Payment payment = reader.readBoolean() ? Payment.readFrom(reader) : readWithoutProofs(reader);
        payment.signedSpend().setHint(reader.readOptional(SignatureHint::readFrom));
        return payment;
    }

    private static Payment readWithoutProofs(ByteReader reader) {
        SignedSpend signedSpend = SignedSpend.readFrom(reader);
        ProvenLock[] locks = new ProvenLock[signedSpend.spend().inputs().size()];
        Arrays.setAll(locks, _ -> new ProvenLock(Lock.readFrom(reader), OMITTED_PROOF));
        return new Payment(signedSpend, List.of(locks));
    }

    static void writePayment(ByteWriter writer, Payment payment) {
        if (hasProofs(payment)) {
            writer.writeBoolean(true).write(payment);
        } else {
            writer.writeBoolean(false).write(payment.signedSpend());
            payment.locks().forEach(provenLock -> writer.write(provenLock.lock()));
        }
        writer.writeOptional(payment.signedSpend().getHint());
    }
}
