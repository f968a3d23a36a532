package org.signonce.runtime.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.signonce.protocol.crypto.SigningKey;

/**
 * The one reader of private key files, plain or {@linkplain KeyEncryption encrypted}. It remembers what it has decrypted, so one command
 * asks for a passphrase once. Thread-safe.
 */
public final class KeyReader {
    private static final KeyReader DEFAULT = new KeyReader(
            _ -> Passphrases.findInEnvironment(Passphrases.VARIABLE).stream().toList());

    /** The threads that a command starts also read keys, such as the console's. */
    private static final InheritableThreadLocal<KeyReader> CURRENT = new InheritableThreadLocal<>() {
        @Override
        protected KeyReader initialValue() {
            return DEFAULT;
        }
    };

    /** Supplies the passphrases to try on an encrypted file. It is not called for a plain one. */
    @FunctionalInterface
    public interface PassphraseSource {
        List<String> listPassphrases(Path keyFile);
    }

    private record Decrypted(String plainText, String passphrase) {}

    private final PassphraseSource source;
    private final Map<String, Decrypted> decryptedByText = new HashMap<>();

    public KeyReader(PassphraseSource source) {
        this.source = source;
    }

    public static KeyReader ofPassphrase(String passphrase) {
        return new KeyReader(_ -> List.of(passphrase));
    }

    /** Returns the reader of the running command. Outside a command, the passphrase comes from {@link Passphrases#VARIABLE}. */
    public static KeyReader getCurrent() {
        return CURRENT.get();
    }

    /** Runs {@code action} with this reader as the {@linkplain #getCurrent current} one. */
    public <T> T callAsCurrent(Supplier<T> action) {
        KeyReader previous = CURRENT.get();
        CURRENT.set(this);
        try {
            return action.get();
        } finally {
            CURRENT.set(previous);
        }
    }

    /** Returns the plain text of a file that only its owner may read, or throws a {@link ConfigException}. */
    public String readText(Path file) {
        String text = AtomicFiles.readPrivate(file);
        return KeyEncryption.isEncrypted(text) ? decryptText(file, text).plainText() : text;
    }

    /** Reads a file that holds one 32-byte secret. */
    public byte[] readSecret(Path file) {
        return readSecret(file, message -> new ConfigException(message, null));
    }

    /** @param createException gets the message for a file that is readable but holds no such secret */
    public byte[] readSecret(Path file, Function<String, RuntimeException> createException) {
        String text = readText(file);
        if (!KeyEncryption.isHexSecret(text)) {
            throw createException.apply(
                    "%s must hold 64 hexadecimal digits, or an encrypted Ed25519 key in PKCS #8".formatted(file));
        }
        return HexFormat.of().parseHex(text.strip());
    }

    public SigningKey readSigningKey(Path file) {
        return SigningKey.fromSeed(readSecret(file));
    }

    /** Returns {@code plainText}, encrypted with the passphrase of {@code templateFile} if that exists and is encrypted. */
    public String encryptLikeFile(String plainText, Path templateFile) {
        String template = Files.exists(templateFile) ? AtomicFiles.readPrivate(templateFile) : "";
        if (!KeyEncryption.isEncrypted(template)) {
            return plainText;
        }
        return KeyEncryption.encryptAgain(
                plainText, decryptText(templateFile, template).passphrase());
    }

    private synchronized Decrypted decryptText(Path file, String text) {
        Decrypted decrypted = decryptedByText.get(text);
        if (decrypted == null) {
            List<String> knownPassphrases =
                    decryptedByText.values().stream().map(Decrypted::passphrase).toList();
            decrypted = tryPassphrases(file, text, knownPassphrases).orElseGet(() -> {
                List<String> passphrases = source.listPassphrases(file);
                return tryPassphrases(file, text, passphrases)
                        .orElseThrow(() -> new PassphraseException(file, passphrases.isEmpty()));
            });
            decryptedByText.put(text, decrypted);
        }
        return decrypted;
    }

    private static Optional<Decrypted> tryPassphrases(Path file, String text, List<String> passphrases) {
        try {
            return passphrases.stream()
                    .flatMap(Passphrases::listVariants)
                    .distinct()
                    .flatMap(passphrase -> KeyEncryption.tryDecryptText(text, passphrase).stream()
                            .map(plainText -> new Decrypted(plainText, passphrase)))
                    .findFirst();
        } catch (IllegalArgumentException exception) {
            throw new ConfigException("cannot read %s: %s".formatted(file, exception.getMessage()), exception);
        }
    }
}
