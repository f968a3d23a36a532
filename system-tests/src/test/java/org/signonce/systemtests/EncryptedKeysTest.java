package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cluster.KeyFiles;

/** The commands of administrators and wallets work on a running network whose key files are all encrypted, and leave them so. */
class EncryptedKeysTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallTopology()
            .operators(1)
            .committeeSize(1)
            .threshold(1)
            .ledgerMirrors(false)
            .build());

    private Path passphraseFile;

    @Test
    void commandsReadEncryptedKeysAndWriteNoPlainOne() throws Exception {
        Path directory = CLUSTER.createDirectory("user");
        passphraseFile = Files.writeString(directory.resolve("passphrase"), "correct horse battery staple\r\n");
        Path wallet = directory.resolve("wallet");
        Path restored = directory.resolve("restored");
        runCommand(Stream.concat(Stream.of("keys", "encrypt"), listKeyFiles().stream())
                .toArray());
        assertThat(CLUSTER.runCommand("shard", "list").stderr()).contains("is encrypted");

        runOnCluster("shard", "list");
        runOnCluster("certificate", "renew");
        runOnCluster("certificate", "replace-ca");
        runOnCluster("acquirer", "rotate-key");
        runOnCluster("wallet", "create", "--encrypt", "-w", wallet);
        runCommand("wallet", "fund", "--issue", "--amount", 500, "-w", wallet);
        runOnCluster("wallet", "restore", "--key-file", wallet.resolve("owner.key"), "-w", restored);

        assertThat(Stream.concat(listKeyFiles().stream(), Stream.of(restored.resolve("owner.key"))))
                .hasSizeGreaterThan(12)
                .allSatisfy(file -> assertThat(file).content().contains("BEGIN ENCRYPTED PRIVATE KEY"));
        waitUntil(
                "the restored wallet pays",
                () -> CommandResult.runCommand(
                                        "wallet",
                                        "pay",
                                        "--amount",
                                        280,
                                        "-w",
                                        restored,
                                        "--passphrase-file",
                                        passphraseFile)
                                .exitCode()
                        == 0);
    }

    private static List<Path> listKeyFiles() throws Exception {
        List<Path> keyFiles = new ArrayList<>();
        try (Stream<Path> files = Files.walk(CLUSTER.getDeployment().getOrganizationsDirectory())) {
            for (Path file : files.toList()) {
                if (KeyFiles.holdsSecret(file)) {
                    keyFiles.add(file);
                }
            }
        }
        return keyFiles;
    }

    private void runOnCluster(Object... arguments) {
        runCommand(Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--cluster", CLUSTER.getDeployment().directory()))
                .toArray());
    }

    private void runCommand(Object... arguments) {
        CommandResult.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--passphrase-file", passphraseFile))
                        .toArray())
                .requireSuccess();
    }
}
