package org.signonce.protocol.crypto;

import java.security.PrivateKey;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An Ed25519 private key. Thread-safe. The public key is derived on first use, so signing alone does not pay for it. */
public final class SigningKey {
    public static final int SEED_BYTES = 32;

    private final byte[] seed;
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
        PrivateKey key = privateKey;
        if (key == null) {
            key = Ed25519.importPrivateKey(seed);
            privateKey = key;
        }
        return Ed25519.sign(key, digest);
    }

    @Override
    public String toString() {
        return "SigningKey[public=" + getPublicKey() + "]";
    }
}
