package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.waitUntil;
import static org.signonce.systemtests.TestRandom.RANDOM;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.SignonceCommand;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.Directories;
import org.signonce.cluster.NodeConfig;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentIdHome;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;

/** Real processes: follows "Add a group" of docs/payment-ids.md while a terminal takes payments. */
class AddGatewayGroupTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER =
            new ClusterExtension(ClusterExtension.createSmallTopology().build());

    private final Path directory = CLUSTER.getDeployment().directory();
    private final PublicKey merchant = CLUSTER.createMerchant().getPublicKey();
    private final GatewayCredential credential =
            new TokenAuthority(CLUSTER.getDeployment().readTokenSecret()).issueTerminalCredential(merchant, 1);
    private OwnedLock lock;
    private ProvenLock provenLock;
    private long nextOffset;

    @Test
    void groupIsAddedUnderLoadAndEarlierIdsStayAssigned() throws Exception {
        lock = CLUSTER.closeAfterTest(new OwnedLock(CLUSTER.getDeployment(), 1_000));
        provenLock = lock.fetchStatus().getOrThrow().getProvenLock();
        NodeSpec firstGateway = CLUSTER.getDeployment().getNode("gateway-0-0");
        List<PaymentId> usedIds = List.of(createPaymentId(0), createPaymentId(1));
        for (PaymentId paymentId : usedIds) {
            assertThat(payUntilDecided(firstGateway, paymentId)).isEqualTo(PaymentOutcome.ACCEPTED);
        }
        assertThat(fetchLayout(firstGateway)).isEqualTo(1);
        Path olderCopy = copyOlderDirectory();
        for (NodeSpec gateway : CLUSTER.getDeployment().listNodes(Role.GATEWAY)) {
            demandExtraVote(gateway);
            if (gateway.equals(firstGateway)) {
                assertRefused(CLUSTER.runCommand("acquirer", "add-gateway-group"), "the gateways differ in extra_vote");
            }
        }

        var load = new PaymentLoad(new Shoppers(CLUSTER, 2, 100_000).listWallets(), CLUSTER.openTerminal(merchant));
        List<NodeSpec> gateways;
        try (load) {
            load.waitForMorePayments(10);
            addGroupWithoutANetworkFile(firstGateway);
            addGroupWithoutStdout();
            JsonNode result = CLUSTER.runCommand("acquirer", "add-gateway-group", "--output", "json")
                    .requireSuccess()
                    .parseStdout();
            assertThat(result.get("group").asInt()).isEqualTo(1);
            assertRefused(CLUSTER.runCommand("acquirer", "add-gateway-group"), "first restart each gateway");
            gateways = Deployment.load(directory).listNodes(Role.GATEWAY);
            assertThat(gateways).hasSize(6);
            assertThat(NodeConfig.read(CLUSTER.getDeployment().getConfigFile(gateways.getLast()), Map.of())
                            .settings())
                    .containsEntry("extra_votes", 1)
                    .containsEntry("extra_vote_amount", 1_000_000);

            List<String> restart = new ArrayList<>(List.of("cluster", "restart"));
            result.get("gateways_to_restart").forEach(name -> restart.add(name.asText()));
            CLUSTER.runCommand(restart.toArray()).requireSuccess();
            for (NodeSpec gateway : gateways) {
                waitUntil(gateway.name() + " has payment_id_layout 2", () -> fetchLayout(gateway) == 2);
            }
            NodeSpec guarantor = CLUSTER.getDeployment().getNode("operator-0-0");
            CLUSTER.runCommand("cluster", "restart", guarantor.name()).requireSuccess();
            waitUntil(
                    "the operator has a shard for each lane",
                    () -> fetchStatus(guarantor).at("/operator/shards").size() == 2);
            load.waitForMorePayments(20);
        }

        assertThat(load.listFailures()).isEmpty();
        for (NodeSpec gateway : gateways) {
            for (int home = 0; home < 2; home++) {
                assertThat(payUntilDecided(gateway, usedIds.get(home)).refusal())
                        .as("a second spend at %s for an ID of home %d", gateway.name(), home)
                        .isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
                assertThat(payUntilDecided(gateway, createPaymentId(home))).isEqualTo(PaymentOutcome.ACCEPTED);
            }
        }
        assertRefused(
                CommandResult.runCommand("acquirer", "add-gateway-group", "--cluster", olderCopy),
                "use the newest cluster directory");
        assertRenewalNeedsEveryGateway(olderCopy, gateways);
    }

    private static void assertRenewalNeedsEveryGateway(Path olderCopy, List<NodeSpec> gateways) throws IOException {
        Object[] renewal = {
            "certificate",
            "renew",
            "--organization",
            "acquirer",
            "--with-ca",
            "--cluster",
            olderCopy,
            "--output",
            "json"
        };
        Path networkFile = olderCopy.resolve("network.json");
        String olderNetwork = Files.readString(networkFile);
        assertRefused(CommandResult.runCommand(Arrays.copyOf(renewal, renewal.length - 2)), "node recover");
        assertThat(networkFile).hasContent(olderNetwork);

        assertRefused(
                CommandResult.runCommand(
                        "node",
                        "recover",
                        gateways.get(3).name(),
                        gateways.get(4).toEndpoint().toAddress(),
                        "--cluster",
                        olderCopy),
                "list gateway-1-0 at " + gateways.get(3).toEndpoint().toAddress());
        for (NodeSpec gateway : gateways.subList(3, 6)) {
            CommandResult.runCommand(
                            "node",
                            "recover",
                            gateway.name(),
                            gateway.toEndpoint().toAddress(),
                            "--cluster",
                            olderCopy)
                    .requireSuccess();
            assertThat(NodeConfig.read(Deployment.load(olderCopy).getConfigFile(gateway), Map.of())
                            .settings())
                    .containsEntry("extra_votes", 1);
        }
        assertThat(CommandResult.runCommand(renewal)
                        .requireSuccess()
                        .parseStdout()
                        .get("renewed")
                        .size())
                .isEqualTo(6);
        assertThat(NetworkDirectory.read(networkFile).gatewayGroups())
                .isEqualTo(CLUSTER.getDeployment().readNetworkDirectory().gatewayGroups());
    }

    /** No payment of this test reaches the amount. */
    private static void demandExtraVote(NodeSpec gateway) {
        Path configFile = CLUSTER.getDeployment().getConfigFile(gateway);
        ObjectNode config = Json.read(configFile, ObjectNode.class);
        config.withObjectProperty("settings").put("extra_votes", 1).put("extra_vote_amount", 1_000_000);
        Json.write(configFile, config);
        CLUSTER.runCommand("cluster", "restart", gateway.name()).requireSuccess();
    }

    /** The command fails after it has recorded the group, with the exit code of an invalid input. */
    private static void addGroupWithoutANetworkFile(NodeSpec node) throws IOException {
        Path networkFile = CLUSTER.getDeployment().getNodeDirectory(node).resolve("network.json");
        String content = Files.readString(networkFile);
        Files.delete(networkFile);
        Path obstacle = Files.createDirectories(networkFile.resolve("entry"));
        assertThat(CLUSTER.runCommand("acquirer", "add-gateway-group").exitCode())
                .isEqualTo(ExitCode.USAGE);
        Directories.deleteRecursively(obstacle.getParent());
        Files.writeString(networkFile, content);
    }

    /** The command fails at its last step, so the next run must resume it. */
    private void addGroupWithoutStdout() {
        var closedWriter = new PrintWriter(Writer.nullWriter());
        closedWriter.close();
        int exitCode = SignonceCommand.createCommandLine()
                .setOut(closedWriter)
                .execute("acquirer", "add-gateway-group", "--cluster", directory.toString());
        assertThat(exitCode).isEqualTo(ExitCode.ERROR);
    }

    private Path copyOlderDirectory() throws IOException {
        Path copy = CLUSTER.createDirectory("older");
        Files.createDirectories(copy.resolve("organizations/acquirer"));
        List<Path> files = new ArrayList<>(List.of(Path.of("cluster.json"), Path.of("network.json")));
        try (Stream<Path> keyFiles = Files.list(directory.resolve("organizations/acquirer"))) {
            keyFiles.map(directory::relativize).forEach(files::add);
        }
        for (Path file : files) {
            Files.copy(directory.resolve(file), copy.resolve(file));
        }
        return copy;
    }

    private static void assertRefused(CommandResult result, String expectedMessage) {
        assertThat(result.stderr()).contains(expectedMessage);
        assertThat(result.exitCode()).isEqualTo(ExitCode.REFUSED);
    }

    private static int fetchLayout(NodeSpec gateway) throws IOException {
        return fetchStatus(gateway).path("payment_id_layout").asInt();
    }

    private static JsonNode fetchStatus(NodeSpec node) throws IOException {
        return Json.parse("/status", NodeProbe.fetchPage(node, "/status"), JsonNode.class);
    }

    /** Returns a new ID whose home among two groups is {@code home}. */
    private PaymentId createPaymentId(int home) {
        PaymentId paymentId;
        do {
            paymentId = PaymentId.createRandom(credential.terminalId(), RANDOM);
        } while (PaymentIdHome.selectGroup(lock.networkId, merchant, paymentId, 2) != home);
        return paymentId;
    }

    /** Signs a spend of unused coins, and submits it until it is accepted or finally refused. */
    private PaymentOutcome payUntilDecided(NodeSpec gateway, PaymentId paymentId) throws Exception {
        Spend spend = lock.createSpend(nextOffset++, 1, merchant, paymentId);
        var payment = new Payment(spend.sign(lock.ownerKey), List.of(provenLock));
        var requests = List.of(PaymentRequest.ofTerminal(credential, payment, 1, 5_000));
        var lastOutcome = new AtomicReference<PaymentOutcome>();
        waitUntil(gateway.name() + " decides the payment", () -> {
            PaymentOutcome outcome = lock.environment.await(callback -> new GatewayClient(lock.environment)
                    .submitPayments(gateway.toEndpoint(), requests, (_, result) -> callback.accept(result)));
            lastOutcome.set(outcome);
            return outcome.isAccepted()
                    || (outcome.refusal() != null && !outcome.refusal().isRetryable());
        });
        return lastOutcome.get();
    }
}
