package org.signonce.guarantor.map;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.runtime.rpc.Endpoint;

/**
 * The nodes and the activated configurations of one operator.
 *
 * @param version increases by one with each update, and is at least every epoch
 * @param shards sorted; they cover all partition keys, so a committee that is registered later already has a shard
 */
public record ShardMap(long version, List<NodeEntry> nodes, List<ShardConfiguration> shards) implements Encodable {
    public static final Codec<ShardMap> CODEC = Codec.of(ShardMap::readFrom);
    private static final int FORMAT_VERSION = 1;

    public ShardMap {
        nodes = List.copyOf(nodes);
        shards = List.copyOf(shards);
        Arguments.requirePositive("shard map version", version);
        Arguments.requireInRange("node count", nodes.size(), 1, RoutingTable.MAX_NODES);
        Arguments.requireInRange("shard count", shards.size(), 1, RoutingTable.MAX_SHARDS);
        List<String> nodeIds = nodes.stream().map(NodeEntry::nodeId).toList();
        Set<String> distinctIds = new HashSet<>(nodeIds);
        if (distinctIds.size() != nodes.size()) {
            throw new IllegalArgumentException("node IDs must be distinct, got " + nodeIds);
        }
        long nextKey = 0;
        for (ShardConfiguration shard : shards) {
            Arguments.requireInRange("shard start", shard.range().start(), nextKey, nextKey);
            Arguments.requireInRange("shard epoch", shard.epoch(), 0, version);
            if (!distinctIds.containsAll(shard.getNodeIds())) {
                throw new IllegalArgumentException("members %s of shard %s must be among nodes %s"
                        .formatted(shard.members(), shard.getId(), nodeIds));
            }
            nextKey = shard.range().end();
        }
        Arguments.requireInRange("last shard end", nextKey, PartitionKey.LIMIT, PartitionKey.LIMIT);
    }

    /** Creates the first map of an operator whose committees each lie within one lane. */
    public static ShardMap createGenesis(List<NodeEntry> nodes, List<Integer> committeeIds, int shardsPerCommittee) {
        return createGenesis(nodes, committeeIds, shardsPerCommittee, List.of());
    }

    /**
     * Creates the map of an operator that has never voted. The keys of each of {@code committeeIds} are divided at the sorted {@code
     * laneBoundaries}, and each part into equally many equal ranges, so that the committee has at least {@code shardsPerCommittee}.
     * Other keys belong to a neighboring range.
     */
    public static ShardMap createGenesis(
            List<NodeEntry> nodes, List<Integer> committeeIds, int shardsPerCommittee, List<Long> laneBoundaries) {
        Arguments.requirePositive("shardsPerCommittee", shardsPerCommittee);
        TreeSet<Long> endKeys = new TreeSet<>();
        for (int committeeId : committeeIds) {
            List<Long> partEndKeys = new ArrayList<>(laneBoundaries);
            partEndKeys.removeIf(key -> PartitionKey.getCommitteeId(key) != committeeId);
            partEndKeys.add(PartitionKey.of(committeeId, PartitionKey.HASH_COUNT));
            int shardsPerPart = Math.ceilDiv(shardsPerCommittee, partEndKeys.size());
            long partStartKey = PartitionKey.of(committeeId, 0);
            for (long partEndKey : partEndKeys) {
                for (long index = 1; index <= shardsPerPart; index++) {
                    endKeys.add(partStartKey + (partEndKey - partStartKey) * index / shardsPerPart);
                }
                partStartKey = partEndKey;
            }
        }
        endKeys.pollLast();
        endKeys.add(PartitionKey.LIMIT);
        List<ShardConfiguration> shards = new ArrayList<>();
        long startKey = 0;
        for (long endKey : endKeys) {
            shards.add(new ShardConfiguration(new KeyRange(startKey, endKey), 0, List.of(), 0));
            startKey = endKey;
        }
        return new ShardMap(1, nodes, shards);
    }

    public static ShardMap readFrom(ByteReader reader) {
        reader.expectVersion("shard map", FORMAT_VERSION);
        return new ShardMap(
                reader.readVarint(),
                reader.readList("node count", RoutingTable.MAX_NODES, NodeEntry::readFrom),
                reader.readList("shard count", RoutingTable.MAX_SHARDS, ShardConfiguration::readFrom));
    }

    /**
     * Returns this map with every shard closed until it is reopened, for an operator that has voted and has lost its map.
     *
     * @param newVersion exceeds every version of the lost map, so that clients adopt it; the Unix time in milliseconds does
     */
    public ShardMap withAllShardsLost(long newVersion) {
        return new ShardMap(
                newVersion,
                nodes,
                shards.stream()
                        .map(shard -> new ShardConfiguration(shard.range(), newVersion, List.of(), 0))
                        .toList());
    }

    /** Returns the next version, with other nodes. */
    public ShardMap withNodes(List<NodeEntry> newNodes) {
        return new ShardMap(version + 1, newNodes, shards);
    }

    /** Returns the next version, in which {@code children} replace {@code parents}. */
    public ShardMap withReplacedShards(List<ShardConfiguration> parents, List<ShardConfiguration> children) {
        List<ShardConfiguration> newShards = new ArrayList<>(shards);
        newShards.removeAll(parents);
        newShards.addAll(children);
        newShards.sort(Comparator.comparingLong(shard -> shard.range().start()));
        return new ShardMap(version + 1, nodes, newShards);
    }

    public Optional<NodeEntry> findNode(String nodeId) {
        return nodes.stream().filter(node -> node.nodeId().equals(nodeId)).findFirst();
    }

    /** Returns the node that keeps a standby copy of {@code shard}. A change of other nodes or shards does not affect it. */
    public Optional<NodeEntry> findSpareNode(ShardConfiguration shard) {
        long rangeHash = HashCommon.murmurHash3(shard.range().start());
        return nodes.stream()
                .filter(node ->
                        !node.draining() && shard.findMember(node.nodeId()).isEmpty())
                .max(Comparator.comparingLong(
                        node -> HashCommon.murmurHash3(rangeHash + node.nodeId().hashCode())));
    }

    /** Returns a node that must be in this map. */
    public NodeEntry getNode(String nodeId) {
        return findNode(nodeId).orElseThrow(() -> new IllegalArgumentException("unknown nodeId " + nodeId));
    }

    public Endpoint getEndpoint(String nodeId) {
        return getNode(nodeId).endpoint();
    }

    /** Returns the public part of this map. A shard without members is routed to the first node, which refuses. */
    public RoutingTable toRoutingTable() {
        List<String> nodeIds = nodes.stream().map(NodeEntry::nodeId).toList();
        return new RoutingTable(
                version,
                nodes.stream().map(node -> node.endpoint().toAddress()).toList(),
                shards.stream()
                        .map(shard -> new RoutingTable.Route(
                                shard.range().start(),
                                shard.members().isEmpty()
                                        ? 0
                                        : nodeIds.indexOf(shard.getNodeIds().getFirst())))
                        .toList());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(FORMAT_VERSION).writeVarint(version).writeList(nodes).writeList(shards);
    }
}
