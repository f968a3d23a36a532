package org.signonce.checker.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Computes {@code SHA-256(networkId || length-prefixed label || parts)}. Not thread-safe. */
public final class DomainHasher {
    private final byte[] networkId;
    private final MessageDigest digest;

    public DomainHasher(Bytes32 networkId) {
        this.networkId = networkId.toByteArray();
        try {
            this.digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    /** Consumes {@code parts}. */
    public Bytes32 computeHash(String label, ByteBuffer... parts) {
        beginHash(label);
        for (ByteBuffer part : parts) {
            addBytes(part);
        }
        return finishHash();
    }

    public void beginHash(String label) {
        digest.update(networkId);
        digest.update((byte) label.length());
        digest.update(label.getBytes(StandardCharsets.US_ASCII));
    }

    public void addBytes(ByteBuffer part) {
        digest.update(part);
    }

    public Bytes32 finishHash() {
        return Bytes32.readHash(ByteBuffer.wrap(digest.digest()));
    }

    public Bytes32 computeHash(String label, Bytes32 value) {
        return computeHash(label, ByteBuffer.wrap(value.toByteArray()));
    }

    public Bytes32 computeHash(String label, Bytes32 first, Bytes32 second) {
        return computeHash(label, ByteBuffer.wrap(first.toByteArray()), ByteBuffer.wrap(second.toByteArray()));
    }
}
