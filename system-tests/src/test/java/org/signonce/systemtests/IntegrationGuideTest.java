package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.cluster.Deployment;

/** Runs the shell blocks of the integration guide, with a launcher that uses this build's classes. */
class IntegrationGuideTest {
    private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

    @Test
    void commandsTakeAPaymentWithinTenMinutes(@TempDir Path directory) throws Exception {
        Path launcher = Files.writeString(directory.resolve("signonce"), """
            #!/bin/sh
            exec '%s/bin/java' -XX:TieredStopAtLevel=1 -XX:+UseSerialGC --enable-native-access=ALL-UNNAMED \\
              --add-modules=jdk.incubator.vector -cp '%s' org.signonce.cli.SignonceCommand "$@"
            """.formatted(
                        System.getProperty("java.home"), System.getProperty("java.class.path")));
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        String script = SHELL_BLOCK
                .matcher(Files.readString(Path.of("..", "docs", "integration-guide.md")))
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
            assertThat(output)
                    .containsSubsequence(
                            "\"status\": \"accepted\"",
                            "\"refunded_amount\": 80",
                            "\"closing_balance\"",
                            ",-80,200",
                            ",280,280",
                            "\"balance\": 200");
        } finally {
            shell.destroyForcibly().waitFor();
            Path clusterDirectory = directory.resolve(".signonce/guide/cluster");
            if (Deployment.exists(clusterDirectory)) {
                CommandResult.runCommand("cluster", "down", "--delete", "--cluster", clusterDirectory);
            }
        }
    }
}
