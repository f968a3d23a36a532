package org.signonce.protocol;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.Signature;

/** A spend and its owner's signature of the spend ID; {@link SpendValidator} verifies it. */
public record SignedSpend(Spend spend, Signature signature) implements Encodable {
    public static SignedSpend readFrom(ByteReader reader) {
        return new SignedSpend(Spend.readFrom(reader), Signature.readFrom(reader));
    }

    public Hash id() {
        return spend.id();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(spend).write(signature);
    }
}
