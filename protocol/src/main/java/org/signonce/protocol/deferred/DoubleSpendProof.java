package org.signonce.protocol.deferred;

import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/** Two spends of one coin with their owner's signatures. Verifying it needs only the network's ID. */
public record DoubleSpendProof(SignedSpend deferred, SignedSpend other) implements Encodable {
    public static final Codec<DoubleSpendProof> CODEC = Codec.of(DoubleSpendProof::readFrom);
    private static final int VERSION = 1;

    public static DoubleSpendProof readFrom(ByteReader reader) {
        reader.expectVersion("double-spend proof", VERSION);
        return new DoubleSpendProof(SignedSpend.readFrom(reader), SignedSpend.readFrom(reader));
    }

    public PublicKey getOwner() {
        return deferred.spend().owner();
    }

    public boolean verify() {
        return other.spend().owner().equals(getOwner())
                && deferred.spend().conflictsWith(other.spend())
                && getOwner().verify(deferred.id(), deferred.signature())
                && getOwner().verify(other.id(), other.signature());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION).write(deferred).write(other);
    }
}
