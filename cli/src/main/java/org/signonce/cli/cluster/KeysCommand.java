package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ClusterOption;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.PassphraseInput;
import org.signonce.client.Wallet;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.KeyFiles;
import org.signonce.cluster.OrganizationDirectory;
import org.signonce.cluster.admin.KeyBackup;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.KeyEncryption;
import org.signonce.runtime.config.KeyFileChange;
import org.signonce.runtime.config.KeyReader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code signonce keys}. */
@Command(
        name = "keys",
        description = "Encrypt key files with a passphrase, and back up the keys of a cluster directory.")
@SuppressWarnings("NullAway.Init") // picocli injects the specification.
public final class KeysCommand {
    private static final String NEW_PASSPHRASE_OPTION = "--new-passphrase-file";
    private static final String FILE_HELP = "A key file, or a wallet's directory.";

    @Spec
    private CommandSpec command;

    /** The arguments of {@code backup} and {@code restore}. */
    @SuppressWarnings("NullAway.Init") // picocli injects the parameter.
    static final class BackupOptions {
        @Mixin
        final ClusterOption cluster = new ClusterOption();

        @Parameters(paramLabel = "FILE", description = "The encrypted backup.")
        Path file;
    }

    @Command(
            name = "backup",
            description = "Write the keys and configuration, and no data directory, to one encrypted file.")
    void writeBackup(@Mixin BackupOptions options, @Mixin Output output) throws IOException {
        Deployment deployment = Deployment.load(options.cluster.getDirectory());
        char[] passphrase =
                PassphraseInput.ofCommand(command).readNewPassphrase().toCharArray();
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
                options.file,
                directory,
                PassphraseInput.ofCommand(command)
                        .readPassphrase("Passphrase: ")
                        .toCharArray());
        output.printResult(
                Map.of("directory", directory, "files", paths),
                "Restored %d files to %s".formatted(paths.size(), directory));
    }

    @Command(name = "encrypt", description = "Encrypt key files with a passphrase, as PKCS #8.")
    void encryptFiles(
            @Parameters(paramLabel = "FILE", arity = "1..*", description = FILE_HELP) List<Path> paths,
            @Mixin Output output)
            throws IOException {
        List<Path> files = resolveKeyFiles(paths);
        files.forEach(KeysCommand::requireNoNodeFile);
        String passphrase = PassphraseInput.ofCommand(command).readNewPassphrase();
        var refusingReader = new KeyReader(file -> {
            throw new IllegalArgumentException(
                    "%s is encrypted with another passphrase; use 'signonce keys change-passphrase'".formatted(file));
        });
        applyChanges(
                files, file -> KeyFileChange.prepareEncryption(file, refusingReader, passphrase), "Encrypted", output);
    }

    @Command(name = "decrypt", description = "Store encrypted key files without a passphrase.")
    void decryptFiles(
            @Parameters(paramLabel = "FILE", arity = "1..*", description = FILE_HELP) List<Path> paths,
            @Mixin Output output)
            throws IOException {
        applyChanges(
                resolveKeyFiles(paths),
                file -> KeyFileChange.prepareDecryption(file, KeyReader.getCurrent()),
                "Decrypted",
                output);
    }

    @Command(name = "change-passphrase", description = "Encrypt encrypted key files with another passphrase.")
    void changePassphrase(
            @Parameters(paramLabel = "FILE", arity = "1..*", description = FILE_HELP) List<Path> paths,
            @Option(
                            names = NEW_PASSPHRASE_OPTION,
                            paramLabel = "FILE",
                            description =
                                    "Its first line is the new passphrase. Default: SIGNONCE_NEW_PASSPHRASE_FILE, SIGNONCE_NEW_PASSPHRASE, or a prompt.")
                    @Nullable
                    Path newPassphraseFile,
            @Mixin Output output)
            throws IOException {
        List<Path> files = resolveKeyFiles(paths);
        for (Path file : files) {
            if (!KeyEncryption.isEncrypted(AtomicFiles.readPrivate(file))) {
                throw new IllegalArgumentException("%s is not encrypted; use 'signonce keys encrypt'".formatted(file));
            }
        }
        String passphrase = new PassphraseInput(
                        NEW_PASSPHRASE_OPTION,
                        Stream.ofNullable(newPassphraseFile).toList(),
                        "SIGNONCE_NEW_PASSPHRASE")
                .readNewPassphrase();
        applyChanges(
                files,
                file -> KeyFileChange.prepareEncryption(file, KeyReader.getCurrent(), passphrase),
                "Changed the passphrase of",
                output);
    }

    @FunctionalInterface
    private interface ChangePreparer {
        KeyFileChange prepareChange(Path file) throws IOException;
    }

    /** Prepares every change before the first write, so that a wrong passphrase or file changes nothing. */
    private static void applyChanges(List<Path> files, ChangePreparer preparer, String verb, Output output)
            throws IOException {
        record FileResult(Path file, boolean changed, List<Path> plainCopies) {}
        List<KeyFileChange> changes = new ArrayList<>();
        for (Path file : files) {
            changes.add(preparer.prepareChange(file));
        }
        List<FileResult> results = new ArrayList<>();
        var text = new StringJoiner("\n");
        for (KeyFileChange change : changes) {
            List<Path> plainCopies = change.applyChange().stream()
                    .filter(copy -> !files.contains(copy))
                    .toList();
            results.add(new FileResult(change.getFile(), change.changesFile(), plainCopies));
            text.add((change.changesFile() ? verb : "Already done:") + " " + change.getFile());
            plainCopies.forEach(
                    copy -> text.add("warning: %s still holds the plain key; delete or encrypt it".formatted(copy)));
        }
        output.printResult(Map.of("files", results), text.toString());
    }

    /** Returns each file once, whatever its names. */
    private static List<Path> resolveKeyFiles(List<Path> paths) throws IOException {
        Set<Path> files = new LinkedHashSet<>();
        for (Path path : paths) {
            Path file = (Files.isDirectory(path) ? path.resolve(Wallet.KEY_FILE_NAME) : path).toRealPath();
            if (!KeyFiles.holdsSecret(file)) {
                throw new IllegalArgumentException("%s holds no private key".formatted(file));
            }
            files.add(file);
        }
        return List.copyOf(files);
    }

    private static void requireNoNodeFile(Path file) {
        if (Files.exists(file.resolveSibling(OrganizationDirectory.CONFIG_FILE))) {
            throw new IllegalArgumentException(
                    "%s is in a node's directory; a node restarts unattended, so its keys stay unencrypted"
                            .formatted(file));
        }
    }
}
