package org.signonce.cluster.admin;

import java.io.IOException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.signonce.cluster.KeyFiles;
import org.signonce.cluster.OrganizationDirectory;
import org.signonce.runtime.config.AtomicFiles;

/** Selects the files of a key backup: configuration by its name, and keys by their content, at any depth. */
final class BackupFiles extends SimpleFileVisitor<Path> {
    /** No component starts with a dot, which excludes retry records. */
    private static final Pattern CONFIGURATION_PATH =
            Pattern.compile("([^./][^/]*/){0,2}[^./][^/]*\\.(json|pem|key|secret)");
    /** What nodes and commands write for themselves, and write again when it is missing. */
    private static final Pattern TRANSIENT_PATH = Pattern.compile(
            "nodes/[^/]+/(node\\.log|node\\.pid|classes\\.list)|nodes/console/.*|(.*/)?(\\.retry[^/]*|revocations\\.json\\.lock|sample-merchant\\.pub)");

    private static final Pattern DATA_PATH = Pattern.compile("nodes/[^/]+/" + OrganizationDirectory.DATA_DIRECTORY);

    /** The text of each selected file by its relative path. */
    final Map<String, String> contents = new TreeMap<>();

    final Set<String> omittedPaths = new TreeSet<>();

    private final Path directory;

    private BackupFiles(Path directory) {
        this.directory = directory;
    }

    static BackupFiles readDirectory(Path directory) throws IOException {
        var files = new BackupFiles(directory.toRealPath());
        Files.walkFileTree(files.directory, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, files);
        return files;
    }

    @Override
    public FileVisitResult preVisitDirectory(Path subdirectory, BasicFileAttributes attributes) {
        return isDataDirectory(subdirectory) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
        String path = directory.relativize(file).toString();
        if ((attributes.isRegularFile() && CONFIGURATION_PATH.matcher(path).matches())
                || (Files.isReadable(file) && KeyFiles.holdsSecret(file))) {
            contents.put(path, AtomicFiles.readPublic(file));
        } else if (!TRANSIENT_PATH.matcher(path).matches()) {
            omittedPaths.add(path);
        }
        return FileVisitResult.CONTINUE;
    }

    /** A directory such as {@code lost+found} may be unreadable. */
    @Override
    public FileVisitResult visitFileFailed(Path file, IOException exception) throws IOException {
        if (isDataDirectory(file) || exception instanceof FileSystemLoopException || file.endsWith("lost+found")) {
            return FileVisitResult.CONTINUE;
        }
        throw exception;
    }

    private boolean isDataDirectory(Path path) {
        return DATA_PATH.matcher(directory.relativize(path).toString()).matches();
    }
}
