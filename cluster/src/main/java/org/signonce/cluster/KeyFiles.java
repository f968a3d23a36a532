package org.signonce.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.ConfigException;

/** Files that hold one 32-byte secret in hexadecimal, readable only by their owner. */
public final class KeyFiles {
    public static final String SIGNING_KEY = "signing.key";
    public static final String ISSUER_KEY = "issuer.key";
    public static final String IDENTITY_KEY = "identity.key";
    public static final String TOKEN_SECRET = "token.secret";

    private static final int SECRET_BYTES = SigningKey.SEED_BYTES;
    private static final SecureRandom RANDOM = new SecureRandom();

    private KeyFiles() {}

    public static byte[] generateSecret(Path file) {
        byte[] secret = new byte[SECRET_BYTES];
        RANDOM.nextBytes(secret);
        AtomicFiles.writePrivate(file, HexFormat.of().formatHex(secret) + "\n");
        return secret;
    }

    public static SigningKey generateSigningKey(Path file) {
        return SigningKey.fromSeed(generateSecret(file));
    }

    public static byte[] readSecret(Path file) {
        String text = AtomicFiles.readPrivate(file).strip();
        if (!text.matches("[0-9a-fA-F]{" + 2 * SECRET_BYTES + "}")) {
            throw new ConfigException("%s must hold %d hexadecimal digits".formatted(file, 2 * SECRET_BYTES), null);
        }
        return HexFormat.of().parseHex(text);
    }

    public static SigningKey readOrGenerateSigningKey(Path file) {
        return Files.exists(file) ? readSigningKey(file) : generateSigningKey(file);
    }

    public static SigningKey readSigningKey(Path file) {
        return SigningKey.fromSeed(readSecret(file));
    }
}
