package org.signonce.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.cli.CommandOutcome.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.KeyFiles;
import org.signonce.cluster.TokenFiles;
import org.signonce.runtime.config.AtomicFiles;

/** No command overwrites a key, and a backup holds every key. */
class KeyProtectionTest {
    @TempDir
    Path directory;

    private Path cluster;

    @BeforeEach
    void createCluster() throws IOException {
        cluster = directory.resolve("cluster");
        Files.writeString(directory.resolve("hosts"), "127.0.0.1\n");
        Files.writeString(
                directory.resolve("topology.json"), "{\"operators\": 1, \"committee_size\": 1, \"threshold\": 1}");
        generateCluster(cluster).requireSuccess();
    }

    @ParameterizedTest
    @ValueSource(strings = {"api-key --merchant KEY --write", "report --merchant KEY --write", "endpoints --write-ca"})
    void outputReplacesNoFileOfAnotherKind(String command) throws IOException {
        String merchant = createAccount(cluster.resolve("merchant.key"));
        for (String name : List.of(
                "merchant.key",
                "organizations/acquirer/ca.pem",
                "nodes/gateway-0-0/tls.pem",
                "organizations/acquirer/revocations.json")) {
            Path file = cluster.resolve(name);
            String content = Files.readString(file);
            List<Object> arguments =
                    new ArrayList<>(List.of(("merchant " + command.replace("KEY", merchant)).split(" ", -1)));
            Collections.addAll(arguments, file, "--cluster", cluster);

            assertThat(runCommand(arguments.toArray()).stderr()).contains("already exists: " + file);
            assertThat(file).hasContent(content);
        }
    }

    @Test
    void outputReplacesItsPreviousVersion() {
        String merchant = createAccount(directory.resolve("merchant.key"));
        for (int terminalId = 1; terminalId <= 2; terminalId++) {
            runCommand(
                            "merchant",
                            "api-key",
                            "--offline",
                            "--merchant",
                            merchant,
                            "--terminal",
                            terminalId,
                            "--write",
                            directory.resolve("api.key"),
                            "--cluster",
                            cluster)
                    .requireSuccess();
            runCommand("merchant", "endpoints", "--write-ca", directory.resolve("ca.pem"), "--cluster", cluster)
                    .requireSuccess();
        }
        assertThat(directory.resolve("api.key")).content().contains("_2_");
    }

    @Test
    void backupHoldsEveryKeyAndNamesTheOtherFiles() throws IOException {
        List<String> keyNames = List.of(
                "treasury",
                "treasury.json",
                ".keys/treasury.key.2027",
                "organizations/operator-0/accounts/bond.key",
                "organizations/acquirer/signing.key.next");
        List<String> accounts = keyNames.stream()
                .map(name -> createAccount(cluster.resolve(name)))
                .toList();
        Files.writeString(cluster.resolve("notes.txt"), "text");
        AtomicFiles.writePublic(cluster.resolve("nodes/operator-0-0/data/identity.json"), "{}");
        Path passphraseFile = Files.writeString(directory.resolve("passphrase"), "a long passphrase");
        Path backup = directory.resolve("backup");
        Path restored = directory.resolve("restored");

        assertThat(runCommand("keys", "backup", backup, "--passphrase-file", passphraseFile, "--cluster", cluster)
                        .requireSuccess()
                        .stdout())
                .endsWith("configuration: notes.txt\n");
        runCommand("keys", "restore", backup, "--passphrase-file", passphraseFile, "--cluster", restored)
                .requireSuccess();

        assertThat(keyNames).map(name -> createAccount(restored.resolve(name))).isEqualTo(accounts);
        assertThat(restored.resolve("nodes/operator-0-0/data")).doesNotExist();
    }

    @Test
    void revocationThatNoGatewayChecksNeedsTheOfflineOption() throws IOException {
        String merchant = "--merchant=" + createAccount(directory.resolve("merchant.key"));
        TokenFiles files = TokenFiles.ofDirectory(cluster.resolve("organizations/acquirer"));
        String secret = "--token-secret=" + files.secretFile();

        CommandOutcome unanswered = runCommand("merchant", "revoke-key", merchant, "--cluster", cluster);
        CommandOutcome unconnected =
                runCommand("merchant", "revoke-key", merchant, secret, "--network", directory.resolve("absent.json"));

        assertThat(unanswered.stderr()).contains("nothing was revoked", "Repeat the command");
        assertThat(unconnected.stderr()).contains("nothing was revoked", "--offline");
        assertThat(files.readRevocations()).isEmpty();
        assertThat(runCommand("merchant", "revoke-key", merchant, secret, "--offline")
                        .requireSuccess()
                        .stdout())
                .contains("the key may still work")
                .doesNotContain("Revoked.");
        assertThat(files.readRevocations()).hasSize(1);
    }

    @Test
    void concurrentCommandsCreateOneKey() throws Exception {
        Path keyFile = directory.resolve("account.key");

        assertThat(runConcurrently(
                        () -> KeyFiles.readOrGenerateSigningKey(keyFile).getPublicKey()))
                .containsOnly(KeyFiles.readSigningKey(keyFile).getPublicKey());
    }

    @Test
    void concurrentCommandsGenerateOneCluster() throws Exception {
        Path target = directory.resolve("other");

        assertThat(runConcurrently(() -> generateCluster(target).exitCode())).containsOnlyOnce(0);

        Deployment deployment = Deployment.load(target);
        assertThat(deployment.readOperatorKey(0).getPublicKey())
                .isEqualTo(
                        deployment.readNetworkDirectory().operators().getFirst().key());
    }

    private static <T> List<T> runConcurrently(Callable<T> task) throws InterruptedException {
        var barrier = new CyclicBarrier(4);
        Callable<T> synchronizedTask = () -> {
            barrier.await();
            return task.call();
        };
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            return executor.invokeAll(Collections.nCopies(barrier.getParties(), synchronizedTask)).stream()
                    .map(Future::resultNow)
                    .toList();
        }
    }

    private CommandOutcome generateCluster(Path target) {
        return runCommand(
                "cluster",
                "generate",
                "--cluster",
                target,
                "--hosts",
                directory.resolve("hosts"),
                "--topology",
                directory.resolve("topology.json"));
    }

    private static String createAccount(Path keyFile) {
        return runCommand("account", "create", "--key-file", keyFile)
                .requireSuccess()
                .stdout()
                .strip();
    }
}
