package org.signonce.cluster.admin;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.Directories;
import org.signonce.cluster.KeyFiles;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.Json;

/**
 * The keys and configuration of a cluster directory, encrypted with AES-256-GCM under a key that PBKDF2 derives from a
 * passphrase. It never holds a data directory, because a guarantor that forgets a vote can sign twice. Bytes are in Base64.
 *
 * @param ciphertext of a JSON object with the text of each file by its relative path
 */
public record KeyBackup(int formatVersion, String salt, String nonce, String ciphertext) {
    private static final int FORMAT_VERSION = 1;
    private static final int ITERATION_COUNT = 600_000;
    private static final int SALT_BYTES = 16;
    private static final int NONCE_BYTES = 12;
    private static final int KEY_BITS = 256;
    private static final int TAG_BITS = 128;

    private record Content(Map<String, String> files) {}

    /** The relative paths that a backup holds, and those of the user's other files in the directory. */
    public record Summary(Set<String> paths, Set<String> omittedPaths) {}

    /** Writes a new backup {@code file}, and checks that it decrypts. */
    public static Summary writeBackup(Deployment deployment, Path file, char[] passphrase) throws IOException {
        BackupFiles files = BackupFiles.readDirectory(deployment.directory());
        String salt = generateBytes(SALT_BYTES);
        String nonce = generateBytes(NONCE_BYTES);
        byte[] ciphertext = applyCipher(
                Cipher.ENCRYPT_MODE,
                passphrase,
                salt,
                nonce,
                Json.format(new Content(files.contents)).getBytes(StandardCharsets.UTF_8));
        var backup =
                new KeyBackup(FORMAT_VERSION, salt, nonce, Base64.getEncoder().encodeToString(ciphertext));
        // Removable media may lack the hard links that AtomicFiles.createPrivate needs.
        if (Files.exists(file)) {
            throw new FileAlreadyExistsException(
                    file.toString(), null, "a backup is never overwritten; choose another name");
        }
        AtomicFiles.writePrivate(file, Json.format(backup));
        return new Summary(readFiles(file, passphrase).keySet(), files.omittedPaths);
    }

    /** Creates {@code directory} from a backup, completely or not at all, and returns the restored paths. */
    public static Set<String> restoreBackup(Path file, Path directory, char[] passphrase) throws IOException {
        if (Files.exists(directory)) {
            throw new FileAlreadyExistsException(
                    directory.toString(), null, "keys are never overwritten; pass a new directory as --cluster");
        }
        Map<String, String> files = readFiles(file, passphrase);
        Path parent = directory.toAbsolutePath().resolveSibling(".").normalize();
        AtomicFiles.createDirectories(parent);
        Path staging = Files.createTempDirectory(parent, ".restore-");
        try {
            for (Map.Entry<String, String> entry : files.entrySet()) {
                Path target = staging.resolve(entry.getKey());
                AtomicFiles.writePrivate(target, entry.getValue());
                if (entry.getKey().endsWith(".json") && !KeyFiles.holdsSecret(target)) {
                    AtomicFiles.writePublic(target, entry.getValue());
                }
            }
            Files.move(staging, directory);
            AtomicFiles.syncPath(parent);
        } finally {
            Directories.deleteRecursively(staging);
        }
        return files.keySet();
    }

    private static Map<String, String> readFiles(Path file, char[] passphrase) {
        KeyBackup backup = Json.read(file, KeyBackup.class);
        if (backup.formatVersion != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "%s has format_version=%d, expected %d".formatted(file, backup.formatVersion, FORMAT_VERSION));
        }
        byte[] plaintext = applyCipher(
                Cipher.DECRYPT_MODE,
                passphrase,
                backup.salt,
                backup.nonce,
                Base64.getDecoder().decode(backup.ciphertext));
        Map<String, String> files = Json.parse(
                        file.toString(), new String(plaintext, StandardCharsets.UTF_8), Content.class)
                .files();
        if (files.keySet().stream()
                .map(Path::of)
                .anyMatch(path -> path.isAbsolute() || path.normalize().startsWith(".."))) {
            throw new IllegalArgumentException(
                    "%s holds a path that is not part of a cluster directory".formatted(file));
        }
        return files;
    }

    private static byte[] applyCipher(int mode, char[] passphrase, String salt, String nonce, byte[] input) {
        try {
            byte[] key = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(
                            new PBEKeySpec(passphrase, Base64.getDecoder().decode(salt), ITERATION_COUNT, KEY_BITS))
                    .getEncoded();
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(
                    mode,
                    new SecretKeySpec(key, "AES"),
                    new GCMParameterSpec(TAG_BITS, Base64.getDecoder().decode(nonce)));
            return cipher.doFinal(input);
        } catch (AEADBadTagException exception) {
            throw new IllegalArgumentException("the passphrase is wrong, or the backup is damaged", exception);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("cannot use AES-GCM: " + exception.getMessage(), exception);
        }
    }

    private static String generateBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        new SecureRandom().nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }
}
