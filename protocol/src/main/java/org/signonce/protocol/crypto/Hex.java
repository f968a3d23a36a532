package org.signonce.protocol.crypto;

import java.util.HexFormat;

/** Parses fixed-length hexadecimal values. The error omits the value because it may be a secret key. */
final class Hex {
    private Hex() {}

    static byte[] parse(String name, String hex, int byteCount) {
        if (hex.length() != 2 * byteCount || !hasOnlyDigits(hex)) {
            throw new IllegalArgumentException(
                    "%s must be %d hexadecimal digits, got %d characters".formatted(name, 2 * byteCount, hex.length()));
        }
        return HexFormat.of().parseHex(hex);
    }

    /** A stream would take a tenth of the time of an HTTP payment, whose API key has two such values. */
    private static boolean hasOnlyDigits(String hex) {
        for (int index = 0; index < hex.length(); index++) {
            if (!HexFormat.isHexDigit(hex.charAt(index))) {
                return false;
            }
        }
        return true;
    }
}
