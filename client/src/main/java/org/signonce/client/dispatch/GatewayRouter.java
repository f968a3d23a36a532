package org.signonce.client.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayWeight;
import org.signonce.protocol.api.gateway.PaymentIdHome;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Chooses a client's gateways. Each gateway group of an acquirer serves one lane, which is an equal part of the key space. The client keeps
 * the nearest member of every group, and a further member of two groups as standbys, which forward a payment to its lane within their own
 * site. It uses further gateways only while all kept ones fail. With a single group, the members that are equally near divide the key space.
 */
public final class GatewayRouter {
    /** The number of gateways through which a retry loop rotates. */
    private static final int RETRY_GATEWAYS = 3;

    private static final int STANDBY_COUNT = 2;

    /** Standbys whose round trips differ by less share the traffic of a failed gateway, so that no single site gets all of it. */
    private static final long STANDBY_TOLERANCE_MILLIS = 25;

    /** A client that sends nothing for this long stops probing, and forgets which gateways have failed. */
    private static final long IDLE_MILLIS = 60_000;

    /** A gateway with a lower weight would delay the payment IDs that it decides. */
    private static final int MIN_HOME_PERCENT = 50;

    /** The least delay of the first repeated measurement. It doubles for each further one. */
    private static final long REMEASUREMENT_DELAY_MILLIS = 10_000;

    /** A lane may really have no gateway in this site. */
    private static final int MAX_REMEASUREMENTS = 4;

    private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(2);

    private final Environment environment;
    private final NetworkDirectory directory;
    private final Map<Endpoint, GatewayLink> links = new LinkedHashMap<>();
    private final Map<Integer, GatewayLink> linksByGatewayId = new HashMap<>();
    private final int groupCount;

    /** The groups of one acquirer, in the order of their lanes. */
    private final List<List<GatewayLink>> laneGroups;

    /** The members of each are in a random order. Empty with a single group, whose distant members are the standbys. */
    private final List<List<GatewayLink>> standbyGroups;

    /** Spreads clients evenly over gateways that are equally near. */
    private final double selectionOffset;

    /** One link for each equal part of the key space. */
    private List<GatewayLink> laneLinks = List.of();

    private List<GatewayLink> standbyLinks = List.of();

    /** The standbys, then the lanes' links, and then the further ones by distance. */
    private List<GatewayLink> orderedLinks = List.of();

    /** The links to which the last reply gave less than the full weight. */
    private List<GatewayLink> weightedLinks = List.of();

    private long nearestMillis;
    private long lastUseMillis;
    private boolean isProbingAll;

    /** Uses only the gateways of the organization {@code acquirer}, or all gateways if it is null. */
    public GatewayRouter(Environment environment, NetworkDirectory directory, @Nullable String acquirer) {
        this.environment = environment;
        this.directory = directory;
        this.selectionOffset = environment.getRandom().nextDouble();
        this.lastUseMillis = environment.getMonotonicMillis();
        List<List<GatewayLink>> groups = new ArrayList<>();
        for (NetworkDirectory.GatewayGroup group : directory.gatewayGroups()) {
            if (acquirer == null || group.members().getFirst().organization().equals(acquirer)) {
                groups.add(group.members().stream()
                        .map(gateway -> new GatewayLink(environment, this, gateway, groups.size()))
                        .toList());
                groups.getLast().forEach(link -> links.put(link.endpoint, link));
            }
        }
        if (links.isEmpty()) {
            throw new IllegalArgumentException("the network directory has no gateway for acquirer=" + acquirer);
        }
        links.forEach(
                (gateway, link) -> linksByGatewayId.put(GatewayWeight.computeGatewayId(gateway.toAddress()), link));
        groupCount = groups.size();
        String laneAcquirer = getAcquirer(groups.get((int) (selectionOffset * groupCount)));
        laneGroups = groups.stream()
                .filter(group -> getAcquirer(group).equals(laneAcquirer))
                .toList();
        standbyGroups = groupCount == 1 ? List.of() : drawStandbyGroups(groups);
        orderLinks();
    }

