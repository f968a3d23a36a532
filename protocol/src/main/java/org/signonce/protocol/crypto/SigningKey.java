package org.signonce.protocol.crypto;

import java.security.PrivateKey;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An Ed25519 private key. Thread-safe. The public key is derived on first use, so signing alone does not pay for it. */
public final class SigningKey {
    public static final int SEED_BYTES = 32;

    /** Only a key that has signed this often keeps its native copy, so short-lived keys leave none to the garbage collector. */
    private static final int MAX_IMPORT_COUNT = 64;

    private final byte[] seed;
    private final AtomicInteger importCount = new AtomicInteger();
    private volatile @Nullable PrivateKey privateKey;
    private volatile @Nullable PublicKey publicKey;

    private SigningKey(byte[] seed) {
        this.seed = seed;
    }

    /** Generates a key from {@code random}, which must be cryptographically secure outside tests. */
    public static SigningKey generate(RandomGenerator random) {
        byte[] seed = new byte[SEED_BYTES];
        random.nextBytes(seed);
        return new SigningKey(seed);
    }

    public static SigningKey fromSeed(byte[] seed) {
        if (seed.length != SEED_BYTES) {
            throw new IllegalArgumentException("seed must be 32 bytes, got " + seed.length);
        }
        return new SigningKey(seed.clone());
    }

    public static SigningKey fromHex(String seedHex) {
        return new SigningKey(Hex.parse("private key", seedHex, SEED_BYTES));
    }

    public byte[] exportSeed() {
        return seed.clone();
    }

    public PublicKey getPublicKey() {
        PublicKey key = publicKey;
        if (key == null) {
            // The JCA has no call that derives a public key from a seed.
            byte[] point = new byte[Hash.BYTES];
            org.bouncycastle.math.ec.rfc8032.Ed25519.generatePublicKey(seed, 0, point, 0);
            key = new PublicKey(Hash.fromBytes(point, 0));
            publicKey = key;
        }
        return key;
    }

    /** Signs a digest from {@link NetworkId#hash}, which provides the domain separation. */
    public Signature sign(Hash digest) {
        if (CorrettoEd25519.getLoadingError() != null) {
            return signWithBouncyCastle(digest);
        }
        PrivateKey key = privateKey;
        if (key != null) {
            return CorrettoEd25519.sign(key, digest);
        }
        key = CorrettoEd25519.importPrivateKey(seed);
        Signature signature = CorrettoEd25519.sign(key, digest);
        if (importCount.incrementAndGet() < MAX_IMPORT_COUNT) {
            CorrettoEd25519.destroyKey(key);
        } else {
            privateKey = key;
        }
        return signature;
    }

    private Signature signWithBouncyCastle(Hash digest) {
        byte[] signature = new byte[Signature.BYTES];
        org.bouncycastle.math.ec.rfc8032.Ed25519.sign(
                seed, 0, getPublicKey().point().encode(), 0, digest.encode(), 0, Hash.BYTES, signature, 0);
        return Signature.fromBytes(signature);
    }

    @Override
    public String toString() {
        return "SigningKey[public=" + getPublicKey() + "]";
    }
}
