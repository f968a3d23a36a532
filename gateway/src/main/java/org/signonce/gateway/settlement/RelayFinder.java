package org.signonce.gateway.settlement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRelay;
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

/** Finds the nodes that reach one ledger partition, by asking them for the ledger's signature of a fresh nonce. */
final class RelayFinder {
    /** Bounds what a ledger outage costs in a large network. Successive searches continue through the candidates. */
    private static final int MAX_PROBES = 32;

    /** {@code operator} is null for a node whose role may read the payments of every committee. */
    private record Relay(Endpoint endpoint, @Nullable PublicKey operator) {}

    private final Environment environment;
    private final NetworkDirectory directory;
    private final Receiver receiver;
    private final Endpoint self;
    private final int partition;

    /** The relays with a successful probe, least recently used first. */
    private final SequencedSet<Relay> relays = new LinkedHashSet<>();

    private int nextCandidateIndex;

    RelayFinder(Environment environment, NetworkDirectory directory, Receiver receiver, Endpoint self, int partition) {
        this.environment = environment;
        this.directory = directory;
        this.receiver = receiver;
        this.self = self;
        this.partition = partition;
    }

    void probeCandidates() {
        List<Relay> candidates = listCandidates();
        for (int count = Math.min(MAX_PROBES, candidates.size()); count > 0; count--) {
            nextCandidateIndex %= candidates.size();
            Relay candidate = candidates.get(nextCandidateIndex++);
            Hash nonce = Hash.createRandom(environment.getRandom());
            environment
                    .getNetwork()
                    .call(
                            candidate.endpoint,
                            RelayMethods.GET_TIME,
                            new RelayMethods.Request<>(partition, nonce),
                            LedgerRelay.PROBE_TIMEOUT,
                            result -> {
                                if (result instanceof CallResult.Success<TimeReply>(TimeReply reply)
                                        && reply.verify(directory.parameters(), nonce)) {
                                    relays.add(candidate);
                                }
                            });
        }
    }

    boolean hasRelay() {
        return !relays.isEmpty();
    }

    /**
     * Returns a relay that may read the payments of {@code committeeIds}, or null. A gateway is preferred, because a claim has
     * priority only if a gateway has submitted it.
     */
    @Nullable
    Endpoint selectRelay(Set<Integer> committeeIds) {
        Optional<Relay> selected = relays.stream()
                .filter(relay -> committeeIds.stream().allMatch(committeeId -> mayReadCommittee(relay, committeeId)))
                .min(Comparator.comparing(relay -> !isOwnOrganization(relay.endpoint)));
        selected.ifPresent(relays::addLast);
        return selected.map(Relay::endpoint).orElse(null);
    }

    void removeRelay(Endpoint endpoint) {
        relays.removeIf(relay -> relay.endpoint.equals(endpoint));
    }

    void clearRelays() {
        relays.clear();
        nextCandidateIndex = 0;
    }

    private boolean mayReadCommittee(Relay relay, int committeeId) {
        Committee committee = receiver.getRegistry().findCommittee(committeeId);
        return relay.operator == null
                || (committee != null && committee.operators().contains(relay.operator));
    }

    private boolean isOwnOrganization(Endpoint endpoint) {
        return endpoint.organization().equals(self.organization());
    }

    private List<Relay> listCandidates() {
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
        List<Relay> candidates = new ArrayList<>();
        endpoints.forEach(endpoint -> candidates.add(new Relay(endpoint, null)));
        receiver.getGuarantors()
                .getEndpointsByOperator()
                .forEach((operator, nodes) -> nodes.forEach(endpoint -> candidates.add(new Relay(endpoint, operator))));
        return candidates;
    }
}
