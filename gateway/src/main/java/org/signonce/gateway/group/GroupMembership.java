package org.signonce.gateway.group;

import java.util.List;
import java.util.stream.IntStream;
import org.signonce.runtime.rpc.Endpoint;

/** The members of this gateway's group, in the order of the network directory, and this gateway's index among them. */
public record GroupMembership(List<Endpoint> members, int ownIndex) {
    /** Returns the other members, starting after this one, so that each is one member's first choice. */
    public List<Endpoint> listPeers() {
        return listPeerIndexes().stream().map(members::get).toList();
    }

    List<Integer> listPeerIndexes() {
        return IntStream.range(1, members.size())
                .mapToObj(distance -> (ownIndex + distance) % members.size())
                .toList();
    }
}
