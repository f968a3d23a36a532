package org.signonce.client.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.api.gateway.PaymentIdHome;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Chooses a client's gateways. It keeps three near ones, however many the acquirer has, and uses the others only while
 * all three fail. Gateways that are equally near divide the key space, so that each one's batches go to few shards.
 */
public final class GatewayRouter {
    private static final int KEPT_GATEWAYS = 3;

    /** A client that sends nothing for this long stops probing, and forgets which gateways have failed. */
    private static final long IDLE_MILLIS = 60_000;

    private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(2);

    private final Environment environment;
    private final NetworkDirectory directory;
    private final Map<Endpoint, GatewayLink> links = new LinkedHashMap<>();

    /** Spreads clients evenly where more than {@link #KEPT_GATEWAYS} are near. */
    private final double selectionOffset;

    /** The first {@code preferredCount} take the traffic, and the others follow by distance. */
    private List<GatewayLink> orderedLinks = List.of();

    private int groupCount;
    private int preferredCount;
    private long lastUseMillis;
    private boolean isProbingAll;

    /** Uses only the gateways of the organization {@code acquirer}, or all gateways if it is null. */
    public GatewayRouter(Environment environment, NetworkDirectory directory, @Nullable String acquirer) {
        this.environment = environment;
        this.directory = directory;
        this.selectionOffset = environment.getRandom().nextDouble();
        this.lastUseMillis = environment.getMonotonicMillis();
        for (NetworkDirectory.GatewayGroup group : directory.gatewayGroups()) {
            if (acquirer == null || group.members().getFirst().organization().equals(acquirer)) {
                group.members()
                        .forEach(
                                gateway -> links.put(gateway, new GatewayLink(environment, this, gateway, groupCount)));
                groupCount++;
            }
        }
        if (links.isEmpty()) {
            throw new IllegalArgumentException("the network directory has no gateway for acquirer=" + acquirer);
        }
        orderLinks();
    }

    /** Returns the best gateway that is not in {@code excluded}, or null if all are. */
    public @Nullable Endpoint selectGateway(long partitionKey, List<Endpoint> excluded) {
        return selectAmongNearest(countEligibleLinks(), partitionKey, excluded);
    }

    /** Continues with the distant gateways once the near ones are excluded, even if those still take payments. */
    public @Nullable Endpoint selectAmongAll(long partitionKey, List<Endpoint> excluded) {
        Endpoint gateway = selectGateway(partitionKey, excluded);
        return gateway != null ? gateway : selectAmongNearest(orderedLinks.size(), partitionKey, excluded);
    }

    private @Nullable Endpoint selectAmongNearest(int eligibleCount, long partitionKey, List<Endpoint> excluded) {
        lastUseMillis = environment.getMonotonicMillis();
        int firstIndex = directory.getRangeIndex(partitionKey, preferredCount);
        GatewayLink best = null;
        int bestCost = Integer.MAX_VALUE;
        for (int offset = 0; offset < eligibleCount && bestCost > 0; offset++) {
            GatewayLink link =
                    orderedLinks.get(offset < preferredCount ? (firstIndex + offset) % preferredCount : offset);
            // Within one state, an open connection counts most, and then a group of which no member has failed.
            int cost = 4
                            * switch (link.getState()) {
                                case READY -> 0;
                                case DEGRADED -> 1;
                                case DOWN -> 2;
                            }
                    + (offset < KEPT_GATEWAYS ? 0 : 2)
                    + (sharesGroup(link, excluded) ? 1 : 0);
            if (cost < bestCost && !excluded.contains(link.endpoint)) {
                best = link;
                bestCost = cost;
            }
        }
        return best == null ? null : best.endpoint;
    }

    /** Returns the gateway for a retry loop: attempt 0 uses the best one, and later attempts rotate through three. */
    public Endpoint selectGateway(long partitionKey, int attemptIndex) {
        if (attemptIndex > 0 && attemptIndex % KEPT_GATEWAYS == 0) {
            probeKeptGateways();
        }
        List<Endpoint> selected = new ArrayList<>(KEPT_GATEWAYS);
        while (selected.size() <= attemptIndex % Math.min(KEPT_GATEWAYS, links.size())) {
            selected.add(Objects.requireNonNull(selectGateway(partitionKey, selected)));
        }
        return selected.getLast();
    }

    /**
     * Returns a test for payment IDs whose home is the group of a near and healthy gateway. Without such a gateway it accepts the
     * group of the nearest healthy one, or else every group.
     */
    public Predicate<PaymentId> createHomeFilter(PublicKey merchant) {
        BitSet groups = new BitSet(groupCount);
        for (int index = 0; index < orderedLinks.size() && (index < preferredCount || groups.isEmpty()); index++) {
            GatewayLink link = orderedLinks.get(index);
            if (link.isHealthy()) {
                groups.set(link.groupIndex);
            }
        }
        if (groups.isEmpty() || groups.cardinality() == groupCount) {
            return _ -> true;
        }
        NetworkId networkId = directory.parameters().networkId();
        return paymentId -> groups.get(PaymentIdHome.selectGroup(networkId, merchant, paymentId, groupCount));
    }

