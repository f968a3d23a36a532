package org.signonce.cli.common;

import java.io.PrintWriter;
import org.signonce.runtime.config.Json;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The mixin through which every command prints: results to stdout, progress to stderr. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class Output {
    static final String OPTION_NAME = "--output";

    enum Format {
        TEXT,
        JSON
    }

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = {"-o", OPTION_NAME},
            paramLabel = "FORMAT",
            defaultValue = "text",
            description = "Result format: text (default) or json.")
    private Format format;

    public boolean isJson() {
        return format == Format.JSON;
    }

    /** Prints {@code value} as one line of JSON with snake_case keys, or {@code text}, according to the format. Throws if that fails. */
    public void printResult(Object value, String text) {
        PrintWriter out = command.commandLine().getOut();
        out.println(isJson() ? formatJson(value) : text.stripTrailing());
        if (out.checkError()) {
            throw new CommandException(
                    ExitCode.ERROR,
                    "output_failed",
                    "the command has run, but its result could not be written to stdout");
        }
    }

    static String formatJson(Object value) {
        return Json.getMapper().valueToTree(value).toString();
    }

    public void printProgress(String message) {
        PrintWriter err = command.commandLine().getErr();
        err.println(message);
        err.flush();
    }
}
