package org.signonce.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.guarantor.control.ControllerConfig;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.protocol.Payment;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.simulator.guarantor.Decorators;
import org.signonce.simulator.guarantor.PaymentFactory.OwnedLock;
import org.signonce.simulator.guarantor.SimulatedOperator;

/** An operator of four nodes with the controller's defaults, under 40 votes a second of virtual time. */
@Tag("slow")
class SlowMemberTest {
    private static final Duration REPLACEMENT_LIMIT = Duration.ofMillis(2_500);
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(25);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
    private static final int LOCK_COUNT = 64;

    private SimulatedOperator operator;
    private Simulation simulation;
    private GuarantorClient client;
    private List<OwnedLock> locks;
    private final List<Long> latenciesMillis = new ArrayList<>();
    private int requestCount;
    private int refusalCount;

    /** With one shard, the nodes are its primary, its backups and its spare. One of them leads the shard map. */
    @ParameterizedTest
    @CsvSource({"1, n0", "1, n1", "1, n2", "1, n3", "8, n0", "8, n1", "8, n2", "8, n3"})
    void replacesAStarvedNodeAndRefusesNoVote(int shardCount, String nodeId) {
        startOperator(shardCount, Map.of());

        starveNode(nodeId, Duration.ofSeconds(20));
        simulation.runFor(REPLACEMENT_LIMIT);

        assertThat(countReplicas(nodeId)).isZero();
        assertVotesAreFast();
    }

