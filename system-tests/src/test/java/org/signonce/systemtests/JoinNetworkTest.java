package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.waitUntil;
import static org.signonce.systemtests.CommandResult.runCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.OrganizationDirectory;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.cluster.local.PortReservation;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.ledger.SpendFeedCursor;
import org.signonce.protocol.api.ledger.SpendFeedMethods;
import org.signonce.protocol.api.ledger.SpendFeedPage;
import org.signonce.protocol.api.ledger.SpendFeedPosition;
import org.signonce.protocol.api.ledger.SpendFeedQuery;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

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
        Path operatorDirectory = startOperator("acme");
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
        waitUntil("the ledger recognizes the operator's certificate", readsSpendFeed);
        assertThat(CLUSTER.runCommand(registerCommittee).stderr()).contains("acme has 0");
        postBondFromTreasury("acme", operatorDirectory);
        CLUSTER.runCommand(registerCommittee).requireSuccess();
        CLUSTER.runCommand("committee", "retire", 0).requireSuccess();

        assertThat(CLUSTER.runCommand("committee", "list").stdout())
                .containsPattern("0 +1-of-1 +retired")
                .containsPattern("1 +2-of-2 +active");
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

    /** Runs in the operator's own cluster directory, which has no issuer key. */
    private static void postBondFromTreasury(String name, Path operatorDirectory) {
        Path treasury = operatorDirectory.resolve("treasury");
        runCommand(
                        "wallet",
                        "create",
                        "--wallet",
                        treasury,
                        "--network",
                        CLUSTER.getDeployment().getNetworkFile())
                .requireSuccess();
        Path keyFile = treasury.resolve(Wallet.KEY_FILE_NAME);
        CLUSTER.issueFunds(Wallet.readKey(keyFile).getPublicKey(), 1_000_000);
        runCommand("bond", "post", name, "--payer-key", keyFile, "--cluster", operatorDirectory)
                .requireSuccess();
    }

    private static Path startOperator(String name) throws Exception {
        Path directory = CLUSTER.createDirectory(name);
        Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.1\n".repeat(4));
        int firstPort = CLUSTER.closeAfterTest(PortReservation.reserve(4, NodeSpec.PORT_COUNT))
                .getFirstPort(0, NodeSpec.PORT_COUNT);
        Path networkFile = CLUSTER.getDeployment().getNetworkFile();
        runCommand(
                        "operator",
                        "create",
                        name,
                        "--cluster",
                        directory,
                        "--network",
                        networkFile,
                        "--hosts",
                        hostsFile,
                        "--first-port",
                        firstPort,
                        "--committee",
                        1)
                .requireSuccess();
        LocalCluster nodes = CLUSTER.closeAfterTest(LocalCluster.attach(directory));
        nodes.takeOwnership();
        for (NodeSpec node : nodes.getDeployment().nodes()) {
            runCommand("init", "--genesis", "--config", nodes.getDeployment().getConfigFile(node))
                    .requireSuccess();
        }
        nodes.startAll(_ -> {});
        return directory;
    }

    /** The gateways learn of a new committee with a delay. */
    private static Payment payUntilAccepted(Wallet wallet, Terminal terminal) throws Exception {
        Payment[] payment = new Payment[1];
        waitUntil("a payment is accepted", () -> {
            Tap tap = terminal.beginTap(1);
            payment[0] = wallet.pay(tap.getInvoice());
            return terminal.submit(tap, payment[0], TAP_TIMEOUT).isAccepted();
        });
        return payment[0];
    }
}
