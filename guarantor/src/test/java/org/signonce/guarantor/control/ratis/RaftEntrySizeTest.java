package org.signonce.guarantor.control.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.runtime.rpc.Endpoint;

class RaftEntrySizeTest {
    @Test
    void mapWithTheMostShardsAndLongestNodeIdsFitsOneEntry(@TempDir Path dataDirectory) {
        List<NodeEntry> nodes = Stream.of("a", "b", "c")
                .map(name -> new NodeEntry(name.repeat(128), new Endpoint("operator", name, 7000), false))
                .toList();
        List<Member> members =
                nodes.stream().map(node -> new Member(node.nodeId(), 1)).toList();
        List<ShardConfiguration> shards =
                ShardMap.createGenesis(nodes, List.of(0), RoutingTable.MAX_SHARDS).shards().stream()
                        .map(shard -> new ShardConfiguration(shard.range(), 1, members, 0))
                        .toList();

        int mapBytes = new ShardMap(1, nodes, shards).encode().length;

        int maxEntryBytes = RaftServerConfigKeys.Log.Appender.bufferByteLimit(
                        RaftSettings.DEFAULT.toProperties(new RaftDirectory(dataDirectory, new UUID(0, 0))))
                .getSizeInt();
        expectFailure(
                "a very large shard map exceeds one Raft entry",
                () -> assertThat(mapBytes).isLessThan(maxEntryBytes));
    }
}
