package org.signonce.gateway.replication;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.signonce.protocol.Arguments;
import org.signonce.runtime.rpc.Endpoint;

/** The members of this gateway's group, in the order of the network directory, and this gateway's index among them. */
public record GroupMembership(List<Endpoint> members, int ownIndex) {
    /** In a larger group, two pairs of members could decide a payment ID differently. */
    static final int MAX_MEMBERS = 3;

    public GroupMembership {
        Arguments.requireInRange("gateway group size", members.size(), 1, MAX_MEMBERS);
    }

    /** Returns the other members, starting after this one, so that each is one member's first choice. */
    public List<Endpoint> listPeers() {
        return listPeerIndexes().stream().map(members::get).toList();
    }

    List<Integer> listPeerIndexes() {
        return IntStream.range(1, members.size())
                .mapToObj(distance -> (ownIndex + distance) % members.size())
                .toList();
    }

    /**
     * Returns a number for the site of each peer, in the order of {@link #listPeers}. This gateway's site is 0.
     *
     * @param memberSites one name for each member; if empty, each member is a site of its own
     */
    public SequencedMap<Endpoint, Integer> numberPeerSites(List<String> memberSites) {
        IntUnaryOperator findSiteIndex =
                member -> memberSites.isEmpty() ? member : memberSites.indexOf(memberSites.get(member));
        SequencedMap<Endpoint, Integer> sitesByPeer = new LinkedHashMap<>();
        for (int peer : listPeerIndexes()) {
            sitesByPeer.put(
                    members.get(peer),
                    Math.floorMod(findSiteIndex.applyAsInt(peer) - findSiteIndex.applyAsInt(ownIndex), members.size()));
        }
        return sitesByPeer;
    }
}
