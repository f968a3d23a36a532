package org.signonce.guarantor.control.ratis;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.GrowthReport;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Decides whether a node that starts as the only voter of the shard map may use that map. Its disk may be a backup from
 * before the operator grew, and then nothing on it names the other nodes. They are announced before they are added, so
 * the node reads the announcement elsewhere, and asks each node in it how many voters its log names. It also asks
 * for the report of a {@link GrowthReporter}.
 */
public final class SoleVoterCheck {
    /** Returns the number of voters in the node's Raft log. */
    public static final Method<Empty, Long> COUNT_VOTERS = new Method<>(
            205,
            "shard_map.count_voters",
            Access.SAME_ORGANIZATION,
            Empty.CODEC,
            new Codec<>(ByteWriter::writeVarint, ByteReader::readVarint));

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private final Environment environment;
    private final Endpoint self;
    private final GrowthWitnesses witnesses;
    private final Lineage lineage;
    private final List<Endpoint> firstPeers;
    private final Set<Endpoint> askedWitnesses = new HashSet<>();
    private final Set<Endpoint> answeredNodes = new HashSet<>();
    private List<Endpoint> nodes = List.of();
    private long serial;
    private long maxVoterCount;
    private boolean isGrowthReported;
    private boolean hasPassed;

    /**
     * @param firstPeers the other nodes of a map that a recovery from a total loss has created. Some of them, and of the announced
     *     ones, may no longer exist. The silent ones must be too few to be all the other voters, because a spare's log names none
     */
    SoleVoterCheck(
            Environment environment,
            Endpoint self,
            GrowthWitnesses witnesses,
            Lineage lineage,
            List<Endpoint> firstPeers) {
        this.environment = environment;
        this.self = self;
        this.witnesses = witnesses;
        this.lineage = lineage;
        this.firstPeers = firstPeers;
    }

    /** Returns why the node must not use its map, or null. */
    @Nullable
    String findObstacle() {
        if (hasPassed) {
            return null;
        }
        if (!haveWitnessesAnswered()) {
            return "this node is the only voter of the shard map, and waits for the ledger or a gateway group to confirm that its operator has no other nodes";
        }
        List<Endpoint> silentPeers = listSilentPeers();
        if (maxVoterCount > 1 || (silentPeers.isEmpty() && isGrowthReported)) {
            return "this disk names one voter of the shard map, but the operator has more, so it is an old copy. Once 'signonce node list' shows a leader, stop this node, empty its data directory and run 'signonce init'";
        }

        List<Endpoint> silentFirstPeers = firstPeers.stream()
                .filter(peer -> !answeredNodes.contains(peer))
                .toList();
        if (!firstPeers.isEmpty()
                && silentFirstPeers.size() >= Math.min(firstPeers.size(), VoterPolicy.VOTER_COUNT - 1)) {
            return "this node is the first of a recovered shard map, and waits for more of %s"
                    .formatted(silentFirstPeers);
        }
        hasPassed = silentPeers.isEmpty();
        return hasPassed
                ? null
                : "this node is the only voter of the shard map, and waits for the announced nodes %s; start them, or run 'signonce certificate revoke' for those that never ran"
                        .formatted(silentPeers);
    }

    /** Asks the nodes that have not answered. */
    void pollNodes() {
        pollWitnesses(witnesses.ledgerNodes());
        if (isLedgerUnreachable()) {
            pollWitnesses(witnesses.listGateways());
        }
        listSilentPeers().forEach(this::fetchVoterCount);
        firstPeers.forEach(this::fetchVoterCount);
    }

    private boolean haveWitnessesAnswered() {
        return isLedgerUnreachable()
                ? witnesses.gatewayGroups().stream().anyMatch(answeredNodes::containsAll)
                : askedWitnesses.containsAll(witnesses.ledgerNodes());
    }

    private boolean isLedgerUnreachable() {
        return !witnesses.ledgerNodes().isEmpty()
                && witnesses.ledgerNodes().stream()
                        .allMatch(node -> askedWitnesses.contains(node) && !answeredNodes.contains(node));
    }

    private void pollWitnesses(List<Endpoint> sources) {
        sources.stream().filter(source -> !answeredNodes.contains(source)).forEach(this::fetchGrowth);
    }

    private void fetchGrowth(Endpoint source) {
        var query = new GrowthReport(self.organization(), lineage.getId(), false);
        environment.getNetwork().call(source, AccessMethods.EXCHANGE_GROWTH, query, CALL_TIMEOUT, result -> {
            if (result instanceof CallResult.Success<Boolean>(Boolean hasGrown)) {
                isGrowthReported |= hasGrown;
                fetchAnnouncement(source);

            } else {
                finishQuery(source);
            }
        });
    }

    private void finishQuery(Endpoint source) {
        if (askedWitnesses.add(source) && witnesses.ledgerNodes().contains(source) && isLedgerUnreachable()) {
            pollWitnesses(witnesses.listGateways());
        }
    }

    private List<Endpoint> listSilentPeers() {
        return nodes.stream()
                .filter(peer -> !peer.equals(self) && !answeredNodes.contains(peer))
                .toList();
    }

    private void fetchAnnouncement(Endpoint source) {
        environment.getNetwork().call(source, AccessMethods.GET_ANNOUNCEMENTS, Hash.ZERO, CALL_TIMEOUT, result -> {
            if (result instanceof CallResult.Success<List<OperatorAnnouncement>>(var fetched) && firstPeers.isEmpty()) {
                for (OperatorAnnouncement next : fetched) {
                    if (next.getOrganization().equals(self.organization()) && next.serial() > serial) {
                        serial = next.serial();
                        nodes = next.operator().seedAddresses().stream()
                                .map(address -> Endpoint.of(self.organization(), address))
                                .toList();
                    }
                }
            }
            if (result instanceof CallResult.Success<?>) {
                answeredNodes.add(source);
            }
            finishQuery(source);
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
