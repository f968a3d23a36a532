package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.Directories;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.admin.OperatorAdmin;
import org.signonce.cluster.admin.OperatorAnnouncer;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.guarantor.control.admin.OperatorStatus;
import org.signonce.guarantor.control.admin.OperatorStatus.ShardState;
import org.signonce.protocol.Payment;

/**
 * One operator of four processes, in a 1-of-1 committee so that no quorum hides a lost record. After each fault or
 * reconfiguration under load, it must refuse a conflicting spend of every payment that it voted for.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ShardOperationsTest {
    private static final String OPERATOR = "operator-0";

    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallTopology()
            .operators(1)
            .committeeSize(1)
            .threshold(1)
            .nodesPerOperator(4)
            .shardsPerCommittee(4)
            .ledgerMirrors(false)
            .controller(Map.of("rebalance_delay_millis", 2_000))
            .build());

    private LocalCluster cluster;
    private OperatorAdmin admin;
    private Terminal terminal;
    private Shoppers shoppers;
    private PaymentLoad load;

    @BeforeEach
    void startLoad() throws Exception {
        cluster = CLUSTER.getCluster();
        admin = CLUSTER.closeAfterTest(new OperatorAdmin(cluster.getDeployment(), OPERATOR, TIMEOUT, _ -> {}));
        terminal = CLUSTER.openTerminal(CLUSTER.createMerchant().getPublicKey());
        shoppers = new Shoppers(CLUSTER, 8, 100_000);
        load = CLUSTER.closeAfterTest(new PaymentLoad(shoppers.listWallets(), terminal));
        load.waitForMorePayments(50);
    }

    @Test
    @Order(1)
    void splitsMovesAndMergesShards() throws Exception {
        repeatAfterTimeouts("shard", "split", "0");
        assertThat(admin.describeOperator().shards())
                .extracting(shard -> shard.range().start())
                .containsExactly(0L, 0x2000_0000L, 0x4000_0000L, 0x8000_0000L, 0xc000_0000L);

        CLUSTER.runCommand("shard", "move", "0", "--to", "operator-0-3,operator-0-2,operator-0-1")
                .requireSuccess();
        assertThat(admin.describeOperator().shards().getFirst().members())
                .containsExactly("operator-0-3", "operator-0-2", "operator-0-1");

        repeatAfterTimeouts("shard", "merge", "0");
        assertThat(CLUSTER.runCommand("shard", "list", "--output", "json")
                        .parseStdout()
                        .get("shards"))
                .hasSize(4);
        assertThat(CLUSTER.runCommand("shard", "merge", "c0000000"))
                .returns(ExitCode.REFUSED, CommandResult::exitCode)
                .satisfies(result -> assertThat(result.stderr()).contains("is the last one"));
        assertThat(CLUSTER.runCommand("shard", "reopen", "0").stderr()).contains("is not closed");
        assertConflictsAreRefused();
    }

    @Test
    @Order(2)
    void survivesTheLossOfTheLeadersDiskAndThenOfEveryProcess() throws Exception {
        OperatorStatus before = admin.describeOperator();
        NodeSpec leader = cluster.getDeployment().getNode(before.leader());

        cluster.wipeNode(leader);
        waitForShards(shard -> shard.members().size() == 3 && !shard.members().contains(leader.name()));
        load.waitForMorePayments(50);
        cluster.startNode(leader);
        admin.waitForStatus("a new voter", status -> !status.voters().equals(before.voters()));
        load.waitForMorePayments(50);

        cluster.killNodes(cluster.getDeployment().listOperatorNodes(OPERATOR));
        cluster.startAll(_ -> {});
        assertConflictsAreRefused();
    }

    @Test
    @Order(3)
    void replacesAPausedPrimary() throws Exception {
        String primary = waitForShards(_ -> true).shards().getFirst().members().getFirst();
        NodeSpec node = cluster.getDeployment().getNode(primary);

        cluster.pauseNode(node);
        try {
            waitForShards(shard -> !shard.members().contains(primary));
            load.waitForMorePayments(50);
        } finally {
            cluster.resumeNode(node);
        }

        assertConflictsAreRefused();
    }

    @Test
    @Order(4)
    void movesShardsToAnAddedNodeAndDrainsItAgain() throws Exception {
        Thread interrupted = Thread.ofPlatform().start(() -> CLUSTER.runCommand("node", "add"));
        admin.waitForStatus(
                "the new node", status -> status.findNode("operator-0-4").isPresent());
        interrupted.interrupt();
        interrupted.join();
        assertThat(CLUSTER.runCommand("node", "add").requireSuccess().stdout()).contains("Added operator-0-4");
        admin.waitForStatus(
                "rebalancing",
                status -> status.findNode("operator-0-4")
                        .filter(node -> node.replicas() >= 2)
                        .isPresent());
        assertThat(CLUSTER.runCommand("node", "remove", "operator-0-4").stderr())
                .contains("drain it first");

        CLUSTER.runCommand("node", "drain", "operator-0-4").requireSuccess();
        CLUSTER.runCommand("node", "remove", "operator-0-4").requireSuccess();

        assertThat(admin.describeOperator().nodes()).hasSize(4);
        assertConflictsAreRefused();
    }

    @Test
    @Order(5)
    void staysClosedAfterATotalLossAndReopensOnlyForNewLocks() throws Exception {
        load.close();
        Deployment deployment = cluster.getDeployment();
        List<NodeSpec> nodes = deployment.listOperatorNodes(OPERATOR);
        cluster.killNodes(nodes);
        for (NodeSpec node : nodes) {
            Directories.deleteRecursively(deployment.getDataDirectory(node));
            CommandResult.runCommand("init", "--after-total-loss", "--config", deployment.getConfigFile(node))
                    .requireSuccess();
            cluster.startNode(node);
        }

        OperatorStatus closed = admin.describeOperator();
        assertThat(closed.shards()).allMatch(shard -> shard.state() == ShardState.CLOSED);
        for (OperatorStatus.Shard shard : closed.shards()) {
            admin.waitForStatus("every node", status -> status.nodes().stream().allMatch(OperatorStatus.Node::up));
            CLUSTER.runCommand("shard", "reopen", Long.toHexString(shard.range().start()))
                    .requireSuccess();
        }

        long minLockHeight = waitForShards(_ -> true).shards().getLast().minLockHeight();
        CLUSTER.getLedger().awaitConfirmed(minLockHeight, TIMEOUT);
        Wallet wallet = CLUSTER.createFundedWallet(1_000);
        waitUntil("a new lock is spendable", () -> {
            Tap tap = terminal.beginTap(1);
            return terminal.submit(tap, wallet.pay(tap.getInvoice()), TAP_TIMEOUT)
                    .isAccepted();
        });
        try (var probe = new VoteProbe(CLUSTER.getNetwork(), OPERATOR)) {
            assertThat(probe.requestVotes(shoppers.createConflicts(load.listAccepted())))
                    .isNotEmpty()
                    .doesNotContain(VoteProbe.VOTED);
        }
    }

    @Test
    @Order(6)
    void revokesANodeThatTheRecoveryOmitsBeforeItReopensAShard() throws Exception {
        load.close();
        Deployment deployment = cluster.getDeployment();
        List<NodeSpec> nodes = deployment.listOperatorNodes(OPERATOR);
        List<NodeSpec> remainingNodes = nodes.subList(0, 3);
        recoverOperator(nodes, nodes.subList(0, 2));
        admin.waitForStatus("two voters", status -> status.voters().size() == 2);
        assertThat(CLUSTER.runCommand("node", "add", "--timeout", 5).stderr()).contains("to become voters");
        assertThat(CLUSTER.runCommand("shard", "reopen", "0", "--timeout", 5).stderr())
                .contains("to become voters");

        recoverOperator(remainingNodes, remainingNodes);
        assertThat(CLUSTER.runCommand("shard", "reopen", "0").stderr())
                .contains(nodes.getLast().name(), "--members-are-stopped");
        reopenFirstShard();
        admin.waitForStatus(
                "the shard to serve", status -> status.shards().getFirst().state() == ShardState.SERVING);

        assertThat(new OperatorAnnouncer(admin.getSession()).getRevokedNames())
                .contains(nodes.getLast().name());
        assertThat(admin.describeOperator().voters()).hasSize(3);
        assertThat(Deployment.load(deployment.directory()).listOperatorNodes(OPERATOR))
                .isEqualTo(remainingNodes);
    }

    private void recoverOperator(List<NodeSpec> listedNodes, List<NodeSpec> startedNodes) throws Exception {
        Deployment deployment = cluster.getDeployment();
        String nodeList = listedNodes.stream()
                .map(node -> node.name() + "=" + node.toEndpoint().toAddress())
                .collect(Collectors.joining(","));
        cluster.killNodes(deployment.listOperatorNodes(OPERATOR));
        for (NodeSpec node : startedNodes) {
            Directories.deleteRecursively(deployment.getDataDirectory(node));
            CommandResult.runCommand(
                            "init",
                            "--after-total-loss",
                            "--nodes",
                            nodeList,
                            "--config",
                            deployment.getConfigFile(node))
                    .requireSuccess();
            cluster.startNode(node);
        }
    }

    /** Requires exit code 0, unless an attempt that a change of the leader interrupted has reopened the shard. */
    private static void reopenFirstShard() throws Exception {
        var isOutcomeUnknown = new AtomicBoolean();
        waitUntil("no change of the leader interrupts the command", () -> {
            CommandResult result = CLUSTER.runCommand("shard", "reopen", "0", "--members-are-stopped");
            if (result.exitCode() == ExitCode.UNAVAILABLE) {
                isOutcomeUnknown.compareAndSet(false, result.stderr().contains("either completed or had no effect"));
                return false;
            }
            if (!isOutcomeUnknown.get() || !result.stderr().contains("is not closed")) {
                result.requireSuccess();
            }
            return true;
        });
    }

    /** With a timeout of 0 the command gives up as soon as it has started the operation. */
    private static void repeatAfterTimeouts(String command, String subcommand, String shard) throws Exception {
        waitUntil("the command succeeds", () -> {
            CommandResult result = CLUSTER.runCommand(command, subcommand, shard, "--timeout", 0);
            assertThat(result.exitCode()).as(result.toString()).isIn(ExitCode.OK, ExitCode.UNAVAILABLE);
            return result.exitCode() == ExitCode.OK;
        });
    }

    private OperatorStatus waitForShards(Predicate<OperatorStatus.Shard> condition) throws InterruptedException {
        return admin.waitForStatus(
                "serving shards",
                status -> status.isSettled() && status.shards().stream().allMatch(condition));
    }

    private void assertConflictsAreRefused() throws Exception {
        load.waitForMorePayments(50);
        load.close();
        List<Payment> conflicts = shoppers.createConflicts(load.listAccepted());
        try (var probe = new VoteProbe(CLUSTER.getNetwork(), OPERATOR)) {
            assertThat(probe.requestFinalAnswers(conflicts)).containsOnly("CONFLICT");
        }
    }
}
