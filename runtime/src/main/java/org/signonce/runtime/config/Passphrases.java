package org.signonce.runtime.config;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads and checks passphrases. No message contains one. */
public final class Passphrases {
    /** With the suffix {@code _FILE}, the variable names a file instead. */
    public static final String VARIABLE = "SIGNONCE_PASSPHRASE";

    private static final int MIN_LENGTH = 12;
    private static final int MAX_FILE_BYTES = 1 << 16;

    /** What {@code String.prototype.trim} removes in the TypeScript SDK. */
    private static final Pattern SURROUNDING_SPACE =
            Pattern.compile("^%1$s++|(?<!%1$s)%1$s++\\z".formatted("[\\s\\p{Z}\\uFEFF]"));

    private Passphrases() {}

    /** Returns the first line of {@code file}, which may be a pipe. It is UTF-8, or UTF-16 with a byte order mark, as PowerShell writes. */
    public static String readFile(Path file) {
        String line;
        try (var input = Files.newInputStream(FileNames.requireDecoded(file))) {
            byte[] bytes = input.readNBytes(MAX_FILE_BYTES);
            // Both bytes of the mark, 0xFE and 0xFF, are invalid in UTF-8.
            boolean isUtf16 = bytes.length > 0 && (bytes[0] & 0xFE) == 0xFE;
            String text = (isUtf16 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8)
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
            line = text.replaceFirst("^\uFEFF", "").lines().findFirst().orElse("");
        } catch (IOException exception) {
            throw AtomicFiles.createReadException(file, exception);
        }
        if (line.isBlank() || line.indexOf('\0') >= 0) {
            throw new ConfigException(
                    "the first line of %s must hold the passphrase, as UTF-8 text".formatted(file), null);
        }
        return line;
    }

    /** Returns the passphrase in the file that {@code variableName_FILE} names, or else the value of {@code variableName}. */
    public static Optional<String> findInEnvironment(String variableName) {
        return findVariable(variableName + "_FILE")
                .map(name -> readFile(FileNames.parsePath(name)))
                .or(() -> findVariable(variableName));
    }

    /** Returns {@code passphrase} if it is fit for encrypting. */
    public static String requireUsable(String passphrase) {
        String normalized = normalizeText(passphrase);
        int length = normalized.codePointCount(0, normalized.length());
        if (length < MIN_LENGTH) {
            throw new IllegalArgumentException(
                    "the passphrase needs at least %d characters, got %d".formatted(MIN_LENGTH, length));
        }
        // The JVM puts U+FFFD for each byte of a variable or terminal input that the locale cannot decode.
        if (normalized.contains("\uFFFD") || normalized.lines().count() > 1) {
            throw new IllegalArgumentException(
                    "the passphrase has a line break, or characters that the locale cannot decode; put it into a UTF-8 file");
        }
        return passphrase;
    }

    /** Removes what differs invisibly between keyboards and editors: surrounding white space, and the composition of accents. */
    static String normalizeText(String passphrase) {
        return SURROUNDING_SPACE
                .matcher(Normalizer.normalize(passphrase, Normalizer.Form.NFC))
                .replaceAll("");
    }

    /**
     * Returns the texts with which a user of {@code passphrase} may have encrypted a file. Release 0.5.0 kept a no-break space. OpenSSL
     * normalizes nothing, and keeps the CR of a passphrase file.
     */
    static Stream<String> listVariants(String passphrase) {
        return Stream.of(
                normalizeText(passphrase),
                Normalizer.normalize(passphrase, Normalizer.Form.NFC).strip(),
                passphrase,
                passphrase + "\r");
    }

    private static Optional<String> findVariable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isEmpty());
    }
}
