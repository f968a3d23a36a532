package org.signonce.cli.common;

import java.security.SecureRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

/** Keys whose digits have a weighted sum of zero, so that a typing error is detected in lower case too. See journal/decisions/key-checksums.md. */
public final class SelfCheckingKeys {
    /** A prime above 64 detects every wrong digit and every transposition. It is also the mean number of generated keys. */
    private static final int MODULUS = 1021;

    private SelfCheckingKeys() {}

    public static SigningKey generateKey() {
        SecureRandom random = new SecureRandom();
        return Stream.generate(() -> SigningKey.generate(random))
                .filter(key -> isSelfChecking(key.getPublicKey()))
                .findFirst()
                .orElseThrow();
    }

    /** Refuses a key in which a typing error would be undetected, unless {@code skipsChecksum}. */
    public static PublicKey parseRecipient(String hex, boolean skipsChecksum) {
        PublicKey recipient = PublicKey.fromHex(hex);
        if (!skipsChecksum && !hex.equals(recipient.toChecksummedHex()) && !isSelfChecking(recipient)) {
            throw new IllegalArgumentException(
                    "key %s has no checksum, so it may be mistyped; use the mixed-case form that its holder's command prints, or pass --no-checksum"
                            .formatted(hex));
        }
        return recipient;
    }

    public static boolean isSelfChecking(PublicKey key) {
        String hex = key.toString();
        int weightedSum = IntStream.range(0, hex.length())
                .map(index -> (index + 1) * Character.digit(hex.charAt(index), 16))
                .sum();
        return weightedSum % MODULUS == 0;
    }
}
