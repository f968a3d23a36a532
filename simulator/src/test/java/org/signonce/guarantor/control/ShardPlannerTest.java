package org.signonce.guarantor.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Simulation;

class ShardPlannerTest {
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
                new NodeMonitor(environment, ControllerConfig.DEFAULTS, () -> {}),
                List.of(),
                ControllerConfig.DEFAULTS,
                List.of(0),
                List.of(PartitionKey.of(0, PartitionKey.HASH_COUNT / 2)));

        ReconfigurationPlan plan = planner.planLaneAlignment().orElseThrow();

        assertThat(plan.parents()).hasSize(parentCount).contains(shards.get(1));
    }
}
