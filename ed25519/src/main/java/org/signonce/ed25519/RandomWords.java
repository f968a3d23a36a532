package org.signonce.ed25519;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;

/** A secure generator of its own, because the default one serializes all threads of the process on one lock. */
final class RandomWords {
    private final SecureRandom random;

    RandomWords() {
        try {
            random = SecureRandom.getInstance("DRBG");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks DRBG", e);
        }
    }

    long[] drawWords(int wordCount) {
        byte[] bytes = new byte[wordCount * Long.BYTES];
        random.nextBytes(bytes);
        return Scalars.parseWords(bytes);
    }
}
