package org.signonce.systemtests;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.signonce.systemtests.Processes.runProcess;

import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.signonce.cluster.Directories;

/** The previous release, built from the git history. Test JVMs share one build under {@code target}. */
record Release(Path directory) {
    static final String VERSION = "0.2.0";
    static final String COMMIT = "e7ea293";
    private static final Path CHECKOUT = Path.of("..").toAbsolutePath().normalize();

    /** Builds the launcher's libraries and the TypeScript SDK, unless an earlier test has. */
    static Release build() throws Exception {
        assumeTrue(hasCommit(), "the sources are not a git checkout that holds commit " + COMMIT);
        Path directory = Path.of("target", "release-" + COMMIT).toAbsolutePath();
        Path stampFile = directory.resolve("built");
        try (FileChannel channel = FileChannel.open(Path.of(directory + ".lock"), CREATE, WRITE);
                FileLock _ = channel.lock()) {
            if (!Files.exists(stampFile)) {
                Directories.deleteRecursively(directory);
                Path archive = Files.createDirectories(directory).resolve("sources.tar");
                runProcess(CHECKOUT, "git", "archive", "--output", archive, COMMIT);
                runProcess(directory, "tar", "--extract", "--file", archive);
                runProcess(directory, directory.resolve("signonce"), "version");
                runProcess(directory.resolve("sdk/typescript"), "npm", "ci", "--prefer-offline");
                Files.createFile(stampFile);
            }
        }
        return new Release(directory);
    }

    /** Runs the release's {@code signonce} command, which must succeed, and returns its output. */
    String runCommand(Path workingDirectory, Object... arguments) throws Exception {
        return runProcess(
                workingDirectory,
                Stream.concat(Stream.of(directory.resolve("signonce")), Stream.of(arguments))
                        .toArray());
    }

    String getClassPath() {
        return directory.resolve("cli/target/lib") + "/*";
    }

    private static boolean hasCommit() throws Exception {
        return new ProcessBuilder("git", "cat-file", "-e", COMMIT + "^{commit}")
                        .directory(CHECKOUT.toFile())
                        .redirectError(Redirect.DISCARD)
                        .start()
                        .waitFor()
                == 0;
    }
}
