package org.signonce.protocol.crypto;

import org.signonce.ed25519.Encoding;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The x coordinates of a signature's key and commitment point, little-endian. They spare the next verifier two square roots,
 * a third of its work. It checks them against the curve equation, so a wrong hint costs time and never changes a result.
 */
public record SignatureHint(Hash keyX, Hash commitmentX) implements Encodable {
    static SignatureHint of(Encoding keyX, Encoding commitmentX) {
        return new SignatureHint(Hash.copyOf(keyX), Hash.copyOf(commitmentX));
    }

    public static SignatureHint readFrom(ByteReader reader) {
        return new SignatureHint(Hash.readFrom(reader), Hash.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(keyX).write(commitmentX);
    }
}
