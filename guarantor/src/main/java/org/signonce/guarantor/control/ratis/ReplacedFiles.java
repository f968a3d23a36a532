package org.signonce.guarantor.control.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;
import org.signonce.runtime.storage.CorruptDataException;

/**
 * Undoes the failed writes of Ratis 3.3.1, which renames its temporary file even after an error. On a full disk that replaces
 * the term and vote, or the configuration, with an empty file. A hard link keeps the last complete version of each, and needs
 * no space. Damage changes both names, so it is never taken for a failed write. Thread-safe.
 */
final class ReplacedFiles {
    private static final String CONFIGURATION_NAME = "raft-meta.conf";
    private static final List<String> LINKED_NAMES = List.of("raft-meta", CONFIGURATION_NAME);

    private final Path logDirectory;
    private final Path snapshotDirectory;

    ReplacedFiles(Path groupDirectory) {
        logDirectory = groupDirectory.resolve("current");
        snapshotDirectory = groupDirectory.resolve("sm");
    }

    /** Links the current versions, or throws if a write has failed. No message may reveal a term or a vote before this is durable. */
    synchronized void linkCurrentVersions() throws IOException {
        for (String name : LINKED_NAMES) {
            Path file = logDirectory.resolve(name);
            Path saved = getSavedFile(file);
            if (Files.exists(file) && !(Files.exists(saved) && Files.isSameFile(file, saved))) {
                replaceWithLink(saved, file);
            }
        }
    }

    /** Requires that Ratis is not running. */
    synchronized void undoFailedWrites() throws IOException {
        List<Path> snapshotFiles = listSnapshotFiles();
        for (String name : LINKED_NAMES) {
            Path file = logDirectory.resolve(name);
            Path saved = getSavedFile(file);
            if (!isEmptyFile(file)) {
                continue;
            }
            if (saved.toFile().length() > 0) {
                replaceWithLink(file, saved);
            } else if (name.equals(CONFIGURATION_NAME) && snapshotFiles.isEmpty()) {
                // Without a snapshot, the log has every configuration.
                Files.delete(file);
            } else {
                throw new CorruptDataException(file + " is empty");
            }
        }
        // Ratis writes this again from the first voters.
        deleteIfEmpty(logDirectory.resolve("raft-meta.bootstrap"));
        // A digest follows its snapshot, so an empty snapshot that has one is damaged.
        for (Path snapshot : snapshotFiles) {
            if (!MD5FileUtil.getDigestFileForFile(snapshot.toFile()).exists()) {
                deleteIfEmpty(snapshot);
            }
            deleteIfEmpty(MD5FileUtil.getDigestFileForFile(snapshot.toFile()).toPath());
        }
        linkCurrentVersions();
    }

    private List<Path> listSnapshotFiles() throws IOException {
        if (!Files.isDirectory(snapshotDirectory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(snapshotDirectory)) {
            return files.filter(file -> SimpleStateMachineStorage.SNAPSHOT_REGEX
                            .matcher(file.toFile().getName())
                            .matches())
                    .toList();
        }
    }

    /** Checks the link instead of {@code source}, which Ratis can replace at any time. */
    private static void replaceWithLink(Path target, Path source) throws IOException {
        Path link = target.resolveSibling("link.partial");
        Files.deleteIfExists(link);
        Files.createLink(link, source);
        if (Files.size(link) == 0) {
            throw new IOException("a failed write has emptied " + source);
        }
        Files.move(link, target, StandardCopyOption.ATOMIC_MOVE);
    }

    private static Path getSavedFile(Path file) {
        return file.resolveSibling(file.getFileName() + ".saved");
    }

    private static void deleteIfEmpty(Path file) throws IOException {
        if (isEmptyFile(file)) {
            Files.delete(file);
        }
    }

    private static boolean isEmptyFile(Path file) throws IOException {
        return Files.exists(file) && Files.size(file) == 0;
    }
}
