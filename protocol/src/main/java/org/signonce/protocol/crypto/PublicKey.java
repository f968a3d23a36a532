package org.signonce.protocol.crypto;

import org.signonce.ed25519.PointEncodings;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;

/**
 * An Ed25519 public key; it also identifies a ledger account. Non-canonical and small-order encodings are rejected.
 *
 * @param point the 32 bytes of the compressed point
 */
public record PublicKey(Hash point) implements Encodable, Comparable<PublicKey> {
    /** The scheme tag and the point. */
    public static final int BYTES = 33;

    public static final Codec<PublicKey> CODEC = Codec.of(PublicKey::readFrom);
    private static final int ED25519_SCHEME = 1;

    public PublicKey {
        if (!PointEncodings.isCanonical(point) || PointEncodings.hasSmallOrder(point)) {
            throw new IllegalArgumentException("public key is non-canonical or has small order: " + point);
        }
    }

    public static PublicKey readFrom(ByteReader reader) {
        int scheme = reader.readByte();
        if (scheme != ED25519_SCHEME) {
            throw new DecodeException("key scheme must be 1 (Ed25519), got " + scheme);
        }
        return new PublicKey(Hash.readFrom(reader));
    }

    /** Parses the 64 hexadecimal digits of the point. */
    public static PublicKey fromHex(String hex) {
        return new PublicKey(Hash.fromBytes(Hex.parse("public key", hex, Hash.BYTES), 0));
    }

    /** Verifies one signature. Use {@link SignatureBatch} for several. */
    public boolean verify(Hash digest, Signature signature) {
        return Ed25519.verify(this, digest, signature);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(ED25519_SCHEME).write(point);
    }

    @Override
    public int compareTo(PublicKey other) {
        return point.compareTo(other.point);
    }

    @Override
    public String toString() {
        return point.toString();
    }
}
