package org.signonce.guarantor.control.ratis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.production.LocalDisk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.MissingDataException;

/**
 * Ratis's storage directory, and the fsync calls that Ratis omits. Ratis 3.3.1 syncs the content of its log and of its
 * term and vote file, but no directory after a creation or rename, and no snapshot that it received from a leader.
 */
record RaftDirectory(Path root, UUID groupId, ReplacedFiles replacedFiles) {
    RaftDirectory(Path root, UUID groupId) {
        this(root, groupId, new ReplacedFiles(root.resolve(groupId.toString())));
    }

    /** Makes the names of the log segments and of the term and vote file durable. */
    void syncLogDirectory() throws IOException {
        replacedFiles.linkCurrentVersions();
        AtomicFiles.syncPath(getLogDirectory());
    }

    /** Ratis formats a missing directory, and the peer would then vote under its old ID without its votes and log. */
    void requireLogIfFormatted() {
        Path termFile = getLogDirectory().resolve("raft-meta");
        if (Files.exists(getMarkerFile()) && !Files.exists(termFile)) {
            throw new MissingDataException(
                    "%s is missing; run 'signonce init' on an empty data directory to join as a new peer"
                            .formatted(termFile));
        }
    }

    /** Records, outside Ratis's directory, that Ratis has formatted it. The formatting must be durable. */
    void markFormatted() {
        if (!Files.exists(getMarkerFile())) {
            AtomicFiles.writePrivate(getMarkerFile(), "");
        }
    }

    /** Returns the {@link AcknowledgedIndex}, or -1 if its file is missing or damaged. */
    long readAcknowledgedIndex() {
        try {
            String content = Files.readString(getIndexFile());
            long index = Long.parseLong(content.substring(content.lastIndexOf(' ') + 1));
            return content.equals(formatIndex(index)) ? index : -1;
        } catch (IOException | NumberFormatException _) {
            return -1;
        }
    }

    /** Overwrites an existing file within one sector, which takes one fsync. */
    void writeAcknowledgedIndex(long index) throws IOException {
        String content = formatIndex(index);
        if (getIndexFile().toFile().length() == content.length()) {
            Files.writeString(getIndexFile(), content, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
        } else {
            AtomicFiles.writePrivate(getIndexFile(), content);
        }
    }

    /** Reads past the page cache, where the file system has direct I/O. */
    static byte[] readUncached(Path path) throws IOException {
        try (LocalDisk disk = LocalDisk.openUnlocked(path.resolveSibling("."));
                DiskFile file = disk.openUncached(path.toFile().getName())) {
            if (file == null) {
                throw new NoSuchFileException(path.toString());
            }
            ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
            file.read(0, content);
            return content.array();
        }
    }

    /** Returns the format version, the complement of {@code index} as its checksum, and {@code index}, in a fixed length. */
    private static String formatIndex(long index) {
        return String.format(Locale.ROOT, "1 %020d %020d", ~index, index);
    }

    private Path getIndexFile() {
        return root.resolve(groupId.toString()).resolve("acknowledged-index");
    }

    private Path getMarkerFile() {
        return root.resolveSibling(root.getFileName() + ".formatted");
    }

    private Path getLogDirectory() {
        return root.resolve(groupId.toString()).resolve("current");
    }

    /** Makes every file and directory durable, including the entry of the root itself. */
    void syncAll() throws IOException {
        replacedFiles.linkCurrentVersions();
        syncTree(root);
        AtomicFiles.syncPath(root.resolve(".."));
    }

    private static void syncTree(Path path) throws IOException {
        try {
            if (Files.isDirectory(path)) {
                List<Path> children;
                try (Stream<Path> entries = Files.list(path)) {
                    children = entries.toList();
                }
                for (Path child : children) {
                    syncTree(child);
                }
            }
            // Closing any descriptor of Ratis's lock file would release its POSIX lock.
            if (!path.endsWith("in_use.lock")) {
                AtomicFiles.syncPath(path);
            }
        } catch (NoSuchFileException concurrentlyRemoved) {
            // The sync of the parent directory covers the rename or deletion.
        }
    }
}
