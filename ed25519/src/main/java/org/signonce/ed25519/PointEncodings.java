package org.signonce.ed25519;

/** Checks on compressed Edwards points that need no curve arithmetic. The encoding is little-endian y, then x's sign. */
public final class PointEncodings {
    private static final long Y_MASK = ~0x80L;

    /** The y coordinates of the eight points whose order divides 8. */
    private static final Encoding[] SMALL_ORDER_COORDINATES = {
        Encoding.ofWords(0, 0, 0, 0),
        Encoding.parseHex("0100000000000000000000000000000000000000000000000000000000000000"),
        Encoding.parseHex("ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
        Encoding.parseHex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"),
        Encoding.parseHex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
    };

    private PointEncodings() {}

    /** Returns whether y is below 2^255 - 19. */
    public static boolean isCanonical(Encoding point) {
        return Long.compareUnsigned(point.word0(), 0xedffffffffffffffL) < 0
                || (point.word0() | 0xff00000000000000L) != -1
                || point.word1() != -1
                || point.word2() != -1
                || (point.word3() | ~Y_MASK) != -1;
    }

    public static boolean hasSmallOrder(Encoding point) {
        for (Encoding y : SMALL_ORDER_COORDINATES) {
            if (point.word0() == y.word0()
                    && point.word1() == y.word1()
                    && point.word2() == y.word2()
                    && (point.word3() & Y_MASK) == y.word3()) {
                return true;
            }
        }
        return false;
    }
}
