package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.waitUntil;
import static org.signonce.systemtests.CommandResult.runCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.cluster.local.PortReservation;
import org.signonce.protocol.Payment;
import org.signonce.protocol.crypto.PublicKey;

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

        CLUSTER.runCommand("operator", "register", publicFile).requireSuccess();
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
                .hasSize(4);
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
