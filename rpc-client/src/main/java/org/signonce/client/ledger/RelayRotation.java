package org.signonce.client.ledger;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Selects the relays to call next. Sources take turns, and each has its own cursor. So the addresses that an operator lists, and how it
 * changes them, affect only its own turns.
 */
public final class RelayRotation {
    private static final int MAX_TURNS_PER_SOURCE = 4;

    /** Either one {@code node} of the network directory, or all nodes of one {@code operator}. */
    public record Source(@Nullable Endpoint node, @Nullable PublicKey operator) {}

    /** One address of a source. */
    public record Candidate(Source source, Endpoint endpoint) {}

    private final Map<Source, Integer> nextIndexesBySource = new HashMap<>();
    private int nextSourceIndex;

    /** Returns the addresses of each source, with {@code nodes} first. */
    public static SequencedMap<Source, List<Endpoint>> listSources(
            Collection<Endpoint> nodes, Map<PublicKey, List<Endpoint>> endpointsByOperator) {
        SequencedMap<Source, List<Endpoint>> endpointsBySource = new LinkedHashMap<>();
        nodes.forEach(node -> endpointsBySource.put(new Source(node, null), List.of(node)));
        endpointsByOperator.forEach(
                (operator, endpoints) -> endpointsBySource.put(new Source(null, operator), endpoints));
        return endpointsBySource;
    }

    /** Returns up to {@code maxCount} different candidates, and continues after them in the next call. */
    public List<Candidate> selectCandidates(SequencedMap<Source, List<Endpoint>> endpointsBySource, int maxCount) {
        List<Source> sources = List.copyOf(endpointsBySource.keySet());
        List<Candidate> candidates = new ArrayList<>();
        for (int turn = 0; turn < MAX_TURNS_PER_SOURCE * sources.size() && candidates.size() < maxCount; turn++) {
            nextSourceIndex %= sources.size();
            Source source = sources.get(nextSourceIndex++);
            List<Endpoint> endpoints = endpointsBySource.getOrDefault(source, List.of());
            if (turn / sources.size() < endpoints.size()) {
                int index = nextIndexesBySource.getOrDefault(source, 0) % endpoints.size();
                nextIndexesBySource.put(source, index + 1);
                candidates.add(new Candidate(source, endpoints.get(index)));
            }
        }
        return candidates;
    }
}
