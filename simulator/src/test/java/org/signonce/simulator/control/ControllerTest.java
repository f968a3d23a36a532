package org.signonce.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.guarantor.control.ControllerConfig;
import org.signonce.guarantor.control.admin.OperationKind;
import org.signonce.guarantor.control.admin.ShardRequest;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.protocol.Payment;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.simulator.guarantor.PaymentFactory.OwnedLock;
import org.signonce.simulator.guarantor.SimulatedOperator;

/** The controller with its default timeouts, in virtual time. */
class ControllerTest {
    private static final Duration FAILOVER_LIMIT = Duration.ofSeconds(5);
    private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(300);

    private SimulatedOperator operator;
    private Simulation simulation;
    private GuarantorClient client;
    private List<OwnedLock> locks;
    private long nextOffset;

    @Test
    void signsAgainWithinFiveSecondsOfLosingAnyNode() {
        List<Consumer<SimulatedMachine>> faults =
                List.of(SimulatedMachine::kill, SimulatedMachine::losePower, SimulatedMachine::pause);
        for (Consumer<SimulatedMachine> fault : faults) {
            for (int index = 0; index < 4; index++) {
                startOperator(4, 16, ControllerConfig.DEFAULTS);
                String nodeId = "n" + index;

                fault.accept(operator.getMachine(nodeId));

                assertThat(measureTimeUntilVoted()).isLessThan(FAILOVER_LIMIT);
                assertThat(listShards())
                        .allSatisfy(shard ->
                                assertThat(shard.getNodeIds()).hasSize(3).doesNotContain(nodeId));
            }
        }
    }

    @Test
    void signsAgainWithinFiveSecondsIfTheCopyIsLong() {
        for (int nodeCount = 4; nodeCount <= 6; nodeCount += 2) {
            for (int memberIndex = 0; memberIndex < 3; memberIndex++) {
                assertThat(measureSlowFailover(nodeCount, memberIndex, 1)).isLessThan(FAILOVER_LIMIT);
            }
        }
    }

    /** Shows that the previous test needs the standby copy. */
    @Test
    void waitsForTheFullCopyOfAShardWithoutAStandbyCopy() {
        Duration failoverTime = measureSlowFailover(4, 0, Integer.MAX_VALUE);

        assertThat(failoverTime).isGreaterThan(Duration.ofSeconds(14));
        expectFailure(
                "a large shard without a standby copy needs over 5 s for a failover",
                () -> assertThat(failoverTime).isLessThan(Duration.ofSeconds(5)));
    }

    /** The pages are so slow that a full copy takes 14 s, as with 30 million locks. */
    private Duration measureSlowFailover(int nodeCount, int memberIndex, int standbyMinLockCount) {
        startOperator(
                new SimulatedOperator(
                        1,
                        nodeCount,
                        1,
                        ControllerConfig.DEFAULTS,
                        UnaryOperator.identity(),
                        Map.of("standby_min_lock_count", standbyMinLockCount)),
                480);
        simulation
                .getNetwork()
                .delayMessages(
                        message -> message.isRequest()
                                && message.request().method().name().startsWith("guarantor.read_page"),
                        Duration.ofMillis(500));
        simulation.runFor(Duration.ofMinutes(5));
        locks = locks.subList(0, 8);
        measureTimeUntilVoted();

        operator.getMachine(listShards().getFirst().getNodeIds().get(memberIndex))
                .kill();

        return measureTimeUntilVoted();
    }

    @Test
    void copiesFromAnotherMemberIfTheSpareCannotReachTheFirst() {
        for (int crashedIndex = 1; crashedIndex <= 2; crashedIndex++) {
            startOperator(1, 16, ControllerConfig.DEFAULTS);
            List<String> memberIds = listShards().getFirst().getNodeIds();
            String spareId = operator.getNodeIds().stream()
                    .filter(nodeId -> !memberIds.contains(nodeId))
                    .findFirst()
                    .orElseThrow();
            simulation
                    .getNetwork()
                    .blockLink(
                            operator.getMachine(spareId).getEndpoint(),
                            operator.getMachine(memberIds.get(3 - crashedIndex)).getEndpoint());
            // After the crash only the primary reaches a majority of the voters, so only it can lead.
            for (String nodeId : List.of(spareId, memberIds.get(1), memberIds.get(2))) {
                simulation
                        .getNetwork()
                        .blockLink(
                                operator.getMachine(nodeId).getEndpoint(),
                                operator.getShardMap().getEndpoint());
            }
            simulation.runFor(FAILOVER_LIMIT);

            operator.getMachine(memberIds.get(crashedIndex)).kill();

            assertThat(measureTimeUntilVoted()).isLessThan(FAILOVER_LIMIT);
        }
    }

