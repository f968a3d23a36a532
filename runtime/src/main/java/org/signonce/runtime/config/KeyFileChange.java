package org.signonce.runtime.config;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Encrypts or decrypts an existing key file, or changes its passphrase. Preparing a change writes nothing, and repeating one is harmless. */
public final class KeyFileChange {
    private static final int MAX_COPY_BYTES = 1 << 16;
    private static final String TEMPORARY_SUFFIX = ".partial";

    private final Path file;
    private final String plainText;
    private final String oldText;
    private final String newText;

    /** Replacing a symbolic link would leave its target as it is. */
    private KeyFileChange(Path file, String plainText, String oldText, String newText) throws IOException {
        this.file = file.toRealPath();
        this.plainText = plainText;
        this.oldText = oldText;
        this.newText = newText;
    }

    /** @param reader opens {@code file} if it is encrypted with another passphrase than {@code newPassphrase} */
    public static KeyFileChange prepareEncryption(Path file, KeyReader reader, String newPassphrase)
            throws IOException {
        String oldText = AtomicFiles.readPrivate(file);
        if (KeyEncryption.isEncrypted(oldText)) {
            try {
                return new KeyFileChange(
                        file, KeyReader.ofPassphrase(newPassphrase).readText(file), oldText, oldText);
            } catch (PassphraseException _) {
                // The file has its old passphrase.
            }
        }
        Passphrases.requireUsable(newPassphrase);
        String plainText = reader.readText(file);
        try {
            return new KeyFileChange(file, plainText, oldText, KeyEncryption.encryptText(plainText, newPassphrase));
        } catch (IllegalArgumentException exception) {
            throw new ConfigException("%s holds no private key: %s".formatted(file, exception.getMessage()), exception);
        }
    }

    public static KeyFileChange prepareDecryption(Path file, KeyReader reader) throws IOException {
        String plainText = reader.readText(file);
        return new KeyFileChange(file, plainText, AtomicFiles.readPrivate(file), plainText);
    }

    public Path getFile() {
        return file;
    }

    /** Returns false if the file is already as requested. */
    public boolean changesFile() {
        return !newText.equals(oldText);
    }

    /**
     * Replaces the file atomically. After an encryption, it deletes the temporary files of interrupted writes that hold the plain key.
     *
     * @return the other files of the directory that hold the plain key, such as a user's backup or a hard link
     */
    public List<Path> applyChange() throws IOException {
        if (!AtomicFiles.readPrivate(file).equals(oldText)) {
            throw new ConfigException("another program has just changed %s; repeat the command".formatted(file), null);
        }
        if (changesFile()) {
            AtomicFiles.writePrivate(file, newText);
        }
        List<Path> plainCopies = new ArrayList<>();
        if (KeyEncryption.isEncrypted(newText)) {
            try (Stream<Path> siblings = Files.list(file.resolveSibling("."))) {
                for (Path sibling : siblings.map(Path::normalize).sorted().toList()) {
                    if (!holdsPlainKey(sibling)) {
                        continue;
                    }
                    if (sibling.toString().endsWith(TEMPORARY_SUFFIX)) {
                        AtomicFiles.deleteFile(sibling);
                    } else {
                        plainCopies.add(sibling);
                    }
                }
            }
        }
        return plainCopies;
    }

    private boolean holdsPlainKey(Path sibling) throws IOException {
        return Files.isRegularFile(sibling, LinkOption.NOFOLLOW_LINKS)
                && Files.isReadable(sibling)
                // Closing a descriptor of an empty lock file would drop this process's lock on it.
                && Files.size(sibling) > 0
                && Files.size(sibling) <= MAX_COPY_BYTES
                && Files.readString(sibling, StandardCharsets.ISO_8859_1)
                        .toLowerCase(Locale.ROOT)
                        .contains(plainText.strip().toLowerCase(Locale.ROOT));
    }
}
