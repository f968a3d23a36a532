package org.signonce.protocol.crypto;

import java.util.HexFormat;

/** Parses fixed-length hexadecimal values. The error omits the value because it may be a secret key. */
final class Hex {
    private Hex() {}

    static byte[] parse(String name, String hex, int byteCount) {
        if (hex.length() != 2 * byteCount || !hex.chars().allMatch(HexFormat::isHexDigit)) {
            throw new IllegalArgumentException(
                    "%s must be %d hexadecimal digits, got %d characters".formatted(name, 2 * byteCount, hex.length()));
        }
        return HexFormat.of().parseHex(hex);
    }
}
