package org.signonce.cluster.local;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.signonce.runtime.config.FileNames;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A class data sharing archive of the JDK and library classes that nodes load, kept in the user's cache directory. The
 * first cluster records the classes, and later ones start with about 40% less CPU time. The archive leaves out
 * signonce's own classes, so a rebuild does not invalidate it.
 */
final class ClassDataArchive {
    private static final Logger LOG = LoggerFactory.getLogger(ClassDataArchive.class);
    private static final Duration DUMP_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RETENTION = Duration.ofDays(7);

    private final List<String> libraries = JvmOptions.listLibraries();
    private final Path file = getCacheDirectory().resolve(computeKey(libraries) + ".jsa");

    /** Returns the option that uses the archive or, if there is none, records the loaded classes in {@code listFile}. */
    String createJvmOption(Path listFile) {
        return Files.exists(file) ? "-XX:SharedArchiveFile=" + file : "-XX:DumpLoadedClassList=" + listFile;
    }

    /** Creates the archive if it is missing. A failure only makes later clusters start more slowly. */
    void createIfMissing(List<Path> listFiles) throws InterruptedException {
        List<Path> recorded = listFiles.stream().filter(Files::exists).toList();
        if (Files.exists(file) || recorded.isEmpty()) {
            return;
        }
        try {
            Files.createDirectories(getCacheDirectory());
            deleteExpiredFiles();
            dumpArchive(mergeClassLists(recorded));
        } catch (IOException e) {
            LOG.debug("Could not create {}", file, e);
        }
    }

    private static List<String> mergeClassLists(List<Path> listFiles) throws IOException {
        List<String> lines = new ArrayList<>();
        for (Path listFile : listFiles) {
            // The JVM is still writing the list, so its last line may be incomplete.
            String text = Files.readString(listFile);
            text.substring(0, text.lastIndexOf('\n') + 1).lines().forEach(lines::add);
        }
        return lines.stream()
                .filter(line -> !line.startsWith("#") && !line.contains("org/signonce"))
                .map(line -> line.replaceFirst(" id: .*", ""))
                .distinct()
                .toList();
    }

    private void dumpArchive(List<String> classList) throws IOException, InterruptedException {
        Path listFile = Files.write(Files.createTempFile(getCacheDirectory(), "classes", ".partial"), classList);
        Path partialFile = Files.createTempFile(getCacheDirectory(), "archive", ".partial");
        List<String> command = new ArrayList<>(List.of(JvmOptions.getJavaExecutable(), "-Xshare:dump"));
        command.addAll(JvmOptions.REQUIRED);
        command.addAll(List.of("-XX:SharedClassListFile=" + listFile, "-XX:SharedArchiveFile=" + partialFile));
        command.addAll(List.of("-cp", String.join(File.pathSeparator, libraries)));
        Process dump = new ProcessBuilder(command)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
        try {
            if (dump.waitFor(DUMP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS) && dump.exitValue() == 0) {
                Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
            }
        } finally {
            dump.destroyForcibly();
            Files.deleteIfExists(listFile);
            Files.deleteIfExists(partialFile);
        }
    }

    private static void deleteExpiredFiles() throws IOException {
        try (Stream<Path> files = Files.list(getCacheDirectory())) {
            for (Path old : files.toList()) {
                if (System.currentTimeMillis() - old.toFile().lastModified() > RETENTION.toMillis()) {
                    Files.deleteIfExists(old);
                }
            }
        }
    }

    private static Path getCacheDirectory() {
        String home = System.getProperty("user.home");
        String cacheHome = Objects.requireNonNullElse(System.getenv("XDG_CACHE_HOME"), "");
        return FileNames.parsePath(cacheHome.isEmpty() ? home + "/.cache" : cacheHome)
                .resolve("signonce", "cds");
    }

    /** Covers everything that the JVM compares before it maps an archive. */
    private static UUID computeKey(List<String> libraries) {
        var text = new StringBuilder(JvmOptions.getJavaExecutable() + Runtime.version() + JvmOptions.REQUIRED);
        for (String library : libraries) {
            var jar = new File(library);
            text.append(library).append(jar.length()).append(jar.lastModified());
        }
        return UUID.nameUUIDFromBytes(text.toString().getBytes(StandardCharsets.UTF_8));
    }
}
