package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.cli.SignonceCommand;

class DemoSignalTest {
    private static final int SIGTERM_EXIT_CODE = 143;

    @TempDir
    Path directory;

    @Test
    void signalDuringStartUpLeavesNoProcessAndNoFile() throws Exception {
        Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
        Path logFile = directory.resolve("demo.log");
        Process demo = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-modules=jdk.incubator.vector",
                        "-Djava.io.tmpdir=" + temporaryDirectory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        SignonceCommand.class.getName(),
                        "demo")
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            ClusterExtension.waitUntil(
                    "the first nodes run",
                    () -> !demo.isAlive() || demo.children().count() > 2);
            List<ProcessHandle> children = demo.children().toList();
            demo.destroy();

            assertThat(demo.waitFor(ClusterExtension.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();
            assertThat(demo.exitValue()).as(Files.readString(logFile)).isEqualTo(SIGTERM_EXIT_CODE);
            ClusterExtension.waitUntil(
                    "the children have exited", () -> children.stream().noneMatch(ProcessHandle::isAlive));
            try (Stream<Path> files = Files.list(temporaryDirectory)) {
                assertThat(files)
                        .as(Files.readString(logFile))
                        .noneMatch(file -> file.getFileName().toString().startsWith("signonce-demo-"));
            }
        } finally {
            demo.destroyForcibly();
        }
    }
}
