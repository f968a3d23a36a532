package org.signonce.bench;

import org.signonce.cli.SignonceCommand;
import picocli.CommandLine;

/** The {@code signonce} command with {@code bench} and {@code check}, which no server has on its class path. */
public final class BenchMain {
    private BenchMain() {}

    public static CommandLine createCommandLine() {
        return SignonceCommand.createCommandLine(new BenchCommand(), new CheckCommand());
    }

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }
}