    @Test
    void handsTheShardMapOverBeforeItReplacesTheLeader() {
        startOperator(8, Map.of());
        String leaderId = operator.getShardMap().getLeaderNodeId();

        starveNode(leaderId, Duration.ofSeconds(20));
        simulation.runUntil(() -> countReplicas(leaderId) < 6, REPLACEMENT_LIMIT);

        assertThat(operator.getShardMap().getLeaderNodeId()).isNotEqualTo(leaderId);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n0", "n1", "n2", "n3"})
    void replacesANodeWithASlowDisk(String nodeId) {
        startOperator(4, Map.of());

        operator.getMachine(nodeId).setDiskLatency(DelayRange.ofMillis(40, 60));
        simulation.runFor(REPLACEMENT_LIMIT);

        assertThat(countReplicas(nodeId)).isZero();
        assertVotesAreFast();
    }

    @Test
    void followsASlowMachineThatChangesEveryTenSecondsWithoutAFullCopy() {
        startOperator(4, Map.of("standby_min_lock_count", 1));
        long[] fullPassCount = {0};
        simulation.getNetwork().addObserver(message -> {
            if (message.isRequest()
                    && message.hasMethod(MemberMethods.READ_PAGE)
                    && message.decodeRequest(MemberMethods.READ_PAGE).afterSequence() == 0) {
                fullPassCount[0]++;
            }
        });

        for (String nodeId : List.of("n1", "n2", "n1", "n0", "n3", "n0")) {
            starveNode(nodeId, Duration.ofSeconds(10));
            simulation.runFor(Duration.ofSeconds(4));
            assertThat(countReplicas(nodeId)).as(nodeId).isZero();
            simulation.runFor(Duration.ofSeconds(6));
        }

        assertThat(fullPassCount[0]).isZero();
        assertThat(refusalCount).isZero();
    }

    @Test
    void movesNothingForShortStallsOrWhenAllNodesAreSlow() {
        startOperator(4, Map.of());
        List<ShardConfiguration> before = listShards();

        for (String nodeId : operator.getNodeIds()) {
            operator.throttleNode(nodeId, Duration.ofMillis(280), Duration.ofSeconds(2), Duration.ofSeconds(4));
            simulation.runFor(Duration.ofSeconds(5));
        }
        for (String nodeId : operator.getNodeIds()) {
            starveNode(nodeId, Duration.ofSeconds(15));
            simulation.runFor(Duration.ofMillis(30));
        }
        simulation.runFor(Duration.ofSeconds(17));
        operator.getNodeIds()
                .forEach(nodeId -> operator.getMachine(nodeId).setDiskLatency(DelayRange.ofMillis(10, 150)));
        simulation.runFor(Duration.ofSeconds(15));

        assertThat(listShards()).isEqualTo(before);
    }

    @Test
    void onlyDemotesASlowPrimaryIfTheSpareIsSlowToo() {
        startOperator(1, Map.of());
        List<String> memberIds = listShards().getFirst().getNodeIds();
        operator.getNodeIds().stream()
                .filter(nodeId -> !memberIds.subList(1, 3).contains(nodeId))
                .forEach(nodeId -> starveNode(nodeId, Duration.ofSeconds(20)));

        simulation.runFor(Duration.ofSeconds(15));

        assertThat(listShards().getFirst().getNodeIds())
                .containsExactlyInAnyOrderElementsOf(memberIds)
                .first()
                .isNotEqualTo(memberIds.getFirst());
    }

    @Test
    void keepsASlowBackupOfALargeShardWithoutAStandbyCopy() {
        startOperator(1, Map.of("standby_min_lock_count", 10, "standby_interval_millis", 600_000));
        String backupId = listShards().getFirst().getNodeIds().getLast();

        starveNode(backupId, Duration.ofSeconds(5));
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(countReplicas(backupId)).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 60_000})
    void keepsASlightlySlowBackupIfTheDiskOfTheSpareIsSlower(int syncMillis) {
        startOperator(1, Map.of());
        ShardConfiguration shard = listShards().getFirst();
        operator.getMachine(findSpareId()).setDiskLatency(DelayRange.ofMillis(syncMillis, syncMillis));

        operator.getMachine(shard.getNodeIds().getLast()).setDiskLatency(DelayRange.ofMillis(25, 30));
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(listShards()).containsExactly(shard);
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 700})
    void replacesAVerySlowBackupByASlightlySlowSpare(int syncMillis) {
        startOperator(1, Map.of("replication_timeout_millis", 3_000));
        String backupId = listShards().getFirst().getNodeIds().getLast();
        operator.getMachine(findSpareId()).setDiskLatency(DelayRange.ofMillis(15, 20));

        operator.getMachine(backupId).setDiskLatency(DelayRange.ofMillis(syncMillis, syncMillis));
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(countReplicas(backupId)).isZero();
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(countReplicas(backupId)).isZero();
    }

    /** Without writes, a node with a slow network looks healthy. */
    @Test
    void triesANodeThatStaysSlowEverLessOftenAndUsesItAgainOnceItIsFast() {
        startOperator(4, Map.of());
        SimulatedMachine machine = operator.getMachine("n1");
        Cancellable delay = simulation
                .getNetwork()
                .delayMessages(
                        message -> message.hasMethod(MemberMethods.REPLICATE)
                                && message.destination().equals(machine.getEndpoint()),
                        Duration.ofMillis(50));
        simulation.runFor(REPLACEMENT_LIMIT);
        int attemptCount = 0;

        for (long endNanos = Duration.ofMinutes(4).toNanos(); simulation.getNowNanos() < endNanos; ) {
            simulation.runFor(Duration.ofMillis(100));
            if (countReplicas("n1") > 0) {
                attemptCount++;
                simulation.runFor(REPLACEMENT_LIMIT);
            }
        }
        assertThat(attemptCount).isBetween(1, 3);

        delay.cancel();
        simulation.runUntil(() -> countReplicas("n1") == 3, Duration.ofMinutes(5));
    }

    @Test
    void replacesASlowNodeOfTheLastReleaseThatReportsNoDelays() {
        int[] processCount = {0};
        startOperator(
                4, Map.of(), environment -> processCount[0]++ == 1 ? removeDelayReports(environment) : environment);

        starveNode("n1", Duration.ofSeconds(20));
        simulation.runFor(REPLACEMENT_LIMIT);

        assertThat(countReplicas("n1")).isZero();
    }

    @Test
    void holdsRequestsThroughAPauseThatOutlastsTheClientsRetries() {
        startOperator(1, Map.of());
        simulation
                .getNetwork()
                .delayMessages(
                        message -> message.isRequest() && message.hasMethod(MemberMethods.INSTALL),
                        Duration.ofMillis(220));
        String backupId = listShards().getFirst().getNodeIds().getLast();

        operator.getMachine(backupId).setDiskLatency(DelayRange.ofMillis(40, 60));
        simulation.runFor(REPLACEMENT_LIMIT);

        assertThat(countReplicas(backupId)).isZero();
        assertThat(refusalCount).isZero();
    }

    @Test
    void activatesTheShardsOfASlowNodeTogether() {
        startOperator(16, Map.of());
        simulation
                .getNetwork()
                .delayMessages(
                        message -> message.isRequest()
                                && message.request().method().name().equals("map.compare_and_set"),
                        Duration.ofMillis(60));

        operator.getMachine("n1").setDiskLatency(DelayRange.ofMillis(40, 60));
        simulation.runFor(REPLACEMENT_LIMIT);

        assertThat(countReplicas("n1")).isZero();
        assertThat(refusalCount).isZero();
    }

    @Test
    void delaysVotesWhileABackupStallsOnce() {
        startOperator(1, Map.of());
        latenciesMillis.clear();
        Duration stallTime = Duration.ofMillis(400);

        operator.throttleNode(listShards().getFirst().getNodeIds().getLast(), stallTime, stallTime, stallTime);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(refusalCount).isZero();
        expectFailure(
                "a commit waits for a backup whose stall is shorter than the detection",
                () -> assertThat(Collections.max(latenciesMillis)).isLessThan(300));
    }

    private static Environment removeDelayReports(Environment environment) {
        return Decorators.wrapHandler(
                environment,
                MemberMethods.GET_DELAYS,
                _ -> (_, _, responder) -> responder.fail(ErrorCode.UNKNOWN_METHOD, "no method with ID 150"));
    }

    private void assertVotesAreFast() {
        simulation.runFor(Duration.ofMillis(500));
        latenciesMillis.clear();
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(latenciesMillis).hasSizeGreaterThan(150).allMatch(millis -> millis < 30);
        assertThat(refusalCount).isZero();
    }

    private void starveNode(String nodeId, Duration duration) {
        operator.throttleNode(nodeId, Duration.ofMillis(80), Duration.ofMillis(30), duration);
    }

    private void startOperator(int shardCount, Map<String, ?> settings) {
        startOperator(shardCount, settings, UnaryOperator.identity());
    }

    private void startOperator(int shardCount, Map<String, ?> settings, UnaryOperator<Environment> decorator) {
        operator = new SimulatedOperator(1, 4, shardCount, ControllerConfig.DEFAULTS, decorator, settings);
        simulation = operator.getSimulation();
        client = new GuarantorClient(simulation.addClientMachine("client").boot(), operator.getDirectory());
        locks = Stream.generate(operator.getPayments()::createLock)
                .limit(LOCK_COUNT)
                .toList();
        simulation.runFor(Duration.ofSeconds(3));
        sendRequests();
        simulation.runFor(Duration.ofSeconds(5));
        refusalCount = 0;
    }

    private void sendRequests() {
        Payment payment = operator.getPayments()
                .createPayment(locks.get(requestCount % LOCK_COUNT), requestCount / LOCK_COUNT, 1);
        requestCount++;
        long startNanos = simulation.getNowNanos();
        client.requestVotes(operator.getOperatorKey(), List.of(payment), REQUEST_TIMEOUT, outcomes -> {
            latenciesMillis.add((simulation.getNowNanos() - startNanos) / 1_000_000);
            refusalCount += outcomes.getFirst() instanceof VoteOutcome.Voted ? 0 : 1;
        });
        simulation.schedule(REQUEST_INTERVAL, this::sendRequests);
    }

    private String findSpareId() {
        return operator.getShardMap()
                .getMap()
                .findSpareNode(listShards().getFirst())
                .orElseThrow()
                .nodeId();
    }

    private long countReplicas(String nodeId) {
        return listShards().stream()
                .filter(shard -> shard.getNodeIds().contains(nodeId))
                .count();
    }

    private List<ShardConfiguration> listShards() {
        return operator.getShardMap().getMap().shards();
    }
}