    @Test
    void signsAgainWithinFiveSecondsOfABrokenLinkBetweenAnyTwoNodes() {
        for (int source = 0; source < 4; source++) {
            for (int destination = source + 1; destination < 4; destination++) {
                startOperator(4, 16, ControllerConfig.DEFAULTS);

                simulation
                        .getNetwork()
                        .blockLink(
                                operator.getMachine("n" + source).getEndpoint(),
                                operator.getMachine("n" + destination).getEndpoint());

                assertThat(measureTimeUntilVoted())
                        .as("link from n%d to n%d", source, destination)
                        .isLessThan(FAILOVER_LIMIT);
            }
        }
    }

    /** The election takes up to 1.7 s here, so a failure timeout that began after it would exceed the limit. */
    @Test
    void detectsAPausedLeaderDuringTheElection() {
        for (int index = 0; index < 4; index++) {
            startOperator(4, 16, ControllerConfig.DEFAULTS);
            simulation.runFor(Duration.ofSeconds(1));
            String nodeId = "n" + index;

            operator.getMachine(nodeId).pause();
            simulation.runFor(Duration.ofMillis(2_500));

            assertThat(listShards()).noneMatch(shard -> shard.getNodeIds().contains(nodeId));
        }
    }

    @Test
    void leavesAHealthyOperatorAlone() {
        startOperator(4, 16, ControllerConfig.DEFAULTS);
        List<ShardConfiguration> before = listShards();

        simulation.runFor(Duration.ofMinutes(2));

        assertThat(listShards()).isEqualTo(before);
    }

    @Test
    void givesARestartedNodeItsShareOfPrimariesAndReplicas() {
        startOperator(4, 16, ControllerConfig.DEFAULTS);
        operator.getMachine("n2").kill();
        measureTimeUntilVoted();

        operator.startNode("n2");
        simulation.runFor(Duration.ofSeconds(40));

        assertThat(listShards())
                .extracting(shard -> shard.getNodeIds().getFirst())
                .containsExactlyInAnyOrder("n0", "n1", "n2", "n3");
        assertThat(listShards())
                .filteredOn(shard -> shard.getNodeIds().contains("n2"))
                .hasSize(3);
    }

