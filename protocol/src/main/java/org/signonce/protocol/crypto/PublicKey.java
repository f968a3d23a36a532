package org.signonce.protocol.crypto;

import org.bouncycastle.crypto.digests.SHA256Digest;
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

    /**
     * Parses the 64 hexadecimal digits of a {@linkplain #requireValidPoint valid point}. Mixed case must be the checksum of
     * {@link #toChecksummedHex}. For a key that a person has entered, use {@link #fromChecksummedHex}.
     */
    public static PublicKey fromHex(String hex) {
        PublicKey key = new PublicKey(Hash.fromBytes(Hex.parse("public key", hex, Hash.BYTES), 0));
        boolean hasMixedCase =
                hex.chars().anyMatch(Character::isUpperCase) && hex.chars().anyMatch(Character::isLowerCase);
        if (hasMixedCase && !hex.equals(key.toChecksummedHex())) {
            throw new IllegalArgumentException(
                    "public key %s does not match its checksum; check each digit and its case".formatted(hex));
        }
        key.requireValidPoint();
        return key;
    }

    /** Parses the result of {@link #toChecksummedHex}, and no other form. */
    public static PublicKey fromChecksummedHex(String hex) {
        PublicKey key = fromHex(hex);
        if (!hex.equals(key.toChecksummedHex())) {
            throw new IllegalArgumentException(
                    "public key %s has no checksum; expected its mixed-case form".formatted(hex));
        }
        return key;
    }

    /**
     * Returns the form for people to copy. Letter {@code i} is in upper case if bit {@code i} of the SHA-256 of the point is
     * set, from the highest bit of the first byte.
     */
    public String toChecksummedHex() {
        byte[] digest = new byte[Hash.BYTES];
        SHA256Digest sha256 = new SHA256Digest();
        sha256.update(point.encode(), 0, Hash.BYTES);
        sha256.doFinal(digest, 0);
        char[] digits = toString().toCharArray();
        for (int index = 0; index < digits.length; index++) {
            if ((digest[index / 8] & (0x80 >> (index % 8))) != 0) {
                digits[index] = Character.toUpperCase(digits[index]);
            }
        }
        return new String(digits);
    }

    /**
     * Throws {@link IllegalArgumentException} unless the point is on the curve and has prime order, as that of every generated
     * key does. It costs about one verification, so decoders omit it.
     */
    public void requireValidPoint() {
        if (!org.bouncycastle.math.ec.rfc8032.Ed25519.validatePublicKeyFull(point.encode(), 0)) {
            throw new IllegalArgumentException(
                    "public key %s is not a curve point of prime order; check each digit".formatted(this));
        }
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
