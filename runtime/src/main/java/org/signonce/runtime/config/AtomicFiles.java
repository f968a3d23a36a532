package org.signonce.runtime.config;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Durable, atomic writes of small text files, such as configurations and keys. */
public final class AtomicFiles {
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private AtomicFiles() {}

    /** Creates or replaces a world-readable file, and creates its directory if needed. */
    public static void writePublic(Path path, String content) {
        write(path, content, "rw-r--r--", /* replacesFile= */ true);
    }

    /** Creates or replaces a file that only its owner can read at any time, and creates its directory if needed. */
    public static void writePrivate(Path path, String content) {
        write(path, content, "rw-------", /* replacesFile= */ true);
    }

    /** Like {@link #writePrivate}, but returns false and changes nothing if the file exists, even if another process has just created it. */
    public static boolean createPrivate(Path path, String content) {
        return write(path, content, "rw-------", /* replacesFile= */ false);
    }

    /** Deletes a file durably, if it exists. */
    public static void deleteFile(Path path) throws IOException {
        if (Files.deleteIfExists(path)) {
            syncPath(path.toAbsolutePath().resolveSibling("."));
        }
    }

    /** Reads UTF-8 text, without the byte order mark that some editors write. */
    public static String readPublic(Path path) {
        try {
            String text = Files.readString(FileNames.requireDecoded(path));
            return text.startsWith("\uFEFF") ? text.substring(1) : text;
        } catch (IOException exception) {
            throw createReadException(path, exception);
        }
    }

    /** Reads a secret, and refuses a file that its group or other users can access. */
    public static String readPrivate(Path path) {
        try {
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(FileNames.requireDecoded(path));
            if (!OWNER_ONLY.containsAll(permissions)) {
                throw new ConfigException(
                        "key file %s has permissions %s; run chmod 600 on it"
                                .formatted(path, PosixFilePermissions.toString(permissions)),
                        null);
            }
        } catch (IOException exception) {
            throw createReadException(path, exception);
        }
        return readPublic(path);
    }

    /** Creates {@code directory} and its missing ancestors, and fsyncs each new directory entry. */
    public static void createDirectories(Path directory) throws IOException {
        Path parent = FileNames.requireDecoded(directory).toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            syncPath(parent);
        }
    }

    /** Fsyncs a file or directory. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    static ConfigException createReadException(Path path, IOException exception) {
        String reason = switch (exception) {
            case NoSuchFileException _ -> "file not found";
            case AccessDeniedException _ -> "permission denied";
            case CharacterCodingException _ -> "the encoding must be UTF-8";
            default -> exception.toString();
        };
        return new ConfigException("cannot read %s: %s".formatted(path, reason), exception);
    }

    private static boolean write(Path path, String content, String permissions, boolean replacesFile) {
        Path directory = FileNames.requireDecoded(path)
                .toAbsolutePath()
                .resolveSibling(".")
                .normalize();
        try {
            createDirectories(directory);
            // Files.createTempFile creates the file with mode 600.
            Path temporaryPath = Files.createTempFile(directory, ".", ".partial");
            try {
                Files.writeString(temporaryPath, content);
                Files.setPosixFilePermissions(temporaryPath, PosixFilePermissions.fromString(permissions));
                syncPath(temporaryPath);
                if (replacesFile) {
                    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
                } else {
                    // Files.move checks for an existing file and renames in two steps, and link(2) does both in one.
                    Files.createLink(path, temporaryPath);
                }
                return true;
            } catch (FileAlreadyExistsException _) {
                return false;
            } finally {
                Files.deleteIfExists(temporaryPath);
                syncPath(directory);
            }
        } catch (IOException exception) {
            throw new ConfigException("cannot write %s: %s".formatted(path, exception), exception);
        }
    }
}
