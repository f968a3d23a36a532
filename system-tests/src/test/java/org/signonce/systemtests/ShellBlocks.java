package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.signonce.cluster.Deployment;

/** Runs the {@code sh} blocks of a Markdown page, with a launcher that uses this build's classes. */
final class ShellBlocks {
    private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

    private ShellBlocks() {}

    /**
     * Runs the blocks of {@code markdown} as one script in {@code directory}, asserts that it succeeds within ten
     * minutes, and returns its output. Deletes the cluster in {@code clusterDirectory} if the script has not.
     */
    static String runBlocks(String markdown, Path directory, Path clusterDirectory) throws Exception {
        Path launcher = Files.writeString(directory.resolve("signonce"), """
            #!/bin/sh
            exec '%s/bin/java' -XX:TieredStopAtLevel=1 -XX:+UseSerialGC --enable-native-access=ALL-UNNAMED \\
              --add-modules=jdk.incubator.vector -cp '%s' org.signonce.cli.SignonceCommand "$@"
            """.formatted(
                        System.getProperty("java.home"), System.getProperty("java.class.path")));
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        String script = SHELL_BLOCK
                .matcher(markdown)
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
        Path outputFile = directory.resolve("output.log");
        ProcessBuilder builder = new ProcessBuilder("bash", "-euo", "pipefail", "-c", script)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().remove("SIGNONCE_CLUSTER");
        builder.environment().put("NO_PROXY", "127.0.0.1");
        builder.environment().put("no_proxy", "127.0.0.1");

        Process shell = builder.start();
        try {
            boolean hasExited = shell.waitFor(10, TimeUnit.MINUTES);
            String output = Files.readString(outputFile);
            assertThat(hasExited && shell.exitValue() == 0).as(output).isTrue();
            return output;
        } finally {
            shell.destroyForcibly().waitFor();
            if (Deployment.exists(clusterDirectory)) {
                CommandResult.runCommand("cluster", "down", "--delete", "--cluster", clusterDirectory);
            }
        }
    }
}