    @Test
    void splitsAHotShardOverSeveralPrimaries() {
        startOperator(1, 100, createConfig(Map.of("split_votes_per_second", 20, "rebalance_delay_millis", 1_000)));

        for (int second = 0; second < 30 && listShards().size() == 1; second++) {
            measureTimeUntilVoted();
            simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(listShards()).extracting(shard -> shard.range().start()).containsExactly(0L, 1L << 31);
        assertThat(listShards())
                .extracting(shard -> shard.getNodeIds().getFirst())
                .doesNotHaveDuplicates();
    }

    @Test
    void splitsALargeShardUntilEachNodeHoldsItsShareOfTheLocks() {
        startOperator(1, 500, createConfig(Map.of("split_lock_count", 20, "rebalance_delay_millis", 1_000)));

        simulation.runFor(Duration.ofMinutes(3));

        assertThat(listShards()).hasSize(4);
        assertThat(operator.getNodeIds())
                .allSatisfy(nodeId -> assertThat(
                                (Long) operator.getNode(nodeId).getStatus().get("lock_count"))
                        .isBetween(340L, 410L));
    }

    @ParameterizedTest
    @CsvSource({"1, 6", "6, 7", "6, 12", "4, 6", "3, 3"})
    void givesEachLaneOneShardAndSpreadsThemWhileItVotes(int shardCount, int laneCount) {
        startOperator(shardCount, 100, ControllerConfig.DEFAULTS);
        operator.setLaneCount(laneCount);
        for (String nodeId : operator.getNodeIds()) {
            operator.getMachine(nodeId).kill();
            operator.startNode(nodeId);
            measureTimeUntilVoted();
        }

        for (int second = 0; second < 90; second++) {
            assertThat(measureTimeUntilVoted()).isLessThan(FAILOVER_LIMIT);
            simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(listShards())
                .map(shard -> shard.range().start())
                .isEqualTo(LongStream.range(0, laneCount)
                        .mapToObj(lane -> (lane << 32) / laneCount)
                        .toList());
        assertEvenPlacement();
        nextOffset = 0;
        List<VoteOutcome> outcomes = new ArrayList<>();
        client.requestVotes(
                operator.getOperatorKey(),
                locks.stream()
                        .map(lock -> operator.getPayments().createPayment(lock, 0, 200))
                        .toList(),
                FAILOVER_LIMIT,
                outcomes::addAll);
        simulation.runFor(FAILOVER_LIMIT);
        assertThat(outcomes).hasSize(locks.size()).noneMatch(VoteOutcome.Voted.class::isInstance);
    }

    @Test
    void refusesToMergeTheShardsOfTwoLanes() {
        startOperator(2, 16, ControllerConfig.DEFAULTS);
        operator.setLaneCount(2);
        for (String nodeId : operator.getNodeIds()) {
            operator.getMachine(nodeId).kill();
            operator.startNode(nodeId);
            measureTimeUntilVoted();
        }
        simulation.runFor(Duration.ofSeconds(30));
        var request =
                new ShardRequest(OperationKind.MERGE, 0, listShards().getFirst().epoch(), 0, List.of(), 0);

        assertThatThrownBy(() -> operator.getActiveController().startOperation(request))
                .hasMessageContaining("boundary of a lane");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 12})
    void firstPlacementIsEven(int shardCount) {
        startOperator(shardCount, 100, ControllerConfig.DEFAULTS);

        assertEvenPlacement();
    }

    private void assertEvenPlacement() {
        List<ShardConfiguration> shards = listShards();
        for (String nodeId : operator.getNodeIds()) {
            assertThat(shards)
                    .filteredOn(shard -> shard.getNodeIds().getFirst().equals(nodeId))
                    .hasSizeBetween(shards.size() / 4, Math.ceilDiv(shards.size(), 4));
            assertThat(shards)
                    .filteredOn(shard -> shard.getNodeIds().contains(nodeId))
                    .hasSizeBetween(3 * shards.size() / 4, Math.ceilDiv(3 * shards.size(), 4));
        }
    }

    @Test
    void optionallyResumesOnTheSurvivorsAndThenAddsAThirdMember() {
        startOperator(1, 16, createConfig(Map.of("fail_over_to_survivors", true)));
        List<String> members = listShards().getFirst().getNodeIds();

        operator.getMachine(members.getFirst()).kill();

        simulation.runUntil(() -> listShards().getFirst().getNodeIds().equals(members.subList(1, 3)), FAILOVER_LIMIT);
        simulation.runUntil(() -> listShards().getFirst().members().size() == 3, FAILOVER_LIMIT);
        assertThat(measureTimeUntilVoted()).isLessThan(FAILOVER_LIMIT);
    }

    private static ControllerConfig createConfig(Map<String, Object> overrides) {
        return Json.applyOverrides(
                "test", ControllerConfig.DEFAULTS, Json.getMapper().valueToTree(overrides), ControllerConfig.class);
    }

    private void startOperator(int shardCount, int lockCount, ControllerConfig config) {
        startOperator(new SimulatedOperator(1, 4, shardCount, config, UnaryOperator.identity()), lockCount);
    }

    private void startOperator(SimulatedOperator newOperator, int lockCount) {
        operator = newOperator;
        simulation = operator.getSimulation();
        client = new GuarantorClient(simulation.addClientMachine("client").boot(), operator.getDirectory());
        locks = Stream.generate(operator.getPayments()::createLock)
                .limit(lockCount)
                .toList();
        nextOffset = 0;
        measureTimeUntilVoted();
    }

    private Duration measureTimeUntilVoted() {
        long startNanos = simulation.getNowNanos();
        while (!requestVotes()) {
            simulation.runFor(Duration.ofMillis(100));
            assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos)).isLessThan(Duration.ofMinutes(1));
        }
        return Duration.ofNanos(simulation.getNowNanos() - startNanos);
    }

    /** Returns whether the operator votes for a new spend of every lock. */
    private boolean requestVotes() {
        long offset = nextOffset++;
        List<Payment> payments = locks.stream()
                .map(lock -> operator.getPayments().createPayment(lock, offset, 1))
                .toList();
        List<VoteOutcome> outcomes = new ArrayList<>();
        client.requestVotes(operator.getOperatorKey(), payments, REQUEST_TIMEOUT, outcomes::addAll);
        simulation.runUntil(() -> outcomes.size() == payments.size(), FAILOVER_LIMIT);
        return outcomes.stream().allMatch(VoteOutcome.Voted.class::isInstance);
    }

    private List<ShardConfiguration> listShards() {
        return operator.getShardMap().getMap().shards();
    }
}
