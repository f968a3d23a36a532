package org.signonce.protocol.crypto;

/** One signature to verify. */
record SignedDigest(PublicKey key, Hash digest, Signature signature) {
    boolean verify() {
        return key.verify(digest, signature);
    }
}
