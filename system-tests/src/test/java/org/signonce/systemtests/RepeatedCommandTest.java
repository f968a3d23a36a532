package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.KeyFiles;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.TokenFiles;
import org.signonce.cluster.admin.AdminSession;
import org.signonce.cluster.admin.OperatorAnnouncer;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.rpc.Endpoint;

/** Commands have one effect when they are killed after each write, cannot write their result, and run twice at once. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RepeatedCommandTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallTopology()
            .operators(1)
            .committeeSize(1)
            .threshold(1)
            .ledgerMirrors(false)
            .build());

    private final Path cluster = CLUSTER.getDeployment().directory();
    private final String clusterOption = "--cluster=" + cluster;

    @Test
    void walletFundsSendsAndPaysOnce() throws Exception {
        Path wallet = CLUSTER.createDirectory("wallet");
        CLUSTER.runCommand("wallet", "create", "-w", wallet).requireSuccess();
        String recipient = ClusterExtension.generateKey().getPublicKey().toChecksummedHex();
        PublicKey merchant = CLUSTER.createMerchant().getPublicKey();
        Path apiKeyFile = wallet.resolve("terminal.key");
        CLUSTER.runCommand("merchant", "api-key", "--merchant", merchant, "--terminal=1", "--write", apiKeyFile)
                .requireSuccess();

        new FaultyCommand(wallet, "wallet", "fund", "-w", wallet, "--issue", "--amount=5000").repeatUntilSuccess();
        new FaultyCommand(wallet, "wallet", "send", "-w", wallet, "--to", recipient, "--amount=1000")
                .repeatUntilSuccess();
        Object[] pay = {
            "wallet", "pay", "-w", wallet, "--amount=280", "--timeout-ms=20000", "--api-key-file", apiKeyFile
        };
        JsonNode paid = new FaultyCommand(wallet, pay).repeatUntilSuccess();

        assertThat(paid.get("resumed").asBoolean()).isTrue();
        assertThat(paid.get("spendable").asLong()).isEqualTo(3720);
        assertThat(CommandResult.runCommand(pay).requireSuccess().stdout()).contains("3440 left");
        waitUntil(
                "the merchant has both payments",
                () -> CLUSTER.getLedger().getAccount(merchant).balance() == 560);
    }

    @Test
    void transferThatThePreviousVersionLeftPendingIsPaidOnce() throws Exception {
        PublishedVersion oldVersion = PublishedVersion.PREVIOUS.build();
        Path wallet = CLUSTER.createDirectory("wallet");
        oldVersion.runCommand(wallet, "wallet", "create", "-w", wallet, clusterOption);
        oldVersion.runCommand(wallet, "wallet", "fund", "-w", wallet, "--issue", "--amount=1000");
        String recipient = ClusterExtension.generateKey().getPublicKey().toChecksummedHex();
        Object[] send = {"wallet", "send", "-w", wallet, "--to", recipient, "--amount=300"};
        Path networkFile = wallet.resolve("network.json");
        String networkText = Files.readString(networkFile);
        // A bound socket that does not listen refuses every connection.
        for (Endpoint gateway : CLUSTER.getNetwork().gatewayGroups().getFirst().members()) {
            Socket socket = CLUSTER.closeAfterTest(new Socket());
            socket.bind(new InetSocketAddress(gateway.host(), 0));
            Files.writeString(
                    networkFile,
                    Files.readString(networkFile)
                            .replace(gateway.toAddress() + '"', gateway.host() + ':' + socket.getLocalPort() + '"'));
        }
        assertThatThrownBy(() -> oldVersion.runCommand(wallet, send)).hasMessageContaining("pending");
        Files.writeString(networkFile, networkText);

        assertThat(CommandResult.runCommand(send).requireSuccess().stderr()).contains("Resuming");

        JsonNode balance = CommandResult.runCommand("wallet", "sync", "-w", wallet, "--output=json")
                .requireSuccess()
                .parseStdout();
        assertThat(balance.get("spendable").asLong()).isEqualTo(700);
    }

    @Test
    void commandsWithoutARecordReachTheSameState() throws Exception {
        Path keyFile = cluster.resolve("merchant.key");
        Path ownerKeyFile = cluster.resolve("owner.key");
        String owner = repeatIdempotentCommand("account", "create", "--key-file", ownerKeyFile)
                .get("checksummed_key")
                .asText();
        repeatIdempotentCommand("merchant", "create", "--key-file", keyFile, clusterOption);
        PublicKey merchant = KeyFiles.readSigningKey(keyFile).getPublicKey();
        CLUSTER.issueFunds(merchant, 1000);
        repeatIdempotentCommand(
                "merchant",
                "payout",
                "--key-file",
                keyFile,
                "--payout-id=1",
                "--to",
                owner,
                "--amount=300",
                clusterOption);
        repeatIdempotentCommand("acquirer", "create-identity", clusterOption);
        repeatIdempotentCommand(
                "acquirer", "register", cluster.resolve("organizations/acquirer/acquirer.json"), clusterOption);
        repeatIdempotentCommand("access", "grant-auditor", owner, clusterOption);
        assertThat(repeatIdempotentCommand("access", "revoke-auditor", owner, clusterOption)
                        .get("auditors"))
                .isEmpty();
        assertThat(repeatIdempotentCommand("policy", "set-min-bond", 900, clusterOption)
                        .get("min_bond")
                        .asLong())
                .isEqualTo(900);
        CLUSTER.runCommand("committee", "register", 8, "--operators=operator-0", "--threshold=1")
                .requireSuccess();
        repeatIdempotentCommand("committee", "retire", 8, clusterOption);
        Path wallet = CLUSTER.createDirectory("wallet");
        new FaultyCommand(wallet, "wallet", "restore", "-w", wallet, "--key-file", ownerKeyFile, clusterOption)
                .repeatUntilSuccess(/* isIdempotent= */ true);
        repeatIdempotentCommand("wallet", "reclaim", "-w", wallet);
        assertThat(repeatIdempotentCommand("wallet", "sync", "-w", wallet)
                        .get("account")
                        .asLong())
                .isEqualTo(300);
        PublicKey successor = ClusterExtension.generateKey().getPublicKey();
        repeatIdempotentCommand("wallet", "sweep", "-w", wallet, "--to", successor.toChecksummedHex());

        assertThat(CLUSTER.getLedger().getAccount(merchant).balance()).isEqualTo(700);
        waitUntil(
                "the successor has the payout",
                () -> CLUSTER.getLedger().getAccount(successor).balance() == 300);
    }

    @Test
    void accountIssuesAndTransfersOnce() throws Exception {
        Path keyFile = cluster.resolve("payer.key");
        PublicKey payer = KeyFiles.generateSigningKey(keyFile).getPublicKey();
        PublicKey payee = ClusterExtension.generateKey().getPublicKey();

        repeatCommand(cluster, "account", "issue", "--to", payer.toChecksummedHex(), "--amount=1000");
        repeatCommand(
                cluster,
                "account",
                "transfer",
                "--key-file",
                keyFile,
                "--to",
                payee.toChecksummedHex(),
                "--amount=100");

        assertThat(CLUSTER.getLedger().getAccount(payer).balance()).isEqualTo(900);
        assertThat(CLUSTER.getLedger().getAccount(payee).balance()).isEqualTo(100);
    }

    @Test
    void operatorRegistersBondsAndLeavesOnce() throws Exception {
        repeatCommand(
                cluster,
                "operator",
                "register",
                JoinedOperator.generateFiles(CLUSTER, "leaver").getPublicFile());
        repeatCommand(cluster, "committee", "register", 7, "--operators=operator-0", "--threshold=1");
        for (List<String> oldVersion : List.of(List.of("operator", "leave"), List.of("bond", "release"))) {
            assertThat(repeatCommand(cluster, "bond", "post", "leaver", "--issue", "--amount=500")
                            .at("/bond/amount")
                            .asLong())
                    .isEqualTo(500);
            assertThat(repeatCommand(cluster, oldVersion.get(0), oldVersion.get(1), "leaver")
                            .get("released_amount")
                            .asLong())
                    .isEqualTo(500);
            assertThat(CLUSTER.runCommand("bond", "show", "leaver", "--output=json")
                            .parseStdout()
                            .at("/bonds/0/amount")
                            .asText())
                    .isEqualTo("0");
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void acquirerRotatesAndRevokesOnce() throws Exception {
        Path acquirer = cluster.resolve("organizations/acquirer");
        PublicKey merchant = CLUSTER.createMerchant().getPublicKey();

        repeatCommand(acquirer, "merchant", "revoke-key", "--merchant", merchant, "--terminal=7");
        repeatIdempotentCommand(
                "merchant", "revoke-reversal-key", "--key-file", acquirer.resolve("signing.key"), clusterOption);
        JsonNode rotation = repeatCommand(acquirer, "acquirer", "rotate-key");

        assertThat(TokenFiles.ofDirectory(acquirer).readRevocations())
                .containsOnlyOnce(new CredentialScope(merchant, 7L));
        assertThat(rotation.get("resumed").asBoolean()).isTrue();
        assertThat(CLUSTER.runCommand("acquirer", "show", "--output=json")
                        .parseStdout()
                        .get("reversal_key"))
                .isEqualTo(rotation.get("reversal_key"));
    }

    @Test
    void operatorChangesItsShardsAndNodesOnceAndKeepsItsQuorum() throws Exception {
        JoinedOperator acme = JoinedOperator.generateFiles(CLUSTER, "acme");
        acme.startNodes();
        CLUSTER.runCommand("operator", "register", acme.getPublicFile()).requireSuccess();
        int shardCount = fetchStatus(acme).get("shards").size();

        repeatOperatorCommand(acme, "shard", "split", 0);
        assertThat(fetchStatus(acme).get("shards")).hasSize(shardCount + 1);
        repeatOperatorCommand(acme, "shard", "merge", 0);
        assertThat(fetchStatus(acme).get("shards")).hasSize(shardCount);

        repeatOperatorCommand(acme, "node", "replace", "acme-3");
        Deployment outdated = Deployment.load(acme.directory());
        repeatOperatorCommand(acme, "node", "add");
        Deployment current = Deployment.load(acme.directory());
        outdated.saveManifest();
        assertThat(acme.runCommand("node", "add").stderr()).contains("lacks the nodes at");
        assertThat(Deployment.load(acme.directory()).nodes()).isEqualTo(outdated.nodes());
        acme.runCommand(
                        "node",
                        "recover",
                        "acme-5",
                        current.getNode("acme-5").toEndpoint().toAddress())
                .requireSuccess();
        assertThat(acme.runCommand("node", "add", "acme-5", "--host=127.0.0.2").stderr())
                .contains("keeps its host");
        List<String> expectedNames = List.of("acme-0", "acme-1", "acme-2", "acme-4", "acme-5");
        assertThat(fetchStatus(acme).get("nodes").findValuesAsText("node_id")).hasSameElementsAs(expectedNames);
        assertThat(Deployment.load(acme.directory()).nodes())
                .map(NodeSpec::name)
                .isEqualTo(expectedNames);

        // A draining spare runs, and never becomes a voter.
        repeatIdempotentCommand("node", "drain", "acme-5", "--cluster", acme.directory());
        repeatIdempotentCommand("shard", "move", 0, "--to=acme-2", "--cluster", acme.directory());
        repeatOperatorCommand(acme, "certificate", "renew");
        repeatOperatorCommand(acme, "certificate", "revoke", "acme-0");
        assertThat(acme.runCommand("certificate", "revoke", "acme-1", "--force").stderr())
                .contains("only 2 of the shard map's 4 voters would remain");
        assertThat(acme.runCommand("certificate", "list", "--output=json")
                        .parseStdout()
                        .findValuesAsText("state"))
                .containsOnlyOnce("revoked");
    }

    /** Otherwise the repetitions during a ledger outage use up the gap in serials that the ledger accepts. */
    @Test
    void unchangedAnnouncementKeepsItsSerial() throws Exception {
        try (var session = new AdminSession(CLUSTER.getDeployment(), "operator-0", ClusterExtension.TIMEOUT, _ -> {})) {
            long serial = new OperatorAnnouncer(session).publishAnnouncement().serial();

            assertThat(new OperatorAnnouncer(session).publishAnnouncement().serial())
                    .isEqualTo(serial);
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void genesisOperatorAnnouncesBesideAnotherOperatorsFile() throws Exception {
        Path foreignFile = JoinedOperator.generateFiles(CLUSTER, "applicant").getPublicFile();
        Path copy = Files.copy(foreignFile, cluster.resolve("operator.json"));

        assertThat(CLUSTER.runCommand("certificate", "replace-ca")
                        .requireSuccess()
                        .stderr())
                .doesNotContain("not registered");

        assertThat(copy).hasSameTextualContentAs(foreignFile);
    }

    private static JsonNode fetchStatus(JoinedOperator operator) {
        return operator.runCommand("node", "list", "--output=json")
                .requireSuccess()
                .parseStdout();
    }

    private JsonNode repeatCommand(Path recordDirectory, Object... arguments) throws Exception {
        return new FaultyCommand(recordDirectory, appendClusterOption(cluster, arguments)).repeatUntilSuccess();
    }

    private JsonNode repeatIdempotentCommand(Object... arguments) throws Exception {
        return new FaultyCommand(cluster, arguments).repeatUntilSuccess(/* isIdempotent= */ true);
    }

    private static void repeatOperatorCommand(JoinedOperator operator, Object... arguments) throws Exception {
        new FaultyCommand(operator.directory(), appendClusterOption(operator.directory(), arguments))
                .repeatUntilSuccess();
    }

    private static Object[] appendClusterOption(Path directory, Object[] arguments) {
        return Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + directory))
                .toArray();
    }
}
