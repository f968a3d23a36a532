package org.signonce.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import picocli.CommandLine;

/** The result of a command that ran in this JVM. */
public record CommandOutcome(int exitCode, String stdout, String stderr) {
    public static CommandOutcome runCommand(Object... arguments) {
        return runCommandLine(SignonceCommand.createCommandLine(), arguments);
    }

    public static CommandOutcome runCommandLine(CommandLine commandLine, Object... arguments) {
        var stdout = new StringWriter();
        var stderr = new StringWriter();
        int exitCode = commandLine
                .setOut(new PrintWriter(stdout, true))
                .setErr(new PrintWriter(stderr, true))
                .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
        return new CommandOutcome(exitCode, stdout.toString(), stderr.toString());
    }

    public CommandOutcome requireSuccess() {
        assertThat(exitCode).as(stderr).isZero();
        return this;
    }
}
