package org.signonce.protocol.crypto;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import org.signonce.protocol.codec.ByteWriter;

/** One thread's reusable SHA-256 state. The JDK's provider uses the processor's SHA instructions without JNI. */
final class Hasher {
    private final MessageDigest digest = createDigest("SHA-256");
    private final ByteWriter input = new ByteWriter();

    static MessageDigest createDigest(String algorithm) {
        try {
            return MessageDigest.getInstance(algorithm, "SUN");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks " + algorithm, e);
        }
    }

    ByteWriter begin(Hash networkId, Domain domain) {
        return input.reset().write(networkId).writeRaw(domain.getPrefix());
    }

    Hash finish() {
        digest.update(input.getBuffer(), 0, input.size());
        return Hash.fromBytes(digest.digest(), 0);
    }

    Hash finish(byte[] suffix, int offset, int length) {
        digest.update(input.getBuffer(), 0, input.size());
        digest.update(suffix, offset, length);
        return Hash.fromBytes(digest.digest(), 0);
    }
}
