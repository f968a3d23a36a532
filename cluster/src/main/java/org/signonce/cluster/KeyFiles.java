package org.signonce.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.KeyReader;

/** Files that hold one 32-byte secret in hexadecimal or {@linkplain KeyReader encrypted}, readable only by their owner. */
public final class KeyFiles {
    public static final String SIGNING_KEY = "signing.key";
    public static final String ISSUER_KEY = "issuer.key";
    public static final String IDENTITY_KEY = "identity.key";
    public static final String TOKEN_SECRET = "token.secret";

    private static final int SECRET_BYTES = SigningKey.SEED_BYTES;
    private static final SecureRandom RANDOM = new SecureRandom();

    private static final int MAX_FILE_BYTES = 1 << 16;
    private static final Pattern SECRET_TEXT =
            Pattern.compile("\\A\\W*\\p{XDigit}{64}\\W*\\z|-----BEGIN [A-Z ]*PRIVATE KEY-----");

    private KeyFiles() {}

    /** Creates {@code file}, and refuses to replace one. */
    public static byte[] generateSecret(Path file) {
        if (!AtomicFiles.createPrivate(file, generateSecretText())) {
            throw new ConfigException("%s exists, and keys are never overwritten".formatted(file), null);
        }
        return readSecret(file);
    }

    public static SigningKey generateSigningKey(Path file) {
        return SigningKey.fromSeed(generateSecret(file));
    }

    public static byte[] readSecret(Path file) {
        return KeyReader.getCurrent().readSecret(file);
    }

    public static SigningKey readOrGenerateSigningKey(Path file) {
        return readOrGenerateSigningKey(file, file);
    }

    /** A generated key gets the passphrase of {@code templateFile} if that is encrypted. */
    public static SigningKey readOrGenerateSigningKey(Path file, Path templateFile) {
        if (!Files.exists(file)) {
            AtomicFiles.createPrivate(file, KeyReader.getCurrent().encryptLikeFile(generateSecretText(), templateFile));
        }
        return readSigningKey(file);
    }

    public static SigningKey readSigningKey(Path file) {
        return SigningKey.fromSeed(readSecret(file));
    }

    /** Returns whether the content of {@code file} is a secret in hexadecimal or a PEM private key, whatever its name. */
    public static boolean holdsSecret(Path file) throws IOException {
        return Files.isRegularFile(file)
                && Files.size(file) <= MAX_FILE_BYTES
                && SECRET_TEXT
                        .matcher(Files.readString(file, StandardCharsets.ISO_8859_1))
                        .find();
    }

    public static void requireNoSecret(Path outputFile) throws IOException {
        if (holdsSecret(outputFile)) {
            throw new FileAlreadyExistsException(
                    outputFile.toString(), null, "it holds a private key, and keys are never overwritten");
        }
    }

    private static String generateSecretText() {
        byte[] secret = new byte[SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return HexFormat.of().formatHex(secret) + "\n";
    }
}
