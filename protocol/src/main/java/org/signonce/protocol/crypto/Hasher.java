package org.signonce.protocol.crypto;

import java.security.DigestException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import org.signonce.protocol.codec.ByteWriter;

/** One thread's reusable SHA-256 state. The JDK's provider uses the processor's SHA instructions without JNI. */
final class Hasher {
    private final MessageDigest digest = createDigest("SHA-256");
    private final ByteWriter input = new ByteWriter();
    private final byte[] output = new byte[Hash.BYTES];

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
        finishInto(output, 0);
        return Hash.fromBytes(output, 0);
    }

    Hash finish(byte[] suffix, int offset, int length) {
        digest.update(input.getBuffer(), 0, input.size());
        digest.update(suffix, offset, length);
        writeDigest(output, 0);
        return Hash.fromBytes(output, 0);
    }

    /** Writes the hash of the input to {@code target}, which may be the input's own buffer. The input is not reset. */
    void finishInto(byte[] target, int offset) {
        digest.update(input.getBuffer(), 0, input.size());
        writeDigest(target, offset);
    }

    private void writeDigest(byte[] target, int offset) {
        try {
            digest.digest(target, offset, Hash.BYTES);
        } catch (DigestException e) {
            throw new IllegalArgumentException("target has no room for a hash at offset " + offset, e);
        }
    }
}
