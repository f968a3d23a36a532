package org.signonce.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Security;
import java.security.SignatureException;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import javax.security.auth.DestroyFailedException;
import javax.security.auth.Destroyable;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteWriter;

/** Ed25519 in Corretto's native library. Every operation requires that {@link #getLoadingError} is null. */
final class CorrettoEd25519 {
    private static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");
    private static final byte[] PKCS8_PREFIX = HexFormat.of().parseHex("302e020100300506032b657004220420");
    private static final AmazonCorrettoCryptoProvider PROVIDER = loadProvider();

    /** Corretto has no key factory if the application loaded it first. It then converts the JDK's keys, and frees its copies. */
    private static final boolean HAS_NATIVE_KEYS = PROVIDER.getService("KeyFactory", "Ed25519") != null;

    private static final ThreadLocal<CorrettoEd25519> INSTANCE = ThreadLocal.withInitial(CorrettoEd25519::new);

    private final KeyFactory keyFactory;
    private final java.security.Signature engine;

    private CorrettoEd25519() {
        try {
            keyFactory = KeyFactory.getInstance("Ed25519", HAS_NATIVE_KEYS ? PROVIDER : Security.getProvider("SunEC"));
            engine = java.security.Signature.getInstance("Ed25519", PROVIDER);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("provider " + PROVIDER + " lacks Ed25519", e);
        }
    }

    private static AmazonCorrettoCryptoProvider loadProvider() {
        System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
        return AmazonCorrettoCryptoProvider.INSTANCE;
    }

    static @Nullable Throwable getLoadingError() {
        return PROVIDER.getLoadingError();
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

    /** Frees a native key now. Each one that is left to the garbage collector lengthens a pause. */
    static void destroyKey(Key key) {
        if (HAS_NATIVE_KEYS) {
            try {
                ((Destroyable) key).destroy();
            } catch (DestroyFailedException e) {
                throw new IllegalStateException("provider failed to free a native key", e);
            }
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

    static boolean verifyCofactorless(PublicKey key, Hash digest, Signature signature) {
        CorrettoEd25519 instance = INSTANCE.get();
        byte[] encodedKey =
                new ByteWriter(44).writeRaw(X509_PREFIX).write(key.point()).getBuffer();
        try {
            java.security.PublicKey importedKey =
                    instance.keyFactory.generatePublic(new X509EncodedKeySpec(encodedKey));
            try {
                instance.engine.initVerify(importedKey);
                instance.engine.update(digest.encode());
                return instance.engine.verify(
                        new ByteWriter(Signature.BYTES).write(signature).getBuffer());
            } finally {
                destroyKey(importedKey);
            }
        } catch (InvalidKeySpecException | InvalidKeyException | SignatureException e) {
            // Providers throw for a point that is not on the curve and for an unreduced scalar.
            return false;
        }
    }
}
