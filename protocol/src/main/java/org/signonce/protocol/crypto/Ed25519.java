package org.signonce.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.Security;
import java.security.SignatureException;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import org.signonce.protocol.codec.ByteWriter;

/** Ed25519 through Corretto, or through the JDK's provider on platforms for which Corretto has no native library. */
final class Ed25519 {
    private static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");
    private static final byte[] PKCS8_PREFIX = HexFormat.of().parseHex("302e020100300506032b657004220420");
    private static final Provider PROVIDER = loadProvider();

    /** Corretto has no key factory if the application loaded it first. It then converts the JDK's keys. */
    private static final Provider KEY_PROVIDER =
            PROVIDER.getService("KeyFactory", "Ed25519") == null ? Security.getProvider("SunEC") : PROVIDER;

    private static final ThreadLocal<Ed25519> INSTANCE = ThreadLocal.withInitial(Ed25519::new);

    private final KeyFactory keyFactory;
    private final java.security.Signature engine;

    private Ed25519() {
        try {
            keyFactory = KeyFactory.getInstance("Ed25519", KEY_PROVIDER);
            engine = java.security.Signature.getInstance("Ed25519", PROVIDER);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("provider " + PROVIDER + " lacks Ed25519", e);
        }
    }

    private static Provider loadProvider() {
        System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
        AmazonCorrettoCryptoProvider corretto = AmazonCorrettoCryptoProvider.INSTANCE;
        return corretto.getLoadingError() == null ? corretto : Security.getProvider("SunEC");
    }

    static PrivateKey importPrivateKey(byte[] seed) {
        byte[] encoded =
                new ByteWriter(48).writeRaw(PKCS8_PREFIX).writeRaw(seed).getBuffer();
        try {
            return INSTANCE.get().keyFactory.generatePrivate(new PKCS8EncodedKeySpec(encoded));
        } catch (InvalidKeySpecException e) {
            throw new IllegalStateException("provider rejected a 32-byte Ed25519 seed", e);
        }
    }

    static Signature sign(PrivateKey key, Hash digest) {
        java.security.Signature engine = INSTANCE.get().engine;
        try {
            engine.initSign(key);
            engine.update(digest.encode());
            return Signature.fromBytes(engine.sign());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Ed25519 signing failed", e);
        }
    }

    /**
     * Applies the cofactored rule, which batch verification requires and BouncyCastle implements. The provider's faster,
     * cofactorless rule accepts a subset of it that includes every honest signature.
     */
    static boolean verify(PublicKey key, Hash digest, Signature signature) {
        return verifyCofactorless(key, digest, signature)
                || org.bouncycastle.math.ec.rfc8032.Ed25519.verify(
                        signature.encode(), 0, key.point().encode(), 0, digest.encode(), 0, Hash.BYTES);
    }

    static boolean verifyCofactorless(PublicKey key, Hash digest, Signature signature) {
        Ed25519 instance = INSTANCE.get();
        byte[] encodedKey =
                new ByteWriter(44).writeRaw(X509_PREFIX).write(key.point()).getBuffer();
        try {
            instance.engine.initVerify(instance.keyFactory.generatePublic(new X509EncodedKeySpec(encodedKey)));
            instance.engine.update(digest.encode());
            return instance.engine.verify(
                    new ByteWriter(Signature.BYTES).write(signature).getBuffer());
        } catch (InvalidKeySpecException | InvalidKeyException | SignatureException e) {
            // Providers throw for a point that is not on the curve and for an unreduced scalar.
            return false;
        }
    }
}
