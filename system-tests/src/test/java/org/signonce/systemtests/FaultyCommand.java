package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.signonce.cli.SignonceCommand;
import org.signonce.cli.common.ExitCode;
import org.signonce.cluster.local.JvmOptions;
import org.signonce.runtime.config.Json;

/** Runs one command under each fault after which the manual says to repeat it, and then to its end. */
final class FaultyCommand {
    private final Path recordDirectory;
    private final String[] arguments;

    /** {@code recordDirectory} holds the files that the command writes before and between its effects. */
    FaultyCommand(Path recordDirectory, Object... arguments) {
        this.recordDirectory = recordDirectory;
        this.arguments = Stream.concat(Stream.of(arguments), Stream.of("--output=json"))
                .map(String::valueOf)
                .toArray(String[]::new);
    }

    /** Returns the result of the first run that succeeds. A concurrent run must be refused. */
    JsonNode repeatUntilSuccess() throws Exception {
        return repeatUntilSuccess(/* isIdempotent= */ false);
    }

    /** If {@code isIdempotent}, a concurrent run may also succeed. */
    JsonNode repeatUntilSuccess(boolean isIdempotent) throws Exception {
        ClusterExtension.waitUntil("a run writes no further file", () -> !killAtNextWrite());
        return runBesideEqualCommand(isIdempotent);
    }

    /** Returns false if the process wrote no file, and so ran until it failed to write its result. */
    private boolean killAtNextWrite() throws Exception {
        Map<Path, String> files = readFiles();
        List<String> command =
                new ArrayList<>(List.of(JvmOptions.getJavaExecutable(), "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
        command.addAll(JvmOptions.REQUIRED);
        Collections.addAll(command, "-cp", JvmOptions.getClassPath(), SignonceCommand.class.getName());
        Collections.addAll(command, arguments);
        Process process = new ProcessBuilder(command).start();
        try {
            process.getInputStream().close();
            long startNanos = System.nanoTime();
            while (!process.waitFor(1, TimeUnit.MILLISECONDS)) {
                if (!readFiles().equals(files)) {
                    return true;
                }
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                        .as("run time of %s", List.of(arguments))
                        .isLessThan(ClusterExtension.TIMEOUT);
            }
            assertThat(new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8))
                    .contains("output_failed");
            assertThat(process.exitValue()).isEqualTo(ExitCode.ERROR);
            return false;
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private JsonNode runBesideEqualCommand(boolean isIdempotent) throws IOException {
        List<CommandResult> concurrentResults = new ArrayList<>();
        var stderr = new StringWriter();
        var stdout = new StringWriter() {
            @Override
            public void flush() {
                if (concurrentResults.isEmpty()) {
                    concurrentResults.add(CommandResult.runCommand((Object[]) arguments));
                }
            }
        };
        int exitCode = SignonceCommand.createCommandLine()
                .setOut(new PrintWriter(stdout))
                .setErr(new PrintWriter(stderr))
                .execute(arguments);
        assertThat(exitCode).as(stderr.toString()).isZero();
        if (!isIdempotent || concurrentResults.getFirst().exitCode() != ExitCode.OK) {
            assertThat(concurrentResults.getFirst().stderr()).containsAnyOf("command_running", "directory_locked");
        }
        assertThat(readFiles().keySet())
                .map(Path::toString)
                .noneMatch(name -> name.contains(".retry-") || name.endsWith(".next"));
        return Json.parse("stdout", stdout.toString(), JsonNode.class);
    }

    private Map<Path, String> readFiles() throws IOException {
        Map<Path, String> contents = new HashMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(recordDirectory, "*.{json,key,next}")) {
            for (Path file : files) {
                try {
                    contents.put(file, Files.readString(file));
                } catch (NoSuchFileException deleted) {
                    // The command has deleted it since the listing.
                }
            }
        }
        return contents;
    }
}
