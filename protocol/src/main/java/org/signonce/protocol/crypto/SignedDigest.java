package org.signonce.protocol.crypto;

import org.jspecify.annotations.Nullable;
import org.signonce.ed25519.BatchEntry;

/** One signature to verify. */
record SignedDigest(
        PublicKey key,
        Hash digest,
        Signature signature,
        @Nullable SignatureHint hint) implements BatchEntry {
    SignedDigest(PublicKey key, Hash digest, Signature signature) {
        this(key, digest, signature, null);
    }

    boolean verify() {
        return key.verify(digest, signature);
    }

    @Override
    public Hash getKeyPoint() {
        return key.point();
    }

    @Override
    public Hash getMessage() {
        return digest;
    }

    @Override
    public Hash getCommitment() {
        return signature.commitment();
    }

    @Override
    public Hash getScalar() {
        return signature.scalar();
    }

    @Override
    public @Nullable Hash getKeyHint() {
        return hint == null ? null : hint.keyX();
    }

    @Override
    public @Nullable Hash getCommitmentHint() {
        return hint == null ? null : hint.commitmentX();
    }
}
