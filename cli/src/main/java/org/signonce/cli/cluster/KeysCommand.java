package org.signonce.cli.cluster;

import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ClusterOption;
import org.signonce.cli.common.Output;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.admin.KeyBackup;
import org.signonce.runtime.config.AtomicFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce keys}. */
@Command(name = "keys", description = "Back up and restore the keys and configuration in a cluster directory.")
public final class KeysCommand {
    private static final int MIN_PASSPHRASE_LENGTH = 12;

    /** The arguments of both commands. */
    @SuppressWarnings("NullAway.Init") // picocli injects the parameter.
    static final class BackupOptions {
        @Mixin
        final ClusterOption cluster = new ClusterOption();

        @Parameters(paramLabel = "FILE", description = "The encrypted backup.")
        Path file;

        @Option(
                names = "--passphrase-file",
                paramLabel = "FILE",
                description = "Holds the passphrase on its first line. Default: ask on the terminal.")
        private @Nullable Path passphraseFile;

        char[] readPassphrase(boolean requiresConfirmation) {
            if (passphraseFile != null) {
                return AtomicFiles.readPublic(passphraseFile)
                        .lines()
                        .findFirst()
                        .orElse("")
                        .toCharArray();
            }
            char[] passphrase = promptPassphrase("Passphrase: ");
            if (requiresConfirmation && !Arrays.equals(passphrase, promptPassphrase("Repeat it: "))) {
                throw new IllegalArgumentException("the passphrases differ");
            }
            return passphrase;
        }

        @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again without a terminal.
        private static char[] promptPassphrase(String prompt) {
            Console console = System.console();
            char[] passphrase = console == null ? null : console.readPassword("%s", prompt);
            if (passphrase == null) {
                throw new IllegalArgumentException(
                        "cannot read a passphrase from the terminal; pass --passphrase-file");
            }
            return passphrase;
        }
    }

    @Command(
            name = "backup",
            description = "Write the keys and configuration, and no data directory, to one encrypted file.")
    void writeBackup(@Mixin BackupOptions options, @Mixin Output output) throws IOException {
        Deployment deployment = Deployment.load(options.cluster.getDirectory());
        char[] passphrase = options.readPassphrase(/* requiresConfirmation= */ true);
        if (passphrase.length < MIN_PASSPHRASE_LENGTH) {
            throw new IllegalArgumentException("the passphrase needs at least %d characters, got %d"
                    .formatted(MIN_PASSPHRASE_LENGTH, passphrase.length));
        }
        KeyBackup.Summary summary = KeyBackup.writeBackup(deployment, options.file, passphrase);
        output.printResult(
                Map.of("backup_file", options.file, "files", summary.paths(), "omitted_files", summary.omittedPaths()),
                "Wrote %d files to %s. Keep it offline, apart from its passphrase."
                                .formatted(summary.paths().size(), options.file)
                        + (summary.omittedPaths().isEmpty()
                                ? ""
                                : "\nOmitted, as neither keys nor configuration: "
                                        + String.join(", ", summary.omittedPaths())));
    }

    @Command(name = "restore", description = "Create the cluster directory from a backup.")
    void restoreBackup(@Mixin BackupOptions options, @Mixin Output output) throws IOException {
        Path directory = options.cluster.getDirectory();
        Set<String> paths = KeyBackup.restoreBackup(
                options.file, directory, options.readPassphrase(/* requiresConfirmation= */ false));
        output.printResult(
                Map.of("directory", directory, "files", paths),
                "Restored %d files to %s".formatted(paths.size(), directory));
    }
}
