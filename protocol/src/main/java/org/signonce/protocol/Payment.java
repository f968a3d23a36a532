package org.signonce.protocol;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/** What a wallet hands to a receiver: a signed spend and, in the order of its inputs, each input's proven lock. */
public record Payment(SignedSpend signedSpend, List<ProvenLock> locks) implements Encodable {
    public static final Codec<Payment> CODEC = Codec.of(Payment::readFrom);

    public Payment {
        locks = List.copyOf(locks);
        int inputCount = signedSpend.spend().inputs().size();
        Arguments.requireInRange("lock count", locks.size(), inputCount, inputCount);
    }

    public static Payment readFrom(ByteReader reader) {
        return new Payment(
                SignedSpend.readFrom(reader), reader.readList("lock count", Spend.MAX_INPUTS, ProvenLock::readFrom));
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
        writer.write(signedSpend).writeList(locks);
    }
}
