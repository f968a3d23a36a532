package org.signonce.ed25519;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/** The 32 bytes that encode a point, a coordinate, a scalar or a digest, read as four big-endian words. */
public interface Encoding {
    int BYTES = 32;

    long word0();

    long word1();

    long word2();

    long word3();

    static Encoding ofWords(long word0, long word1, long word2, long word3) {
        record Words(long word0, long word1, long word2, long word3) implements Encoding {}
        return new Words(word0, word1, word2, word3);
    }

    /** Parses 64 hexadecimal digits. */
    static Encoding parseHex(String hex) {
        ByteBuffer bytes = ByteBuffer.wrap(HexFormat.of().parseHex(hex));
        return ofWords(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong());
    }

    default boolean hasSameBytes(Encoding other) {
        return word0() == other.word0()
                && word1() == other.word1()
                && word2() == other.word2()
                && word3() == other.word3();
    }

    default void copyTo(byte[] bytes, int offset) {
        ByteBuffer.wrap(bytes, offset, BYTES)
                .putLong(word0())
                .putLong(word1())
                .putLong(word2())
                .putLong(word3());
    }
}
