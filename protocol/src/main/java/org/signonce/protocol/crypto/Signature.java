package org.signonce.protocol.crypto;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** An Ed25519 signature of a 32-byte digest: the commitment point R and the scalar S. */
public record Signature(Hash commitment, Hash scalar) implements Encodable {
    public static final int BYTES = 64;

    public static Signature readFrom(ByteReader reader) {
        return new Signature(Hash.readFrom(reader), Hash.readFrom(reader));
    }

    public static Signature fromBytes(byte[] bytes) {
        return new Signature(Hash.fromBytes(bytes, 0), Hash.fromBytes(bytes, Hash.BYTES));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(commitment).write(scalar);
    }

    @Override
    public String toString() {
        return commitment.toString() + scalar;
    }
}
