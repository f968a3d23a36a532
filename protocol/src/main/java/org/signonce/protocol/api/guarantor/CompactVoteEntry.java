package org.signonce.protocol.api.guarantor;

import java.util.List;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SignatureHint;

/**
 * An entry of a {@link VoteRequest} that omits the lock IDs and states the owner and the committee once. Its proofs come last,
 * so the entry without them is a prefix of the same bytes. It needs {@link GuarantorMethods#COMPACT_ENTRY_LEVEL}.
 */
final class CompactVoteEntry {
    static final int TAG_WITHOUT_PROOFS = 2;
    static final int TAG_WITH_PROOFS = 3;

    private CompactVoteEntry() {}

    /** Returns false if a lock does not match its input, because the entry would then decode to another spend. */
    static boolean canEncode(NetworkId networkId, Payment payment) {
        Spend spend = payment.spend();
        for (int index = 0; index < payment.locks().size(); index++) {
            Lock lock = payment.locks().get(index).lock();
            if (!lock.owner().equals(spend.owner())
                    || lock.committeeId() != spend.committeeId()
                    || !lock.computeId(networkId)
                            .equals(spend.inputs().get(index).lockId())) {
                return false;
            }
        }
        return true;
    }

    /** Writes the fields between the tag and the proofs. */
    static void writeBody(ByteWriter writer, Payment payment) {
        Spend spend = payment.spend();
        spend.owner().writeTo(writer);
        writer.writeVarint(spend.committeeId()).writeVarint(spend.inputs().size());
        for (int index = 0; index < spend.inputs().size(); index++) {
            Input input = spend.inputs().get(index);
            Lock lock = payment.locks().get(index).lock();
            writer.writeVarint(input.offset()).writeVarint(input.amount());
            writer.writeVarint(lock.fallbackTimeMillis()).writeVarint(lock.amount());
            lock.fundingId().writeTo(writer);
        }
        spend.payee().writeTo(writer);
        spend.paymentId().writeTo(writer);
        payment.signedSpend().signature().writeTo(writer);
        writer.writeOptional(payment.signedSpend().getHint());
    }

    static void writeProofs(ByteWriter writer, Payment payment) {
        for (ProvenLock lock : payment.locks()) {
            lock.proof().writeTo(writer);
        }
    }

    /** Reads an entry, including its tag. */
    static Payment readPayment(ByteReader reader) {
        boolean hasProofs = reader.readByte() == TAG_WITH_PROOFS;
        NetworkId networkId = reader.getNetworkId();
        PublicKey owner = PublicKey.readFrom(reader);
        int committeeId = Committee.readId(reader);
        Input[] inputs = new Input[reader.readBoundedInt("input count", Spend.MAX_INPUTS)];
        Lock[] locks = new Lock[inputs.length];
        for (int index = 0; index < inputs.length; index++) {
            long offset = reader.readVarint();
            long amount = reader.readVarint();
            locks[index] = new Lock(
                    new LockTerms(owner, committeeId, reader.readVarint()), reader.readVarint(), Hash.readFrom(reader));
            inputs[index] = new Input(locks[index].computeId(networkId), offset, amount);
        }
        Spend spend = new Spend(
                networkId, owner, committeeId, List.of(inputs), Payee.readFrom(reader), PaymentId.readFrom(reader));
        SignedSpend signedSpend = new SignedSpend(spend, Signature.readFrom(reader));
        signedSpend.setHint(reader.readOptional(SignatureHint::readFrom));
        ProvenLock[] provenLocks = new ProvenLock[locks.length];
        for (int index = 0; index < locks.length; index++) {
            provenLocks[index] =
                    new ProvenLock(locks[index], hasProofs ? LockProof.readFrom(reader) : VoteRequest.OMITTED_PROOF);
        }
        return new Payment(signedSpend, List.of(provenLocks));
    }
}
