package org.signonce.systemtests;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import org.signonce.bench.BenchMain;
import org.signonce.runtime.config.Json;

/** The result of a {@code signonce} command that ran in this JVM. */
public record CommandResult(int exitCode, String stdout, String stderr) {
    /** Runs the command with the string form of each argument. */
    public static CommandResult runCommand(Object... arguments) {
        var stdout = new StringWriter();
        var stderr = new StringWriter();
        int exitCode = BenchMain.createCommandLine()
                .setOut(new PrintWriter(stdout, true))
                .setErr(new PrintWriter(stderr, true))
                .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
        return new CommandResult(exitCode, stdout.toString(), stderr.toString());
    }

    public CommandResult requireSuccess() {
        if (exitCode != 0) {
            throw new AssertionError("the command failed: " + this);
        }
        return this;
    }

    public JsonNode parseStdout() {
        return Json.parse("stdout", stdout, JsonNode.class);
    }
}