    /** Returns the best gateway that is not in {@code excluded}, or null if all are. */
    public @Nullable Endpoint selectGateway(long partitionKey, List<Endpoint> excluded) {
        return selectAmongNearest(countEligibleLinks(), partitionKey, excluded, drawPercent());
    }

    /** Like {@link #selectGateway}, but applies the weights as a gateway does that forwards {@code spend}. */
    @Nullable
    Endpoint selectPaymentGateway(Spend spend, List<Endpoint> excluded) {
        return selectAmongNearest(
                countEligibleLinks(),
                spend.partitionKey(),
                excluded,
                GatewayWeight.computeDrawnPercent(spend.paymentId()));
    }

    /** Continues with the distant gateways once the near ones are excluded, even if those still take payments. */
    public @Nullable Endpoint selectAmongAll(long partitionKey, List<Endpoint> excluded) {
        Endpoint gateway = selectGateway(partitionKey, excluded);
        return gateway != null
                ? gateway
                : selectAmongNearest(orderedLinks.size(), partitionKey, excluded, drawPercent());
    }

    private int drawPercent() {
        return weightedLinks.isEmpty() ? 0 : environment.getRandom().nextInt(GatewayWeight.FULL_PERCENT);
    }

    private @Nullable Endpoint selectAmongNearest(
            int eligibleCount, long partitionKey, List<Endpoint> excluded, int drawnPercent) {
        lastUseMillis = environment.getMonotonicMillis();
        int lane = directory.getRangeIndex(partitionKey, laneLinks.size());
        if (excluded.isEmpty() && laneLinks.get(lane).getState(drawnPercent) == GatewayLink.State.READY) {
            return laneLinks.get(lane).endpoint;
        }
        List<GatewayLink> candidates = sortKeptLinks(lane);
        int keptCount = candidates.size();
        candidates.addAll(orderedLinks.subList(keptCount, eligibleCount));
        GatewayLink best = null;
        int bestCost = Integer.MAX_VALUE;
        for (int index = 0; index < eligibleCount && bestCost > 0; index++) {
            GatewayLink link = candidates.get(index);
            // Within one state, an open connection counts most, and then a group of which no member has failed.
            int cost = 4
                            * switch (link.getState(drawnPercent)) {
                                case READY -> 0;
                                case DEGRADED -> 1;
                                case DOWN -> 2;
                            }
                    + (index < keptCount ? 0 : sharesGroup(link, excluded) ? 3 : 2);
            if (cost < bestCost && !excluded.contains(link.endpoint)) {
                best = link;
                bestCost = cost;
            }
        }
        return best == null ? null : best.endpoint;
    }

    /** With several groups the lanes' links alternate with the standbys, so that the second attempt has another site and another group. */
    private List<GatewayLink> sortKeptLinks(int lane) {
        List<GatewayLink> sorted = new ArrayList<>(laneLinks);
        Collections.rotate(sorted, -lane);
        List<GatewayLink> standbys = !standbyLinks.isEmpty()
                        && groupCount > 1
                        && standbyLinks.getFirst().groupIndex == sorted.getFirst().groupIndex
                ? standbyLinks.reversed()
                : standbyLinks;
        for (int index = 0; index < standbys.size(); index++) {
            sorted.add(groupCount == 1 ? sorted.size() : Math.min(2 * index + 1, sorted.size()), standbys.get(index));
        }
        return sorted;
    }

    /** Returns the gateway for a retry loop: attempt 0 uses the best one, and later attempts rotate through three. */
    public Endpoint selectGateway(long partitionKey, int attemptIndex) {
        if (attemptIndex > 0 && attemptIndex % RETRY_GATEWAYS == 0) {
            probeKeptGateways();
        }
        List<Endpoint> selected = new ArrayList<>(RETRY_GATEWAYS);
        while (selected.size() <= attemptIndex % Math.min(RETRY_GATEWAYS, countKeptLinks())) {
            selected.add(Objects.requireNonNull(selectGateway(partitionKey, selected)));
        }
        return selected.getLast();
    }

