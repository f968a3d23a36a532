package org.signonce.protocol;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;

/** What a wallet hands to a receiver: a signed spend and, in the order of its inputs, each input's proven lock. */
public record Payment(SignedSpend signedSpend, List<ProvenLock> locks) implements Encodable {
    public static final Codec<Payment> CODEC = Codec.of(Payment::readFrom);

    /** The first byte of the encoding without what the locks and the spend repeat. The other one starts with the spend's version. */
    private static final int COMPACT_TAG = 2;

    public Payment {
        locks = List.copyOf(locks);
        int inputCount = signedSpend.spend().inputs().size();
        Arguments.requireInRange("lock count", locks.size(), inputCount, inputCount);
    }

    public static Payment readFrom(ByteReader reader) {
        if (reader.peekByte() == COMPACT_TAG) {
            return readCompact(reader);
        }
        return new Payment(
                SignedSpend.readFrom(reader), reader.readList("lock count", Spend.MAX_INPUTS, ProvenLock::readFrom));
    }

    private static Payment readCompact(ByteReader reader) {
        reader.skip(1);
        PublicKey owner = PublicKey.readFrom(reader);
        int committeeId = Committee.readId(reader);
        Input[] inputs = new Input[reader.readBoundedInt("input count", Spend.MAX_INPUTS)];
        ProvenLock[] locks = new ProvenLock[inputs.length];
        for (int index = 0; index < inputs.length; index++) {
            long offset = reader.readVarint();
            long amount = reader.readVarint();
            Lock lock = new Lock(
                    new LockTerms(owner, committeeId, reader.readVarint()), reader.readVarint(), Hash.readFrom(reader));
            inputs[index] = new Input(lock.computeId(reader.getNetworkId()), offset, amount);
            locks[index] = new ProvenLock(lock, LockProof.LedgerSignature.readFields(reader));
        }
        Spend spend = new Spend(
                reader.getNetworkId(),
                owner,
                committeeId,
                List.of(inputs),
                Payee.readFrom(reader),
                PaymentId.readFrom(reader));
        return new Payment(new SignedSpend(spend, Signature.readFrom(reader)), List.of(locks));
    }

    public Spend spend() {
        return signedSpend.spend();
    }

    public Hash id() {
        return signedSpend.id();
    }

    public long getEarliestFallbackTimeMillis() {
        long earliest = Long.MAX_VALUE;
        for (ProvenLock provenLock : locks) {
            earliest = Math.min(earliest, provenLock.lock().fallbackTimeMillis());
        }
        return earliest;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        if (isCompact()) {
            writeCompact(writer);
        } else {
            writer.write(signedSpend).writeList(locks);
        }
    }

    /** A lock that does not match its input needs the full encoding, since the compact one would decode to another spend. */
    private boolean isCompact() {
        Spend spend = spend();
        for (int index = 0; index < locks.size(); index++) {
            Lock lock = locks.get(index).lock();
            if (!(locks.get(index).proof() instanceof LockProof.LedgerSignature)
                    || !lock.owner().equals(spend.owner())
                    || lock.committeeId() != spend.committeeId()
                    || !lock.computeId(spend.getNetworkId())
                            .equals(spend.inputs().get(index).lockId())) {
                return false;
            }
        }
        return true;
    }

    private void writeCompact(ByteWriter writer) {
        Spend spend = spend();
        writer.writeByte(COMPACT_TAG)
                .write(spend.owner())
                .writeVarint(spend.committeeId())
                .writeVarint(locks.size());
        for (int index = 0; index < locks.size(); index++) {
            Input input = spend.inputs().get(index);
            Lock lock = locks.get(index).lock();
            writer.writeVarint(input.offset()).writeVarint(input.amount());
            writer.writeVarint(lock.fallbackTimeMillis())
                    .writeVarint(lock.amount())
                    .write(lock.fundingId());
            ((LockProof.LedgerSignature) locks.get(index).proof()).writeFields(writer);
        }
        writer.write(spend.payee()).write(spend.paymentId()).write(signedSpend.signature());
    }
}
