package org.signonce.gateway.replication;

import java.util.List;
import java.util.stream.IntStream;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;

/** The gateway groups of one acquirer, in the order of the network directory, as the gateway {@code self} sees them. */
public record AcquirerGroups(List<List<Endpoint>> groups, Endpoint self) {
    public static AcquirerGroups of(NetworkDirectory directory, Endpoint self) {
        return new AcquirerGroups(
                directory.gatewayGroups().stream()
                        .map(NetworkDirectory.GatewayGroup::members)
                        .filter(members -> members.getFirst().organization().equals(self.organization()))
                        .toList(),
                self);
    }

    public int getGroupCount() {
        return groups.size();
    }

    public int getOwnIndex() {
        return IntStream.range(0, groups.size())
                .filter(index -> groups.get(index).contains(self))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(self + " is in none of the gateway groups"));
    }

    /** Returns whether this gateway's lane shares a key with the range {@code rangeIndex} of {@code rangeCount} equal ones. */
    public boolean overlapsOwnLane(int rangeIndex, int rangeCount) {
        int lane = getOwnIndex();
        return rangeIndex * getGroupCount() < (lane + 1) * rangeCount
                && lane * rangeCount < (rangeIndex + 1) * getGroupCount();
    }

    public GroupMembership getMembership() {
        List<Endpoint> members = groups.get(getOwnIndex());
        return new GroupMembership(members, members.indexOf(self));
    }

    public List<Endpoint> listOtherGateways() {
        return groups.stream()
                .flatMap(List::stream)
                .filter(gateway -> !gateway.equals(self))
                .toList();
    }
}
