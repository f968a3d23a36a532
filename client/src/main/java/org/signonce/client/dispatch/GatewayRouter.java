package org.signonce.client.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Orders the gateways for a partition key: the preferred one, the rest of its group, then the following groups. A
 * gateway that failed is skipped until it answers a probe. Probes run only while traffic would go to it.
 */
public final class GatewayRouter {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

    private final Environment environment;
    private final NetworkDirectory directory;
    private final GatewayClient client;
    private final List<List<Endpoint>> groups;
    private final Set<Endpoint> suspended = new HashSet<>();
    private final Set<Endpoint> probing = new HashSet<>();

    /** Uses only the gateways of the organization {@code acquirer}, or all gateways if it is null. */
    public GatewayRouter(Environment environment, NetworkDirectory directory, @Nullable String acquirer) {
        this.environment = environment;
        this.directory = directory;
        this.client = new GatewayClient(environment);
        this.groups = directory.gatewayGroups().stream()
                .map(NetworkDirectory.GatewayGroup::members)
                .filter(members ->
                        acquirer == null || members.getFirst().organization().equals(acquirer))
                .toList();
        if (groups.isEmpty()) {
            throw new IllegalArgumentException("the network directory has no gateway for acquirer=" + acquirer);
        }
    }

    /** Returns the best gateway that is not in {@code excluded}, or null if all are. */
    public @Nullable Endpoint selectGateway(long partitionKey, List<Endpoint> excluded) {
        int firstGroup = directory.getRangeIndex(partitionKey, groups.size());
        Endpoint firstSuspended = null;
        for (int groupOffset = 0; groupOffset < groups.size(); groupOffset++) {
            List<Endpoint> members = groups.get((firstGroup + groupOffset) % groups.size());
            int firstMember = directory.getRangeIndex(partitionKey, groups.size() * members.size());
            for (int memberOffset = 0; memberOffset < members.size(); memberOffset++) {
                Endpoint gateway = members.get((firstMember + memberOffset) % members.size());
                if (excluded.contains(gateway)) {
                    continue;
                }
                if (suspended.isEmpty() || !suspended.contains(gateway)) {
                    return gateway;
                }
                startProbe(gateway);
                firstSuspended = firstSuspended == null ? gateway : firstSuspended;
            }
        }
        return firstSuspended;
    }

    /** Returns the gateway for a retry loop: attempt 0 uses the best one, and later attempts rotate through three. */
    public Endpoint selectGateway(long partitionKey, int attemptIndex) {
        List<Endpoint> selected = new ArrayList<>(3);
        while (selected.size() <= attemptIndex % 3) {
            Endpoint gateway = selectGateway(partitionKey, selected);
            if (gateway == null) {
                break;
            }
            selected.add(gateway);
        }
        return selected.get(attemptIndex % 3 % selected.size());
    }

    /** Probes every gateway, suspends those that fail, and reports how many answered. */
    public void probeAll(Consumer<Integer> callback) {
        List<Endpoint> gateways = groups.stream().flatMap(List::stream).toList();
        List<Boolean> results = new ArrayList<>();
        gateways.forEach(gateway -> probe(gateway, ready -> {
            results.add(ready);
            if (results.size() == gateways.size()) {
                callback.accept(Collections.frequency(results, true));
            }
        }));
    }

    /** Returns all members of the groups of {@code gateways}. */
    List<Endpoint> listGroupMembers(List<Endpoint> gateways) {
        return groups.stream()
                .filter(members -> !Collections.disjoint(members, gateways))
                .flatMap(List::stream)
                .toList();
    }

    void suspend(Endpoint gateway) {
        suspended.add(gateway);
    }

    private void startProbe(Endpoint gateway) {
        if (probing.add(gateway)) {
            environment.schedule(PROBE_INTERVAL, () -> probe(gateway, _ -> probing.remove(gateway)));
        }
    }

    private void probe(Endpoint gateway, Consumer<Boolean> callback) {
        client.getTimeBound(gateway, PROBE_TIMEOUT, result -> {
            boolean ready = result instanceof CallResult.Success;
            if (ready) {
                suspended.remove(gateway);
            } else {
                suspended.add(gateway);
            }
            callback.accept(ready);
        });
    }
}
