package org.signonce.protocol.crypto;

import org.jspecify.annotations.Nullable;

/** One signature to verify. */
record SignedDigest(
        PublicKey key,
        Hash digest,
        Signature signature,
        @Nullable SignatureHint hint) {
    SignedDigest(PublicKey key, Hash digest, Signature signature) {
        this(key, digest, signature, null);
    }

    boolean verify() {
        return key.verify(digest, signature);
    }
}