    /**
     * Returns a test for payment IDs whose home is the group of a near and healthy gateway. Without such a gateway it accepts the
     * group of one healthy gateway, or else every group.
     */
    public Predicate<PaymentId> createHomeFilter(PublicKey merchant) {
        BitSet groups = new BitSet(groupCount);
        for (GatewayLink link : laneLinks) {
            if (link.isHealthy()
                    && decidesQuickly(link)
                    && isNear(link, nearestMillis, GatewayLink.ROUND_TRIP_TOLERANCE_MILLIS)) {
                groups.set(link.groupIndex);
            }
        }
        for (int index = 0; index < orderedLinks.size() && groups.isEmpty(); index++) {
            GatewayLink link = orderedLinks.get(index);
            groups.set(link.groupIndex, link.isHealthy() && decidesQuickly(link));
        }
        if (groups.isEmpty() || groups.cardinality() == groupCount) {
            return _ -> true;
        }
        NetworkId networkId = directory.parameters().networkId();
        return paymentId -> groups.get(PaymentIdHome.selectGroup(networkId, merchant, paymentId, groupCount));
    }

    /** A decision needs {@code link}'s gateway and one of its peers. */
    private boolean decidesQuickly(GatewayLink link) {
        int slowCount = 0;
        for (GatewayLink weighted : weightedLinks) {
            slowCount +=
                    weighted.groupIndex == link.groupIndex && weighted.getWeightPercent() < MIN_HOME_PERCENT ? 1 : 0;
        }
        return link.getWeightPercent() >= MIN_HOME_PERCENT && slowCount < 2;
    }

    /** Replaces the earlier weights, and returns whether a gateway has fallen silent. It ignores unknown gateways. */
    boolean recordWeights(List<GatewayWeight> weights) {
        if (weights.isEmpty() && weightedLinks.isEmpty()) {
            return false;
        }
        boolean hasFallenSilent = false;
        List<GatewayLink> listedLinks = new ArrayList<>(weights.size());
        for (GatewayWeight weight : weights) {
            GatewayLink link = linksByGatewayId.get(weight.gatewayId());
            if (link != null) {
                listedLinks.add(link);
                hasFallenSilent |= link.recordWeight(weight.percent());
            }
        }
        for (GatewayLink link : weightedLinks) {
            if (!listedLinks.contains(link)) {
                link.recordWeight(GatewayWeight.FULL_PERCENT);
            }
        }
        weightedLinks = listedLinks;
        return hasFallenSilent;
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
        return countEligibleLinks() > countKeptLinks();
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
            scheduleRemeasurement(0);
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

    /**
     * A gateway that was slow during {@link #probeAll} seems distant, and a gateway in another site would get its payments for good. So the
     * members of a lane whose gateway is more distant than another lane's are measured again.
     */
    private void scheduleRemeasurement(int remeasurementCount) {
        if (remeasurementCount == MAX_REMEASUREMENTS || listDistantLanes().isEmpty()) {
            return;
        }
        long delayMillis = (long) ((1 + selectionOffset) * (REMEASUREMENT_DELAY_MILLIS << remeasurementCount));
        environment.schedule(Duration.ofMillis(delayMillis), () -> {
            if (!isIdle()) {
                listDistantLanes().forEach(members -> members.forEach(GatewayLink::measureRoundTrip));
            }
            scheduleRemeasurement(remeasurementCount + 1);
        });
    }

    private List<List<GatewayLink>> listDistantLanes() {
        return laneGroups.stream()
                .filter(members -> members.stream()
                        .anyMatch(link -> laneLinks.contains(link)
                                && !isNear(link, nearestMillis, GatewayLink.ROUND_TRIP_TOLERANCE_MILLIS)))
                .toList();
    }

    GatewayLink getLink(Endpoint gateway) {
        return Objects.requireNonNull(links.get(gateway));
    }

    /** Returns the links that the attempts for {@code partitionKey} use while none has failed. Their number does not grow with the lanes. */
    List<GatewayLink> listAttemptLinks(long partitionKey) {
        List<GatewayLink> sorted = sortKeptLinks(directory.getRangeIndex(partitionKey, laneLinks.size()));
        return sorted.subList(0, Math.min(RETRY_GATEWAYS, sorted.size()));
    }

    List<GatewayLink> listKeptLinks() {
        return orderedLinks.subList(0, countKeptLinks());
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
                        .limit(countKeptLinks())
                        .allMatch(link -> link.getState() == GatewayLink.State.READY)) {
            orderedLinks.stream()
                    .skip(countKeptLinks())
                    .forEach(link -> environment.getNetwork().closeIdleConnection(link.endpoint));
        }
    }

