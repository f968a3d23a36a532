package org.signonce.guarantor.control.ratis;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.access.LedgerPolling;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Decides whether a node that starts as the only voter of the shard map may use that map. Its disk may be a backup from
 * before the operator grew, and then nothing on it names the other nodes. They are announced before they are added, so
 * the node reads the announcement elsewhere, and asks each node in it how many voters its log names.
 */
final class SoleVoterCheck {
    /** Returns the number of voters in the node's Raft log. */
    static final Method<Empty, Long> COUNT_VOTERS = new Method<>(
            205,
            "shard_map.count_voters",
            Access.SAME_ORGANIZATION,
            Empty.CODEC,
            new Codec<>(ByteWriter::writeVarint, ByteReader::readVarint));

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private final Environment environment;
    private final Endpoint self;
    private final List<List<Endpoint>> announcementSources;
    private final Set<Endpoint> answeredNodes = new HashSet<>();
    private List<Endpoint> nodes;
    private long serial;
    private long maxVoterCount;
    private boolean hasPassed;

    /** All nodes of any one of {@code announcementSources} together know the newest announcement, which replaces {@code nodes}. */
    SoleVoterCheck(
            Environment environment, Endpoint self, List<List<Endpoint>> announcementSources, List<Endpoint> nodes) {
        this.environment = environment;
        this.self = self;
        this.announcementSources = announcementSources;
        this.nodes = nodes;
    }

    /** Returns why the node must not use its map, or null. */
    @Nullable
    String findObstacle() {
        if (hasPassed) {
            return null;
        }
        if (!announcementSources.isEmpty() && announcementSources.stream().noneMatch(answeredNodes::containsAll)) {
            return "this node is the only voter of the shard map, and waits for the ledger or a gateway group to confirm that its operator has no other nodes";
        }
        if (maxVoterCount > 1) {
            return "this disk names one voter of the shard map, but another node names %d, so it is an old copy. Once 'signonce node list' shows a leader, stop this node, empty its data directory and run 'signonce init'"
                    .formatted(maxVoterCount);
        }
        List<Endpoint> silentPeers = listSilentPeers();
        hasPassed = silentPeers.isEmpty();
        return hasPassed
                ? null
                : "this node is the only voter of the shard map, and waits for the announced nodes %s; start them, or run 'signonce certificate revoke' for those that never ran"
                        .formatted(silentPeers);
    }

    /** Asks the nodes that have not answered. */
    void pollNodes() {
        announcementSources.stream()
                .flatMap(List::stream)
                .filter(source -> !answeredNodes.contains(source))
                .forEach(this::fetchAnnouncement);
        listSilentPeers().forEach(this::fetchVoterCount);
    }

    private List<Endpoint> listSilentPeers() {
        return nodes.stream()
                .filter(peer -> !peer.equals(self) && !answeredNodes.contains(peer))
                .toList();
    }

    private void fetchAnnouncement(Endpoint source) {
        environment.getNetwork().call(source, AccessMethods.GET_ANNOUNCEMENTS, Hash.ZERO, CALL_TIMEOUT, result -> {
            if (result instanceof CallResult.Success<List<OperatorAnnouncement>>(var fetched)) {
                for (OperatorAnnouncement next : fetched) {
                    if (next.getOrganization().equals(self.organization()) && next.serial() > serial) {
                        serial = next.serial();
                        nodes = next.operator().seedAddresses().stream()
                                .map(address -> Endpoint.of(self.organization(), address))
                                .toList();
                    }
                }
            }
            if (LedgerPolling.isAnswer(result)) {
                answeredNodes.add(source);
            }
        });
    }

    private void fetchVoterCount(Endpoint peer) {
        environment.getNetwork().call(peer, COUNT_VOTERS, Empty.INSTANCE, CALL_TIMEOUT, result -> {
            if (result instanceof CallResult.Success<Long>(Long voterCount)) {
                maxVoterCount = Math.max(maxVoterCount, voterCount);
                answeredNodes.add(peer);
            }
        });
    }
}
