package org.signonce.cli.common;

import java.io.Console;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.config.KeyReader;
import org.signonce.runtime.config.Passphrases;
import picocli.CommandLine.Model.CommandSpec;

/** A command's passphrases: from the files of an option, or else from an environment variable, or else from the terminal. */
public final class PassphraseInput implements KeyReader.PassphraseSource {
    /** The root command defines this option, and every command inherits it. */
    public static final String OPTION_NAME = "--passphrase-file";

    private final String optionName;
    private final List<Path> files;
    private final String variableName;

    /** A file may be a pipe, so it is read once. */
    private @Nullable List<String> givenPassphrases;

    public PassphraseInput(String optionName, List<Path> files, String variableName) {
        this.optionName = optionName;
        this.files = files;
        this.variableName = variableName;
    }

    public static PassphraseInput ofCommand(CommandSpec command) {
        List<Path> files = command.root().findOption(OPTION_NAME).getValue();
        return new PassphraseInput(OPTION_NAME, files == null ? List.of() : files, Passphrases.VARIABLE);
    }

    @Override
    public List<String> listPassphrases(Path keyFile) {
        return listGivenPassphrases().isEmpty()
                ? promptPassphrase("Passphrase for %s: ".formatted(keyFile)).stream()
                        .toList()
                : listGivenPassphrases();
    }

    /** Returns exactly one passphrase. */
    public String readPassphrase(String prompt) {
        List<String> passphrases = listGivenPassphrases();
        if (passphrases.size() > 1) {
            throw new IllegalArgumentException(
                    "this command takes one %s, got %d".formatted(optionName, passphrases.size()));
        }
        return passphrases.stream()
                .findFirst()
                .or(() -> promptPassphrase(prompt))
                .orElseThrow(() -> new CommandException(
                        ExitCode.USAGE,
                        "passphrase_required",
                        "cannot read a passphrase from the terminal; pass %s, or set %s_FILE"
                                .formatted(optionName, variableName)));
    }

    /** Returns a passphrase to encrypt with. On a terminal, the user enters it twice. */
    public String readNewPassphrase() {
        String passphrase = Passphrases.requireUsable(readPassphrase("New passphrase: "));
        if (listGivenPassphrases().isEmpty() && !passphrase.equals(readPassphrase("Repeat it: "))) {
            throw new IllegalArgumentException("the passphrases differ");
        }
        return passphrase;
    }

    private synchronized List<String> listGivenPassphrases() {
        if (givenPassphrases == null) {
            givenPassphrases = files.isEmpty()
                    ? Passphrases.findInEnvironment(variableName).stream().toList()
                    : files.stream().map(Passphrases::readFile).toList();
        }
        return givenPassphrases;
    }

    @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again without a terminal.
    private static Optional<String> promptPassphrase(String prompt) {
        Console console = System.console();
        return Optional.ofNullable(console == null ? null : console.readPassword("%s", prompt))
                .map(String::new);
    }
}