    private int countKeptLinks() {
        return standbyLinks.size() + laneLinks.size();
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

    /** A client that may use several acquirers prefers standbys of another one than that of its lanes. */
    private List<List<GatewayLink>> drawStandbyGroups(List<List<GatewayLink>> groups) {
        return shuffle(groups).stream()
                .sorted(Comparator.comparing(laneGroups::contains))
                .limit(STANDBY_COUNT)
                .map(this::shuffle)
                .toList();
    }

    private <T> List<T> shuffle(List<T> elements) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, environment.getRandom());
        return shuffled;
    }

    private void orderLinks() {
        nearestMillis = findNearestMillis(links.values());
        laneLinks = laneGroups.size() == 1
                ? listNearLinks(laneGroups.getFirst(), GatewayLink.ROUND_TRIP_TOLERANCE_MILLIS)
                : laneGroups.stream().map(this::selectLaneLink).toList();
        List<GatewayLink> others = new ArrayList<>(links.values());
        Collections.rotate(others, (int) (selectionOffset * others.size()));
        others.removeAll(new HashSet<>(laneLinks));
        others.sort(Comparator.comparingLong(GatewayLink::getRoundTripMillis));
        standbyLinks = groupCount == 1
                ? spreadNearLinks(others)
                : standbyGroups.stream()
                        .map(members ->
                                members.stream().filter(others::contains).toList())
                        .flatMap(members -> listNearLinks(members, STANDBY_TOLERANCE_MILLIS).stream()
                                .limit(1))
                        .toList();
        orderedLinks = Stream.of(standbyLinks, laneLinks, others)
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** Rotates the equally near ones of {@code sorted}, so that they share the clients of a gateway that stalls. */
    private List<GatewayLink> spreadNearLinks(List<GatewayLink> sorted) {
        List<GatewayLink> near = listNearLinks(
                links.values().stream().filter(sorted::contains).toList(), GatewayLink.ROUND_TRIP_TOLERANCE_MILLIS);
        List<GatewayLink> rotated = new ArrayList<>(near);
        Collections.rotate(rotated, (int) (selectionOffset * near.size()));
        return Stream.concat(rotated.stream(), sorted.stream()).distinct().toList();
    }

    /** Of equally near members a client takes the same index in every group, so that its standbys forward to other members. */
    private GatewayLink selectLaneLink(List<GatewayLink> members) {
        List<GatewayLink> rotated = new ArrayList<>(members);
        Collections.rotate(rotated, (int) (selectionOffset * members.size()));
        List<GatewayLink> near = listNearLinks(rotated, GatewayLink.ROUND_TRIP_TOLERANCE_MILLIS);
        return near.stream()
                .filter(link ->
                        link.getRoundTripMillis() != Long.MAX_VALUE || link.getState() == GatewayLink.State.READY)
                .findFirst()
                .orElse(near.getFirst());
    }

    private static List<GatewayLink> listNearLinks(List<GatewayLink> members, long toleranceMillis) {
        long leastMillis = findNearestMillis(members);
        return members.stream()
                .filter(link -> isNear(link, leastMillis, toleranceMillis))
                .toList();
    }

    /** A gateway that has not been measured counts as near. */
    private static boolean isNear(GatewayLink link, long leastMillis, long toleranceMillis) {
        return link.getRoundTripMillis() == Long.MAX_VALUE
                || link.getRoundTripMillis() - leastMillis <= toleranceMillis;
    }

    private static long findNearestMillis(Collection<GatewayLink> candidates) {
        return candidates.stream()
                .mapToLong(GatewayLink::getRoundTripMillis)
                .min()
                .orElse(0);
    }

    private static String getAcquirer(List<GatewayLink> group) {
        return group.getFirst().endpoint.organization();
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
