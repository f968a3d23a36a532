package org.signonce.gateway.settlement;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRelay;
import org.signonce.client.ledger.RelayRotation;
import org.signonce.client.ledger.RelayRotation.Candidate;
import org.signonce.client.ledger.RelayRotation.Source;
import org.signonce.client.receiver.Receiver;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.RelayMethods;
import org.signonce.protocol.api.ledger.TimeReply;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Finds the nodes that reach one ledger partition, by asking them for the ledger's signature of a fresh nonce. A dishonest relay can pass
 * that probe, so an operator has at most one relay, and its failures and open calls move it behind the others.
 */
final class RelayFinder {
    /** Bounds what a ledger outage costs in a large network. Successive searches continue through the candidates. */
    private static final int MAX_PROBES = 32;

    /** A relay with one more failure is used only when the others have this many more open calls. */
    private static final int OPEN_CALLS_PER_FAILURE = 8;

    private final Environment environment;
    private final NetworkDirectory directory;
    private final Receiver receiver;
    private final Endpoint self;
    private final int partition;

    private final RelayRotation rotation = new RelayRotation();

    /** The relay of each source with a successful probe, least recently used first. */
    private final SequencedMap<Source, Candidate> relaysBySource = new LinkedHashMap<>();

    private final Map<Source, Integer> openCallCounts = new HashMap<>();

    /** Each success takes one failure back. */
    private final Map<Source, Integer> failureCounts = new HashMap<>();

    RelayFinder(Environment environment, NetworkDirectory directory, Receiver receiver, Endpoint self, int partition) {
        this.environment = environment;
        this.directory = directory;
        this.receiver = receiver;
        this.self = self;
        this.partition = partition;
    }

    /** Probes the next sources that have no relay. */
    void probeCandidates() {
        var sources = RelayRotation.listSources(
                listDirectoryNodes(), receiver.getGuarantors().getEndpointsByOperator());
        sources.replaceAll((source, endpoints) -> relaysBySource.containsKey(source) ? List.of() : endpoints);
        for (Candidate candidate : rotation.selectCandidates(sources, MAX_PROBES)) {
            Hash nonce = Hash.createRandom(environment.getRandom());
            environment
                    .getNetwork()
                    .call(
                            candidate.endpoint(),
                            RelayMethods.GET_TIME,
                            new RelayMethods.Request<>(partition, nonce),
                            LedgerRelay.PROBE_TIMEOUT,
                            result -> {
                                if (result instanceof CallResult.Success<TimeReply>(TimeReply reply)
                                        && reply.verify(directory.parameters(), nonce)) {
                                    relaysBySource.putIfAbsent(candidate.source(), candidate);
                                }
                            });
        }
    }

    boolean hasRelay() {
        return !relaysBySource.isEmpty();
    }

    /**
     * Returns a relay that may read the payments of {@code committeeIds}, or null. The caller must pass it to {@link #finishCall}. A gateway
     * without failures is preferred, because a claim that it submits has priority without an endorsement.
     */
    @Nullable
    Candidate selectRelay(Set<Integer> committeeIds) {
        Optional<Candidate> selected = relaysBySource.values().stream()
                .filter(relay -> committeeIds.stream().allMatch(committeeId -> mayReadCommittee(relay, committeeId)))
                .min(Comparator.comparingInt(this::computeRank));
        selected.ifPresent(relay -> {
            relaysBySource.putLast(relay.source(), relay);
            openCallCounts.merge(relay.source(), 1, Integer::sum);
        });
        return selected.orElse(null);
    }

    /** A relay may lie about its failure, so each failure removes it until its next probe. */
    void finishCall(Candidate relay, boolean isSuccess) {
        Source source = relay.source();
        openCallCounts.merge(source, -1, Integer::sum);
        failureCounts.put(source, Math.max(0, failureCounts.getOrDefault(source, 0) + (isSuccess ? -1 : 1)));
        if (!isSuccess) {
            relaysBySource.remove(source, relay);
        }
    }

    void clearRelays() {
        relaysBySource.clear();
        failureCounts.clear();
    }

    private int computeRank(Candidate relay) {
        int failureCount = failureCounts.getOrDefault(relay.source(), 0);
        return failureCount == 0 && isOwnOrganization(relay.endpoint())
                ? -1
                : OPEN_CALLS_PER_FAILURE * failureCount + openCallCounts.getOrDefault(relay.source(), 0);
    }

    /** The role of a node in the network directory may read the payments of every committee. */
    private boolean mayReadCommittee(Candidate relay, int committeeId) {
        PublicKey operator = relay.source().operator();
        Committee committee = receiver.getRegistry().findCommittee(committeeId);
        return operator == null || (committee != null && committee.operators().contains(operator));
    }

    private boolean isOwnOrganization(Endpoint endpoint) {
        return endpoint.organization().equals(self.organization());
    }

    private Set<Endpoint> listDirectoryNodes() {
        Set<Endpoint> endpoints = new LinkedHashSet<>();
        directory
                .gatewayGroups()
                .forEach(group ->
                        group.members().stream().filter(this::isOwnOrganization).forEach(endpoints::add));
        directory.watchtowerGroups().forEach(group -> endpoints.addAll(group.members()));
        for (NetworkDirectory.LedgerPartition nodes : directory.ledgerPartitions()) {
            endpoints.add(nodes.primary());
            Optional.ofNullable(nodes.mirror()).ifPresent(endpoints::add);
        }
        endpoints.remove(self);
        endpoints.remove(directory.ledgerPartitions().get(partition).primary());
        return endpoints;
    }
}
