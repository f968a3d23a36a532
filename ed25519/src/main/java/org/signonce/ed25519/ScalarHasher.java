package org.signonce.ed25519;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;

/** Hashes to the integers of {@link Scalars} with SHA-512. Not thread-safe. */
final class ScalarHasher {
    private final MessageDigest sha512;
    private final byte[] input = new byte[3 * Encoding.BYTES];

    ScalarHasher() {
        try {
            sha512 = MessageDigest.getInstance("SHA-512", "SUN");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks SHA-512", e);
        }
    }

    /** Returns the k of RFC 8032. */
    long[] computeChallenge(Encoding commitment, Encoding key, Encoding message) {
        commitment.copyTo(input, 0);
        key.copyTo(input, Encoding.BYTES);
        message.copyTo(input, 2 * Encoding.BYTES);
        return Scalars.fromWords(Scalars.parseWords(sha512.digest(input)));
    }

    /** Returns the s of RFC 8032, section 5.1.5. */
    long[] computeSecretScalar(Encoding seed) {
        seed.copyTo(input, 0);
        sha512.update(input, 0, Encoding.BYTES);
        long[] words = Scalars.parseWords(sha512.digest());
        return Scalars.fromWords(words[0] & -8, words[1], words[2], (words[3] & Long.MAX_VALUE) | 1L << 62);
    }
}
