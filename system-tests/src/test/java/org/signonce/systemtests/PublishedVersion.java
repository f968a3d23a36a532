package org.signonce.systemtests;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.signonce.systemtests.Processes.runProcess;

import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.signonce.client.Wallet;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.Directories;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.crypto.PublicKey;

/** A release from which a network upgrades, built from the git history. Test JVMs share one build under {@code target}. */
record PublishedVersion(String version, String commit) {
    static final PublishedVersion PREVIOUS = new PublishedVersion("0.5.0", "6fb9c58e");

    private static final Path CHECKOUT = Path.of("..").toAbsolutePath().normalize();

    /** Builds the launcher's libraries and the TypeScript SDK, unless an earlier test has. */
    PublishedVersion build() throws Exception {
        Path directory = directory();
        Path stampFile = directory.resolve("built");
        try (FileChannel channel = FileChannel.open(Path.of(directory + ".lock"), CREATE, WRITE);
                FileLock _ = channel.lock()) {
            if (!Files.exists(stampFile)) {
                Directories.deleteRecursively(directory);
                Path archive = Files.createDirectories(directory).resolve("sources.tar");
                runProcess(CHECKOUT, "git", "archive", "--output", archive, commit);
                runProcess(directory, "tar", "--extract", "--file", archive);
                runProcess(directory, directory.resolve("signonce"), "version");
                runProcess(directory.resolve("sdk/typescript"), "npm", "ci", "--prefer-offline");
                Files.createFile(stampFile);
            }
        }
        return this;
    }

    Path directory() {
        return Path.of("target", "release-" + commit).toAbsolutePath();
    }

    /** Runs the release's {@code signonce} command, which must succeed, and returns its output. */
    String runCommand(Path workingDirectory, Object... arguments) throws Exception {
        return runProcess(
                workingDirectory,
                Stream.concat(Stream.of(directory().resolve("signonce")), Stream.of(arguments))
                        .toArray());
    }

    /** Creates a merchant, and writes the API key of its first terminal to {@code terminal.key} in {@code directory}. */
    GatewayCredential createTerminal(Deployment deployment, Path directory) throws Exception {
        Path cluster = deployment.directory();
        runCommand(directory, "merchant", "create", "--cluster", cluster, "--key-file", "merchant.key");
        PublicKey merchant = Wallet.readKey(directory.resolve("merchant.key")).getPublicKey();
        runCommand(
                directory,
                "merchant",
                "api-key",
                "--cluster",
                cluster,
                "--merchant",
                merchant,
                "--terminal",
                1,
                "--write",
                "terminal.key");
        return GatewayCredential.parseApiKey(
                Files.readString(directory.resolve("terminal.key")).strip());
    }

    String getClassPath() {
        return directory().resolve("cli/target/lib") + "/*";
    }
}
