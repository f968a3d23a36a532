package org.signonce.guarantor.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.simulator.guarantor.SimulatedOperator;

class ShardPlannerTest {
    /** An operator that was generated with one node has a {@code replication_factor} of 1 in every later node's configuration. */
    @ParameterizedTest
    @CsvSource({"1, 1, 1", "2, 1, 1", "3, 1, 3", "4, 1, 3", "4, 3, 3", "8, 3, 3"})
    void grownOperatorGetsAndKeepsThreeMembers(int nodeCount, int memberCount, int expectedCount) {
        var config = Json.applyOverrides(
                "test",
                ControllerConfig.DEFAULTS,
                Json.getMapper().valueToTree(Map.of("replication_factor", 1)),
                ControllerConfig.class);
        var operator = new SimulatedOperator(1, nodeCount, 1, config, UnaryOperator.identity());
        Simulation simulation = operator.getSimulation();
        simulation.runFor(Duration.ofSeconds(30));
        ShardConfiguration shard = operator.getShardMap().getMap().shards().getFirst();
        var plan =
                ReconfigurationPlan.createFailover(shard, operator.getNodeIds().subList(0, memberCount));
        operator.runDriver("n0", reconfigurer -> reconfigurer.reconfigure(plan, _ -> {}, _ -> {}));

        simulation.runFor(Duration.ofSeconds(60));

        ShardConfiguration last = operator.getShardMap().getMap().shards().getFirst();
        assertThat(last.epoch()).isGreaterThan(shard.epoch());
        assertThat(last.members()).hasSize(expectedCount);
    }

    /** The boundary of two lanes lies in the second of three shards. A merged shard refuses the locks that either parent refuses. */
    @ParameterizedTest
    @CsvSource({"0, 0, 2", "7, 7, 2", "7, 0, 1", "0, 7, 1"})
    void laneAlignmentMergesOnlyShardsThatServeTheSameLocks(long firstHeight, long secondHeight, int parentCount) {
        List<NodeEntry> nodes = IntStream.range(0, 4)
                .mapToObj(index -> new NodeEntry("n" + index, new Endpoint("operator", "n" + index, 1), false))
                .toList();
        ShardMap genesis = ShardMap.createGenesis(nodes, List.of(0), 3);
        List<Member> members = List.of(new Member("n0", 1), new Member("n1", 1), new Member("n2", 1));
        long[] minLockHeights = {firstHeight, secondHeight, 0};
        List<ShardConfiguration> shards = IntStream.range(0, 3)
                .mapToObj(index -> {
                    ShardConfiguration shard = genesis.shards().get(index);
                    return new ShardConfiguration(shard.range(), 1, members, minLockHeights[index]);
                })
                .toList();
        var environment = new Simulation(1, new NetworkId(Hash.ZERO))
                .addClientMachine("controller")
                .boot();
        var planner = new ShardPlanner(
                new ShardMap(genesis.version(), nodes, shards),
                new NodeMonitor(environment, ControllerConfig.DEFAULTS, () -> {}, () -> {}),
                List.of(),
                ControllerConfig.DEFAULTS,
                List.of(0),
                List.of(PartitionKey.of(0, PartitionKey.HASH_COUNT / 2)));

        ReconfigurationPlan plan = planner.planLaneAlignment().orElseThrow();

        assertThat(plan.parents()).hasSize(parentCount).contains(shards.get(1));
    }
}
