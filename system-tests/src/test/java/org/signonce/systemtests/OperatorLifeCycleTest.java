package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.admin.AdminSession;
import org.signonce.cluster.admin.KeyBackup;
import org.signonce.cluster.admin.OperatorAnnouncer;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.cluster.node.CertificateService;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.tls.CertificateAuthority;
import org.signonce.runtime.tls.TlsIdentity;

/** An operator of a 2-of-3 committee changes its certificates, CA and machines under load, and is then needed for every quorum. */
class OperatorLifeCycleTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallTopology()
            .operators(2)
            .committees(1)
            .committeeSize(1)
            .threshold(1)
            .ledgerMirrors(false)
            .build());

    private JoinedOperator acme;

    @Test
    void operatorReplacesItsCertificatesAuthorityAndMachines() throws Exception {
        joinNetwork();
        Terminal terminal = CLUSTER.openTerminal(CLUSTER.createMerchant().getPublicKey());
        List<Wallet> wallets = new Shoppers(CLUSTER, 2, 100_000).listWallets();
        assertThat(JoinNetworkTest.payUntilAccepted(wallets.getFirst(), terminal)
                        .spend()
                        .committeeId())
                .isEqualTo(1);
        PaymentLoad load = CLUSTER.closeAfterTest(new PaymentLoad(wallets, terminal));

        assertIgnoresTheAnnouncementOfOneNode();
        renewCertificates();
        JoinedOperator outdated = restoreBackup();
        replaceAuthority();
        assertIssuesNoCertificate(outdated);
        JoinedOperator restored = restoreBackup();
        replaceMachines();
        load.waitForMorePayments(10);
        load.close();
        assertThat(load.listFailures()).isEmpty();

        assertThat(restored.runCommand("certificate", "replace-ca").stderr()).contains("lacks the nodes at");
        assertThat(outdated.runCommand("certificate", "reset-ca", "--discard-current-ca")
                        .stderr())
                .contains("lacks the nodes at");
        for (NodeSpec node : Deployment.load(acme.directory()).nodes()) {
            restored.runCommand(
                            "node", "recover", node.name(), node.toEndpoint().toAddress())
                    .requireSuccess();
        }
        restored.runCommand("node", "remove", "acme-1").requireSuccess();

        // Both a new wallet and the gateways have the network file and the registration from before the changes.
        LocalCluster cluster = CLUSTER.getCluster();
        cluster.killNode(CLUSTER.getDeployment().getNode("operator-0-0"));
        Wallet wallet = CLUSTER.createFundedWallet(100_000);
        cluster.killNodes(CLUSTER.getDeployment().listNodes(Role.GATEWAY));
        CLUSTER.runCommand("cluster", "restart", "gateway-0-0", "gateway-0-1", "gateway-0-2")
                .requireSuccess();
        JoinNetworkTest.payUntilAccepted(wallet, terminal);

        assertResumedReplacementKeepsRevocations();
        resetLostAuthority();
        JoinNetworkTest.payUntilAccepted(wallet, terminal);
    }

    @Test
    void nodeWithAnExpiredCertificateSaysSoAndBecomesReadyWithANewFile() throws Exception {
        Deployment deployment = CLUSTER.getDeployment();
        NodeSpec node = deployment.getNode("watchtower-0");
        CertificateAuthority authority =
                deployment.getOrganization(node.organization()).readAuthority();
        authority.issue(node.name(), Duration.ofDays(-1)).write(deployment.getTlsFile(node));
        CLUSTER.getCluster().restartNode(node);

        waitUntil(
                "the status names the cause",
                () -> CLUSTER.runCommand("cluster", "status")
                        .stdout()
                        .contains("watchtower-0 is not ready: this node's certificate has expired"));
        authority.issue(node.name()).write(deployment.getTlsFile(node));

        waitUntil("the node is ready", () -> NodeProbe.isReady(node));
    }

    private void joinNetwork() throws Exception {
        acme = JoinedOperator.generateFiles(CLUSTER, "acme");
        acme.startNodes();
        CLUSTER.runCommand("operator", "register", acme.getPublicFile()).requireSuccess();
        acme.postBond();
        CLUSTER.runCommand("committee", "register", 1, "--operators=operator-0,operator-1,acme", "--threshold=2")
                .requireSuccess();
        CLUSTER.runCommand("committee", "retire", 0).requireSuccess();
    }

    /** A stolen node has the voting key, and can answer with any announcement. */
    private void assertIgnoresTheAnnouncementOfOneNode() throws IOException {
        Deployment deployment = Deployment.load(acme.directory());
        var forged = OperatorAnnouncement.sign(
                CLUSTER.getNetwork().parameters().networkId(),
                100,
                Json.read(acme.getPublicFile(), OperatorRecord.class),
                List.of("acme-99"),
                deployment.getOrganization("acme").readSigningKey());
        callNode(
                        deployment.readAdminIdentity("acme"),
                        deployment.getNode("acme-3").toEndpoint(),
                        AccessMethods.PUT_ANNOUNCEMENT,
                        forged)
                .getOrThrow();

        assertThat(fetchRevokedNames()).isEmpty();
    }

    private void assertResumedReplacementKeepsRevocations() throws IOException {
        Deployment.load(acme.directory()).getOrganization("acme").readOrGenerateNextAuthority("acme");

        acme.runCommand("certificate", "replace-ca").requireSuccess();

        assertThat(fetchRevokedNames()).contains("acme-1");
    }

    private Set<String> fetchRevokedNames() throws IOException {
        try (var session = new AdminSession(Deployment.load(acme.directory()), "acme", TAP_TIMEOUT, _ -> {})) {
            return new OperatorAnnouncer(session).getRevokedNames();
        }
    }

    private void renewCertificates() throws Exception {
        acme.runCommand("certificate", "renew", "--days", 90).requireSuccess();
        CLUSTER.runCommand("certificate", "renew", "--organization", "acquirer").requireSuccess();
        CLUSTER.runCommand("certificate", "renew", "--organization", "ledger").requireSuccess();

        JsonNode certificates = listCertificates();
        assertThat(certificates.findValuesAsText("state")).hasSize(4).containsOnly("current");
        Instant expiry = Instant.parse(certificates.findValuesAsText("expiry").getFirst());
        assertThat(Duration.between(Instant.now(), expiry).toDays()).isEqualTo(89);
        assertThat(NodeProbe.fetchPage(Deployment.load(acme.directory()).getNode("acme-0"), "/metrics"))
                .contains("signonce_certificate_expiry_timestamp_seconds{certificate=\"node\"} "
                        + (double) expiry.getEpochSecond());
    }

    private void replaceAuthority() throws Exception {
        TlsIdentity previous = readIdentity("acme-1");
        assertThat(callInternalMethod(previous)).isInstanceOf(CallResult.Success.class);

        acme.runCommand("certificate", "replace-ca").requireSuccess();

        assertThat(callInternalMethod(previous)).asString().contains("UNAUTHENTICATED");
    }

    private static void assertIssuesNoCertificate(JoinedOperator outdated) throws IOException {
        Path tlsFile = outdated.directory().resolve("nodes/acme-0/tls.pem");
        String content = Files.readString(tlsFile);

        assertThat(outdated.runCommand("certificate", "list").stdout())
                .contains("lacks the newest CA")
                .doesNotContain("certificate renew");
        assertThat(outdated.runCommand("certificate", "renew").stderr()).contains("lacks the newest CA");

        assertThat(tlsFile).hasContent(content);
    }

    private void replaceMachines() throws Exception {
        TlsIdentity node = readIdentity("acme-1");
        assertThat(callInternalMethod(node)).isInstanceOf(CallResult.Success.class);
        // A node has the voting key, which alone must not undo a revocation.
        var announcement = OperatorAnnouncement.sign(
                CLUSTER.getNetwork().parameters().networkId(),
                1_000,
                Json.read(acme.getPublicFile(), OperatorRecord.class),
                List.of(),
                Deployment.load(acme.directory()).getOrganization("acme").readSigningKey());
        assertThat(callNode(
                        node,
                        CLUSTER.getNetwork().listLedgerNodes().getFirst(),
                        AccessMethods.PUT_ANNOUNCEMENT,
                        announcement))
                .asString()
                .contains("UNAUTHENTICATED");

        assertThat(acme.runCommand("node", "replace", "all").requireSuccess().stdout())
                .contains("by acme-4, acme-5, acme-6, acme-7");

        assertThat(callInternalMethod(node)).asString().contains("UNAUTHENTICATED");
    }

    /** All nodes are down meanwhile, so they must start together and learn the new CA from the ledger. */
    private void resetLostAuthority() throws Exception {
        try (LocalCluster nodes = LocalCluster.attach(acme.directory())) {
            nodes.killNodes(nodes.getDeployment().nodes());
        }
        Files.delete(acme.directory().resolve("organizations/acme/ca.pem"));

        acme.runCommand("certificate", "reset-ca", "--discard-current-ca").requireSuccess();
        CLUSTER.runCommand("operator", "announce", acme.directory().resolve("announcement.txt"))
                .requireSuccess();
        acme.runCommand("cluster", "restart", "all").requireSuccess();

        assertThat(listCertificates().findValuesAsText("state")).hasSize(4).containsOnly("current");
        acme.runCommand("certificate", "revoke", "acme-4").requireSuccess();
        assertThat(acme.runCommand("certificate", "revoke", "acme-5").stderr()).contains("only 2 other nodes run");
    }

    private JoinedOperator restoreBackup() throws IOException {
        Path backup = CLUSTER.createDirectory("backup").resolve("acme.backup");
        char[] passphrase = "passphrase".toCharArray();
        KeyBackup.writeBackup(Deployment.load(acme.directory()), backup, passphrase);
        KeyBackup.restoreBackup(backup, backup.resolveSibling("acme"), passphrase);
        return new JoinedOperator(CLUSTER, "acme", backup.resolveSibling("acme"));
    }

    private JsonNode listCertificates() {
        return acme.runCommand("certificate", "list", "--output", "json")
                .requireSuccess()
                .parseStdout();
    }

    private TlsIdentity readIdentity(String nodeName) {
        return TlsIdentity.read(acme.directory().resolve("nodes", nodeName, "tls.pem"));
    }

    private CallResult<String> callInternalMethod(TlsIdentity identity) throws IOException {
        return callNode(
                identity,
                Deployment.load(acme.directory()).nodes().getFirst().toEndpoint(),
                CertificateService.GET_CERTIFICATE,
                Empty.INSTANCE);
    }

    private <Q, R> CallResult<R> callNode(TlsIdentity identity, Endpoint node, Method<Q, R> method, Q request)
            throws IOException {
        try (ProductionEnvironment client = ProductionEnvironment.builder(
                        "client", Deployment.load(acme.directory()).readNetworkDirectory())
                .setIdentity(identity)
                .build()) {
            return client.await(callback -> client.getNetwork().call(node, method, request, TAP_TIMEOUT, callback));
        }
    }
}