    /** Call this when a call other than a payment has failed at each of them. Only a probe shows whether they are the cause. */
    public void probeKeptGateways() {
        listKeptLinks().forEach(GatewayLink::scheduleProbe);
    }

    /** Returns whether a kept gateway has answered a payment or a probe since {@code sinceMillis}. */
    public boolean hasAnswerSince(long sinceMillis) {
        return listKeptLinks().stream().anyMatch(link -> link.hasAnsweredSince(sinceMillis));
    }

    /** Returns whether the kept gateways have failed, so that further ones are selected. */
    public boolean usesFurtherGateways() {
        return countEligibleLinks() > KEPT_GATEWAYS;
    }

    /** Returns false while every gateway is silent or unreachable, so that a payment would fail. */
    public boolean hasUsableGateway() {
        lastUseMillis = environment.getMonotonicMillis();
        return !areAllDown();
    }

    /**
     * Measures the distance of every gateway, and reports how many take payments. Once one does, the others have {@link
     * #STRAGGLER_TIMEOUT} to answer, so that a silent host or name server does not delay the client.
     */
    public void probeAll(Consumer<Integer> callback) {
        long startMillis = environment.getMonotonicMillis();
        lastUseMillis = startMillis;
        isProbingAll = true;
        List<GatewayLink> pendingLinks = new ArrayList<>(links.values());
        Runnable finishProbes = () -> {
            pendingLinks.forEach(link -> link.recordSilence(startMillis));
            pendingLinks.clear();
            isProbingAll = false;
            selectNearest();
            callback.accept((int) links.values().stream()
                    .filter(link -> link.getState() != GatewayLink.State.DOWN)
                    .count());
        };
        for (GatewayLink link : links.values()) {
            link.probeGateway(() -> {
                if (pendingLinks.remove(link) && pendingLinks.isEmpty()) {
                    finishProbes.run();
                } else if (link.getState() != GatewayLink.State.DOWN) {
                    environment.schedule(STRAGGLER_TIMEOUT, () -> {
                        if (!pendingLinks.isEmpty()) {
                            finishProbes.run();
                        }
                    });
                }
            });
        }
    }

    GatewayLink getLink(Endpoint gateway) {
        return Objects.requireNonNull(links.get(gateway));
    }

    List<GatewayLink> listKeptLinks() {
        return orderedLinks.subList(0, Math.min(KEPT_GATEWAYS, orderedLinks.size()));
    }

    public boolean areAllDown() {
        for (GatewayLink link : orderedLinks.subList(0, countEligibleLinks())) {
            if (link.getState() != GatewayLink.State.DOWN) {
                return false;
            }
        }
        return true;
    }

    boolean isIdle() {
        return environment.getMonotonicMillis() - lastUseMillis >= IDLE_MILLIS;
    }

    /** Applies new round trips. Once all are known, it disconnects from the other gateways unless a kept one has failed. */
    void selectNearest() {
        orderLinks();
        if (!isProbingAll
                && orderedLinks.stream()
                        .limit(KEPT_GATEWAYS)
                        .allMatch(link -> link.getState() == GatewayLink.State.READY)) {
            orderedLinks.stream()
                    .skip(KEPT_GATEWAYS)
                    .forEach(link -> environment.getNetwork().closeIdleConnection(link.endpoint));
        }
    }

    private int countEligibleLinks() {
        List<GatewayLink> keptLinks = listKeptLinks();
        for (GatewayLink link : keptLinks) {
            if (!link.hasFailed()) {
                return keptLinks.size();
            }
        }
        return orderedLinks.size();
    }

    /** A gateway that has not been measured counts as near. */
    private void orderLinks() {
        long nearestMillis = links.values().stream()
                .mapToLong(GatewayLink::getRoundTripMillis)
                .min()
                .orElseThrow();
        List<GatewayLink> near = links.values().stream()
                .filter(link -> link.getRoundTripMillis() == Long.MAX_VALUE
                        || link.getRoundTripMillis() - nearestMillis <= GatewayLink.ROUND_TRIP_TOLERANCE_MILLIS)
                .toList();
        preferredCount = Math.min(KEPT_GATEWAYS, near.size());
        Stream<GatewayLink> preferred = IntStream.range(0, preferredCount)
                .mapToObj(index -> near.get((int) ((index + selectionOffset) * near.size() / preferredCount)));
        List<GatewayLink> others = new ArrayList<>(links.values());
        Collections.rotate(others, (int) (selectionOffset * others.size()));
        others.sort(Comparator.comparingLong(GatewayLink::getRoundTripMillis));
        orderedLinks = Stream.concat(preferred, others.stream()).distinct().toList();
    }

    private boolean sharesGroup(GatewayLink link, List<Endpoint> gateways) {
        for (Endpoint gateway : gateways) {
            if (getLink(gateway).groupIndex == link.groupIndex) {
                return true;
            }
        }
        return false;
    }
}
