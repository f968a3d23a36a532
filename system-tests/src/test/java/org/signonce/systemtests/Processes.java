package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Runs external programs. */
final class Processes {
    private static final long PROCESS_TIMEOUT_MINUTES = 15;

    private Processes() {}

    /** Returns the output of a command that must succeed. */
    static String runProcess(Path directory, Object... command) throws Exception {
        Path outputFile = Files.createTempFile("signonce-output-", ".log");
        ProcessBuilder builder = new ProcessBuilder(
                        Arrays.stream(command).map(String::valueOf).toList())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process process = builder.start();
        try {
            boolean exited = process.waitFor(PROCESS_TIMEOUT_MINUTES, TimeUnit.MINUTES);
            String output = Files.readString(outputFile);
            assertThat(exited && process.exitValue() == 0)
                    .as("%s succeeds; its output is:%n%s", builder.command(), output)
                    .isTrue();
            return output;
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
            Files.delete(outputFile);
        }
    }
}
