package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.waitUntil;
import static org.signonce.systemtests.CommandResult.runCommand;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Ledger;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.OrganizationDirectory;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.Payment;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SpendFeedCursor;
import org.signonce.protocol.api.ledger.SpendFeedMethods;
import org.signonce.protocol.api.ledger.SpendFeedPage;
import org.signonce.protocol.api.ledger.SpendFeedPosition;
import org.signonce.protocol.api.ledger.SpendFeedQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.tls.CertificateAuthority;

/** The steps of the operator guide: an operator with its own keys joins a running network. */
class JoinNetworkTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallTopology()
            .operators(1)
            .committeeSize(1)
            .threshold(1)
            .ledgerMirrors(false)
            .build());

    @Test
    void newOperatorVotesInANewCommitteeAndTheOldOneTakesNoNewLocks() throws Exception {
        Wallet oldWallet = CLUSTER.createFundedWallet(1_000);
        JoinedOperator acme = JoinedOperator.generateFiles(CLUSTER, "acme");
        acme.startNodes();
        replaceAuthorityBeforeRegistration(acme);
        Path operatorDirectory = acme.directory();
        Path publicFile = operatorDirectory.resolve("operator.json");
        assertThat(publicFile).content().doesNotContain("PRIVATE KEY");
        Object[] registerCommittee = {"committee", "register", 1, "--operators", "operator-0,acme", "--threshold", 2};
        assertThat(CLUSTER.runCommand(registerCommittee).stderr()).contains("'acme' is not registered");
        Path operatorKey = operatorDirectory.resolve("organizations/acme/signing.key");
        assertThat(CLUSTER.runCommand("operator", "register", publicFile, "--issuer-key", operatorKey)
                        .exitCode())
                .isEqualTo(ExitCode.REFUSED);

        Callable<Boolean> readsSpendFeed =
                connectToSpendFeed(Deployment.load(operatorDirectory).getOrganization("acme"));
        assertThat(readsSpendFeed.call()).isFalse();
        CLUSTER.runCommand("operator", "register", publicFile).requireSuccess();
        assertThat(fetchLedgerAnnouncements())
                .map(OperatorAnnouncement::getOrganization)
                .contains("acme");
        waitUntil("the ledger recognizes the operator's certificate", readsSpendFeed);
        resetAuthorityWhileANodeIsDown(acme);
        CLUSTER.runCommand("operator", "announce", operatorDirectory.resolve("announcement.txt"))
                .requireSuccess();
        assertThat(CLUSTER.runCommand(registerCommittee).stderr()).contains("acme has 0");
        acme.postBond();
        CLUSTER.runCommand(registerCommittee).requireSuccess();
        CLUSTER.runCommand("committee", "retire", 0).requireSuccess();

        assertThat(CLUSTER.runCommand("committee", "list").stdout())
                .containsPattern("0 +1-of-1 +retired")
                .containsPattern("1 +2-of-2 +active");
        waitUntil(
                "every node presents a certificate of the new CA",
                () ->
                        acme
                                .runCommand("certificate", "list", "--output=json")
                                .parseStdout()
                                .findValuesAsText("state")
                                .stream()
                                .allMatch("current"::equals));
        PublicKey merchant = CLUSTER.createMerchant().getPublicKey();
        Terminal terminal = CLUSTER.openTerminal(merchant);
        Payment newPayment = payUntilAccepted(CLUSTER.createFundedWallet(1_000), terminal);
        assertThat(newPayment.spend().committeeId()).isEqualTo(1);
        assertThat(payUntilAccepted(oldWallet, terminal).spend().committeeId()).isZero();
        waitUntil(
                "both payments settle",
                () -> CLUSTER.getLedger().getAccount(merchant).balance() == 2);
        assertThat(runCommand("shard", "list", "--cluster", operatorDirectory, "--output", "json")
                        .parseStdout()
                        .get("shards"))
                .hasSize(1);
    }

    @Test
    void nameOfAGenesisOrganizationCannotBeRegistered() throws Exception {
        String certificate = CertificateAuthority.generate("other").getCertificatePem();
        Path file = CLUSTER.createDirectory("other").resolve("operator.json");
        for (String name : List.of("ledger", "acquirer", "watchtower-0", "operator-0")) {
            var operator = new OperatorRecord(
                    ClusterExtension.generateKey().getPublicKey(), name, certificate, List.of("127.0.0.1:7100"));
            Json.write(file, operator);
            Ledger ledger = CLUSTER.getLedger();

            assertThat(CLUSTER.runCommand("operator", "register", file))
                    .returns(ExitCode.REFUSED, CommandResult::exitCode)
                    .asString()
                    .contains("already has an organization");
            assertThat(ledger.submit(ledger.sign(
                                    new Operation.RegisterOperator(operator),
                                    CLUSTER.getDeployment().readIssuerKey()))
                            .outcome())
                    .isEqualTo(Outcome.ALREADY_REGISTERED);
        }
    }

    private static List<OperatorAnnouncement> fetchLedgerAnnouncements() {
        ProductionEnvironment client = CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("client", CLUSTER.getNetwork()).build());
        return client.<CallResult<List<OperatorAnnouncement>>>await(callback -> client.getNetwork()
                        .call(
                                CLUSTER.getNetwork().listLedgerNodes().getFirst(),
                                AccessMethods.GET_ANNOUNCEMENTS,
                                Hash.ZERO,
                                ClusterExtension.TIMEOUT,
                                callback))
                .getOrThrow();
    }

    /** That node starts, and it and a running one restart, before the issuer has announced the reset. */
    private static void resetAuthorityWhileANodeIsDown(JoinedOperator operator) throws Exception {
        try (LocalCluster nodes = LocalCluster.attach(operator.directory())) {
            NodeSpec node = nodes.getDeployment().nodes().getLast();
            nodes.killNode(node);
            operator.runCommand("certificate", "reset-ca", "--discard-current-ca")
                    .requireSuccess();
            nodes.startNode(node);
            assertPresentsValidCertificate(node);
            for (NodeSpec restarted :
                    List.of(node, nodes.getDeployment().nodes().getFirst())) {
                nodes.restartNode(restarted);
                assertPresentsValidCertificate(restarted);
            }
        }
    }

    private static void assertPresentsValidCertificate(NodeSpec node) throws Exception {
        waitUntil("the node has started", () -> NodeProbe.fetchVersion(node) != null);
        assertThat(NodeProbe.fetchPage(node, "/status")).doesNotContain("was not issued by the current CA");
        waitUntil("the node is ready", () -> NodeProbe.isReady(node));
    }

    /** The nodes then hold announcements that the ledger lacks. */
    private static void replaceAuthorityBeforeRegistration(JoinedOperator operator) {
        assertThat(operator.runCommand("certificate", "replace-ca")
                        .requireSuccess()
                        .stderr())
                .contains("not registered yet");
    }

    /** Returns a call that tells whether the ledger serves the feed to {@code operator}. All calls share one client. */
    private static Callable<Boolean> connectToSpendFeed(OrganizationDirectory operator) {
        ProductionEnvironment client =
                CLUSTER.closeAfterTest(ProductionEnvironment.builder("operator", CLUSTER.getNetwork())
                        .setIdentity(operator.readAdminIdentity())
                        .build());
        Endpoint ledger = CLUSTER.getNetwork().listLedgerNodes().getFirst();
        var query = new SpendFeedQuery(
                operator.readSigningKey().getPublicKey(), KeyRange.ALL, SpendFeedCursor.of(SpendFeedPosition.START));
        return () -> client.<CallResult<SpendFeedPage>>await(callback -> client.getNetwork()
                        .call(ledger, SpendFeedMethods.READ_SPEND_FEED, query, TAP_TIMEOUT, callback))
                instanceof CallResult.Success;
    }

    /** The gateways learn of a new committee with a delay. */
    static Payment payUntilAccepted(Wallet wallet, Terminal terminal) throws Exception {
        Payment[] payment = new Payment[1];
        waitUntil("a payment is accepted", () -> {
            Tap tap = terminal.beginTap(1);
            payment[0] = wallet.pay(tap.getInvoice());
            return terminal.submit(tap, payment[0], TAP_TIMEOUT).isAccepted();
        });
        return payment[0];
    }
}
