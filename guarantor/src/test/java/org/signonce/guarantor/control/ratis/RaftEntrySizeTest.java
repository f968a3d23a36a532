package org.signonce.guarantor.control.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;

class RaftEntrySizeTest {
    static ShardMap createLargestMap(String host) {
        List<NodeEntry> nodes = IntStream.range(0, RoutingTable.MAX_NODES)
                .mapToObj(index ->
                        new NodeEntry("%0128d".formatted(index), new Endpoint("operator", host, 7000 + index), false))
                .toList();
        List<Member> members = nodes.stream()
                .limit(ShardConfiguration.MAX_MEMBERS)
                .map(node -> new Member(node.nodeId(), Long.MAX_VALUE))
                .toList();
        List<ShardConfiguration> shards =
                ShardMap.createGenesis(nodes, List.of(0), RoutingTable.MAX_SHARDS).shards().stream()
                        .map(shard -> new ShardConfiguration(shard.range(), Long.MAX_VALUE, members, Integer.MAX_VALUE))
                        .toList();

        return new ShardMap(Long.MAX_VALUE, nodes, shards);
    }

    @Test
    void mapWithTheMostShardsAndLongestNodeIdsFitsOneEntry(@TempDir Path dataDirectory) {
        int mapBytes = createLargestMap("h".repeat(250)).encode().length;

        int maxEntryBytes = RaftServerConfigKeys.Log.Appender.bufferByteLimit(
                        RaftSettings.DEFAULT.toProperties(new RaftDirectory(dataDirectory, new UUID(0, 0))))
                .getSizeInt();
        assertThat(maxEntryBytes).isStrictlyBetween(mapBytes, Network.MAX_MESSAGE_BYTES);
    }
}
