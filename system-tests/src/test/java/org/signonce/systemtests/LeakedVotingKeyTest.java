package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.waitUntil;
import static org.signonce.systemtests.JoinNetworkTest.payUntilAccepted;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.local.LocalCluster;

/** Follows "A voting key has leaked" in the runbook, in a 2-of-3 committee whose locks expire during the test. */
class LeakedVotingKeyTest {
    private static final String LEAKED = "operator-0";
    private static final String SUCCESSOR = "operator-0-b";
    private static final Duration REVOCATION_DEADLINE = Duration.ofSeconds(5);

    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallTopology()
            .operators(3)
            .committeeSize(3)
            .threshold(2)
            .ledgerMirrors(false)
            .acceptMarginMillis(5_000)
            .lockLifetimeMillis(50_000)
            .build());

    @Test
    void operatorRevokesItsKeyAndContinuesWithANewOne() throws Exception {
        LocalCluster cluster = CLUSTER.getCluster();
        Terminal terminal = CLUSTER.openTerminal(CLUSTER.createMerchant().getPublicKey());
        Path identityKeyFile = registerIdentity();
        NodeSpec otherOperator = CLUSTER.getDeployment().getNode("operator-1-0");
        NodeSpec stoppedGateway = CLUSTER.getDeployment().getNode("gateway-0-0");
        Wallet wallet = CLUSTER.createFundedWallet(1_000);
        cluster.killNode(otherOperator);
        payUntilAccepted(wallet, terminal);
        cluster.killNode(stoppedGateway);

        revokeKey(identityKeyFile);
        cluster.startNode(stoppedGateway);
        Thread.sleep(REVOCATION_DEADLINE);

        for (int count = 0; count < 6; count++) {
            Tap tap = terminal.beginTap(1);
            assertThat(terminal.submit(tap, wallet.pay(tap.getInvoice()), TAP_TIMEOUT)
                            .isAccepted())
                    .isFalse();
        }
        waitUntil(
                "the revoked key's votes have returned the failed taps",
                () -> CLUSTER.sumReceivedFunds(wallet.getPublicKey()) >= 6);
        cluster.startAll(_ -> {});
        assertStatusShowsRevocation();
        payUntilAccepted(CLUSTER.createFundedWallet(1_000), terminal);

        replaceKey();

        // Every quorum now needs the new key.
        cluster.killNode(otherOperator);
        assertThat(payUntilAccepted(CLUSTER.createFundedWallet(1_000), terminal)
                        .spend()
                        .committeeId())
                .isEqualTo(1);
        waitUntil(
                "the old locks have expired",
                () -> CLUSTER.runCommand("operator", "leave", LEAKED).exitCode() != ExitCode.UNAVAILABLE);
        assertThat(CLUSTER.runCommand("operator", "leave", LEAKED)
                        .requireSuccess()
                        .stdout())
                .contains("no bond left");
        cluster.killNode(CLUSTER.getDeployment().getNode(LEAKED + "-0"));
        payUntilAccepted(CLUSTER.createFundedWallet(1_000), terminal);

        for (String name : List.of("operator-1", "operator-2")) {
            CLUSTER.runCommand("operator", "create-identity", name).requireSuccess();
            Path publicFile =
                    CLUSTER.getDeployment().getOrganization(name).path().resolve("identity.json");
            CLUSTER.runCommand("operator", "register-identity", publicFile).requireSuccess();
            CLUSTER.runCommand("operator", "revoke-key", name).requireSuccess();
        }
        assertThat(CLUSTER.runCommand("committee", "list").stdout()).containsPattern("1 +2-of-3 +no_quorum +1 +0 ");
        assertThat(CLUSTER.runCommand("policy", "show").stdout()).containsPattern("Active committees +none");
        ClusterExtension.waitUntil(
                "the gauge of the alert NoActiveCommittee is 0",
                () -> NodeProbe.fetchPage(CLUSTER.getDeployment().getNode("ledger-0-0"), "/metrics")
                        .contains("\nsignonce_ledger_open_committees 0.0\n"));
    }

    private static Path registerIdentity() throws Exception {
        Path keyFile = CLUSTER.createDirectory("offline").resolve("identity.key");
        Path publicFile = keyFile.resolveSibling("identity.json");
        CLUSTER.runCommand("operator", "create-identity", LEAKED, "--identity-key", keyFile)
                .requireSuccess();
        assertRefused("has no identity key", "operator", "revoke-key", LEAKED, "--identity-key", keyFile);
        assertRefused("not the issuer's", "operator", "register-identity", publicFile, "--issuer-key", keyFile);
        CLUSTER.runCommand("operator", "register-identity", publicFile).requireSuccess();
        CLUSTER.runCommand("operator", "register-identity", publicFile).requireSuccess();

        CLUSTER.runCommand("operator", "create-identity", LEAKED).requireSuccess();
        Path directory = CLUSTER.getDeployment().getOrganization(LEAKED).path();
        assertRefused("another identity key", "operator", "register-identity", directory.resolve("identity.json"));
        assertRefused(
                "does not hold the identity key",
                "operator",
                "revoke-key",
                LEAKED,
                "--identity-key",
                directory.resolve("signing.key"));
        assertThat(CLUSTER.runCommand("operator", "list").stdout()).doesNotContain("revoked");
        return keyFile;
    }

    private static void revokeKey(Path identityKeyFile) {
        Object[] command = {"operator", "revoke-key", LEAKED, "--identity-key", identityKeyFile, "--output=json"};
        var first = CLUSTER.runCommand(command).requireSuccess().parseStdout();
        var second = CLUSTER.runCommand(command).requireSuccess().parseStdout();

        assertThat(first.get("already_revoked").asBoolean()).isFalse();
        assertThat(second.get("already_revoked").asBoolean()).isTrue();
        assertThat(second.get("height")).isEqualTo(first.get("height"));
    }

    private static void assertStatusShowsRevocation() throws Exception {
        assertThat(CLUSTER.runCommand("operator", "list").stdout()).containsPattern(LEAKED + " +revoked in batch");
        assertThat(CLUSTER.runCommand("committee", "list").stdout()).contains(LEAKED + "(revoked)");
        String votingKey =
                CLUSTER.getDeployment().readOperatorKey(0).getPublicKey().toString();
        for (NodeSpec gateway : CLUSTER.getDeployment().listNodes(Role.GATEWAY)) {
            assertThat(NodeProbe.fetchPage(gateway, "/status")).containsPattern("revoked_operators\\W+" + votingKey);
        }
        waitUntil(
                "the console shows the revocation",
                () -> ConsoleTest.fetchSnapshot(CLUSTER).contains("its voting key is revoked"));
    }

    private static void replaceKey() throws Exception {
        JoinedOperator successor = JoinedOperator.generateFiles(CLUSTER, SUCCESSOR);
        successor.startNodes();
        successor.runCommand("operator", "create-identity", SUCCESSOR).requireSuccess();
        CLUSTER.runCommand("operator", "register", successor.getPublicFile()).requireSuccess();
        Path identityFile = successor.directory().resolve("organizations/" + SUCCESSOR + "/identity.json");
        CLUSTER.runCommand("operator", "register-identity", identityFile).requireSuccess();
        successor.postBond();
        CLUSTER.runCommand("operator", "retire", LEAKED, "--successor", SUCCESSOR)
                .requireSuccess();
        assertThat(CLUSTER.runCommand("committee", "list").stdout())
                .containsPattern("0 +2-of-3 +retired")
                .containsPattern("1 +2-of-3 +active .*" + SUCCESSOR);
    }

    private static void assertRefused(String expectedMessage, Object... arguments) {
        CommandResult result = CLUSTER.runCommand(arguments);
        assertThat(result.exitCode()).as("%s", result).isEqualTo(ExitCode.REFUSED);
        assertThat(result.stderr()).contains(expectedMessage);
    }
}
