package org.signonce.protocol.crypto;

import org.signonce.ed25519.FixedKeyVerifier;
import org.signonce.ed25519.FixedPointTable;

/** Chooses the fastest implementation of a single verification. All choices apply the same cofactored rule. */
final class Ed25519 {
    private static final KeyTableCache KEY_TABLES = new KeyTableCache();

    /** A lambda, because a constructor reference would load the class in a process without the Vector API. */
    private static final ThreadLocal<FixedKeyVerifier> VERIFIER = ThreadLocal.withInitial(() -> new FixedKeyVerifier());

    private Ed25519() {}

    static boolean verify(PublicKey key, Hash digest, Signature signature) {
        FixedPointTable keyTable = VectorWarmUp.isEnabled() ? KEY_TABLES.recordUse(key) : null;
        return keyTable == null
                ? verifyWithLibraries(key, digest, signature)
                : VERIFIER.get().verify(keyTable, new SignedDigest(key, digest, signature));
    }

    /**
     * BouncyCastle implements the cofactored rule. Corretto's faster, cofactorless rule accepts a subset of it that includes
     * every honest signature.
     */
    static boolean verifyWithLibraries(PublicKey key, Hash digest, Signature signature) {
        return (CorrettoEd25519.getLoadingError() == null && CorrettoEd25519.verifyCofactorless(key, digest, signature))
                || org.bouncycastle.math.ec.rfc8032.Ed25519.verify(
                        signature.encode(), 0, key.point().encode(), 0, digest.encode(), 0, Hash.BYTES);
    }
}
