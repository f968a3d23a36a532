package org.signonce.checker.wire;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/** A hash, or the point of a public key. */
public record Bytes32(long word0, long word1, long word2, long word3) {
    public static final Bytes32 ZERO = new Bytes32(0, 0, 0, 0);
    private static final int ED25519_SCHEME = 1;

    public static Bytes32 readHash(ByteBuffer input) {
        return new Bytes32(input.getLong(), input.getLong(), input.getLong(), input.getLong());
    }

    public static Bytes32 readKey(ByteBuffer input) {
        Wire.expectByte(input, "key scheme", ED25519_SCHEME);
        return readHash(input);
    }

    /** Parses 32 bytes, or a key's 33 bytes with the scheme tag. */
    public static Bytes32 parseHex(String hex) {
        ByteBuffer bytes = ByteBuffer.wrap(HexFormat.of().parseHex(hex));
        return bytes.remaining() == 33 ? readKey(bytes) : readHash(bytes);
    }

    public byte[] toByteArray() {
        return ByteBuffer.allocate(32)
                .putLong(word0)
                .putLong(word1)
                .putLong(word2)
                .putLong(word3)
                .array();
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(toByteArray());
    }
}
