package org.signonce.protocol.api.guarantor;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The public part of an operator's shard map. It is only a hint: a node that is not the primary refuses.
 *
 * @param addresses {@code host:port} of each node of the operator
 * @param routes one for each shard, sorted; the first starts at key 0 and each ends where the next starts
 */
public record RoutingTable(long version, List<String> addresses, List<Route> routes) implements Encodable {
    public static final int MAX_NODES = 1024;
    public static final int MAX_SHARDS = 4096;
    private static final int MAX_ADDRESS_BYTES = 264;

    /** The shard that starts at {@code startKey}, and the index of its primary in {@code addresses}. */
    public record Route(long startKey, int addressIndex) implements Encodable {
        public static Route readFrom(ByteReader reader) {
            return new Route(reader.readVarint(), reader.readBoundedInt("address index", MAX_NODES - 1));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(startKey).writeVarint(addressIndex);
        }
    }

    public RoutingTable {
        addresses = List.copyOf(addresses);
        routes = List.copyOf(routes);
        Arguments.requireInRange("route count", routes.size(), 1, MAX_SHARDS);
        Arguments.requireInRange("first startKey", routes.getFirst().startKey(), 0, 0);
        long previousKey = -1;
        for (Route route : routes) {
            Arguments.requireInRange("startKey", route.startKey(), previousKey + 1, PartitionKey.LIMIT - 1);
            Arguments.requireInRange("addressIndex", route.addressIndex(), 0, addresses.size() - 1L);
            previousKey = route.startKey();
        }
    }

    public static RoutingTable readFrom(ByteReader reader) {
        return new RoutingTable(
                reader.readVarint(),
                reader.readList("address count", MAX_NODES, input -> input.readString("address", MAX_ADDRESS_BYTES)),
                reader.readList("route count", MAX_SHARDS, Route::readFrom));
    }

    /** Returns the index of the route that holds {@code partitionKey}. */
    public int findRouteIndex(long partitionKey) {
        int low = 0;
        int high = routes.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (routes.get(middle).startKey() <= partitionKey) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(version)
                .writeList(addresses, ByteWriter::writeString)
                .writeList(routes);
    }
}
