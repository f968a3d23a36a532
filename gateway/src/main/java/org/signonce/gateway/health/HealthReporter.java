package org.signonce.gateway.health;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.replication.AcquirerGroups;
import org.signonce.gateway.replication.PaymentIdHomes;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayWeight;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Exchanges {@link HealthReport}s. While a member of the lane is busy, each sends one to its peers in every {@link #TICK_INTERVAL}, as a
 * heartbeat. The acquirer's other gateways get one only while a weight is reduced or a member is silent, so a healthy lane costs them
 * nothing. See journal/decisions/gateway-weights.md.
 */
public final class HealthReporter {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(25);

    /** Silence is counted in this process's ticks, so that its own pause does not count as that of a peer. */
    private static final int SILENCE_TICKS = 3;

    /** The queues of an overload delay heartbeats too, and this gateway could not take over. */
    private static final int OVERLOADED_SILENCE_TICKS = 12;

    /** Lets the peers' first heartbeats arrive. */
    private static final int START_TICKS = 20;

    /** With fewer taps in a second, few terminals would get a weight before it is outdated. */
    private static final int BUSY_TAPS_PER_SECOND = 20;

    private static final long BUSY_MEMORY_MILLIS = 3_000;
    private static final long BROADCAST_INTERVAL_MILLIS = WeightTable.VALIDITY_MILLIS / 3;

    /** A smaller change of the weight waits for the next periodic broadcast. */
    private static final int MIN_BROADCAST_CHANGE_PERCENT = 15;

    private static final long SLOW_HEARTBEAT_MILLIS = 12;
    private static final double DELAY_GAIN = 0.1;

    /** The delay ends once payments have moved away, and they should return only as fast as the weight rises. */
    private static final long SLOW_HEARTBEAT_MEMORY_MILLIS = 3_000;

    /** Terminals hedge after half of the deadline. */
    private static final double FAST_SHARE = 0.47;

    /** What a standby adds to a payment by forwarding it, besides the round trip between the sites. */
    private static final long FORWARDING_MILLIS = 15;

    /** A backup must be faster by this much, because serving a second lane costs it a further request to each operator for each batch. */
    private static final long BACKUP_MARGIN_MILLIS = 40;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    private final Environment environment;
    private final AcquirerGroups groups;
    private final WeightTable table;
    private final PaymentIdHomes homes;
    private final BooleanSupplier isReady;
    private final BooleanSupplier isCongested;
    private final int deadlineMillis;
    private final int ownId;
    private final int ownIndex;
    private final List<Peer> peers;
    private final List<Endpoint> otherLaneGateways;
    private final Map<Endpoint, Long> tailLatencyMillisByGateway = new HashMap<>();
    private final WeightController controller;
    private final LoopDelayMonitor loopDelay;
    private boolean isTicking;
    private boolean isHedgeUseful = true;
    private int tapCount;
    private long tapCountExpiryMillis = Long.MIN_VALUE;
    private long slowHeartbeatsUntilMillis = Long.MIN_VALUE;
    private long refusingUntilMillis = Long.MIN_VALUE;
    private long busyUntilMillis = Long.MIN_VALUE;
    private long laneBusyUntilMillis = Long.MIN_VALUE;
    private long nextUpdateMillis = Long.MIN_VALUE;
    private long nextBroadcastMillis = Long.MIN_VALUE;
    private int broadcastPercent = GatewayWeight.FULL_PERCENT;
    private int broadcastSilentMask;
    private boolean hasBroadcastSlowHeartbeats;

    private static final class Peer {
        final Endpoint endpoint;
        final int id;
        final int memberIndex;
        int ticksUntilSilence;

        /** The mean time by which the heartbeats' round trips exceed the usual one. */
        double heartbeatDelayMillis;

        @Nullable
        HealthReport report;

        Peer(Endpoint endpoint, int memberIndex) {
            this.endpoint = endpoint;
            this.id = GatewayWeight.computeGatewayId(endpoint.toAddress());
            this.memberIndex = memberIndex;
        }
    }

    /** {@code isReady} returns whether this gateway takes payments and has warmed up, and {@code isCongested} whether they queue. */
    public HealthReporter(
            Environment environment,
            AcquirerGroups groups,
            WeightTable table,
            PaymentIdHomes homes,
            BooleanSupplier isReady,
            BooleanSupplier isCongested,
            int deadlineMillis) {
        List<Endpoint> members = groups.getMembership().members();
        this.environment = environment;
        this.groups = groups;
        this.table = table;
        this.homes = homes;
        this.isReady = isReady;
        this.isCongested = isCongested;
        this.deadlineMillis = deadlineMillis;
        this.ownId = GatewayWeight.computeGatewayId(groups.self().toAddress());
        this.ownIndex = members.indexOf(groups.self());
        this.peers = groups.getMembership().listPeers().stream()
                .map(peer -> new Peer(peer, members.indexOf(peer)))
                .toList();
        this.otherLaneGateways = groups.groups().stream()
                .flatMap(List::stream)
                .filter(gateway -> !members.contains(gateway))
                .toList();
        this.controller = new WeightController(deadlineMillis);
        this.loopDelay = new LoopDelayMonitor(environment);
    }

    public void start() {
        loopDelay.start();
        environment.getNetwork().register(HealthReport.METHOD, (_, report, responder) -> {
            handleReport(report);
            responder.respond((long) getTailLatencyMillis());
        });
        environment
                .getMetrics()
                .registerGauge(
                        "signonce_gateway_weight_percent",
                        "The share of its usual payments that this gateway asks for. Its peers take the rest.",
                        () -> isTicking ? controller.getPercent() : GatewayWeight.FULL_PERCENT);
    }

    /**
     * Notes the outcome of a payment that this gateway has served. The failure of a hedge, which has little time, says nothing about
     * this gateway.
     */
    public void recordOutcome(PaymentRequest request, PaymentOutcome outcome, long arrivalNanos) {
        if (request.credential() == null) {
            return;
        }
        long nowMillis = environment.getMonotonicMillis();
        if (outcome.isAccepted()) {
            controller.recordLatency(nowMillis - Math.floorDiv(arrivalNanos, 1_000_000L));
        } else if (outcome.indicatesOverload() && 2 * request.timeoutMillis() > deadlineMillis) {
            controller.recordLatency(deadlineMillis);
            if (outcome.refusal() == RefusalCode.OVERLOADED) {
                refusingUntilMillis = nowMillis + deadlineMillis;
            }
        }
        if (nowMillis >= tapCountExpiryMillis) {
            tapCountExpiryMillis = nowMillis + 1_000;
            tapCount = 0;
        }
        if (++tapCount == BUSY_TAPS_PER_SECOND && !peers.isEmpty() && homes.areAllGatewaysUpgraded()) {
            busyUntilMillis = nowMillis + BUSY_MEMORY_MILLIS;
            markLaneBusy();
        }
    }

    /** Returns whether most gateways of this lane answer well before a terminal's hedge delay, so that a hedge is rare and can succeed. A gateway that hears no peer is probably cut off, and allows them too. */
    public boolean allowsHedges() {
        return !isTicking || isHedgeUseful;
    }

    /** Returns whether a peer is silent or has a reduced weight. */
    public boolean hasImpairedPeer() {
        return peers.stream().anyMatch(peer -> table.getPercent(peer.endpoint) < GatewayWeight.FULL_PERCENT);
    }

    public double getMeanLatencyMillis() {
        return controller.getMeanLatencyMillis();
    }

    private void handleReport(HealthReport report) {
        table.recordReport(report);
        for (Peer peer : peers) {
            if (peer.id == report.gatewayId()) {
                if (report.isBusy()) {
                    markLaneBusy();
                }
                if (report.reportsSilence(ownIndex) && (peer.report == null || !peer.report.reportsSilence(ownIndex))) {
                    nextBroadcastMillis = Long.MIN_VALUE;
                }
                peer.report = report;
                peer.ticksUntilSilence = 1 + (isOverloaded() ? OVERLOADED_SILENCE_TICKS : SILENCE_TICKS);
            }
        }
    }

    private void markLaneBusy() {
        laneBusyUntilMillis = environment.getMonotonicMillis() + BUSY_MEMORY_MILLIS;
        if (!isTicking) {
            isTicking = true;
            peers.forEach(peer -> peer.ticksUntilSilence = START_TICKS);
            environment.execute(this::runTick);
        }
    }

    private void runTick() {
        long nowMillis = environment.getMonotonicMillis();
        if (nowMillis >= laneBusyUntilMillis) {
            isTicking = false;
            return;
        }
        int silentMask = 0;
        boolean isReportedSilent = false;
        for (Peer peer : peers) {
            peer.ticksUntilSilence = Math.max(0, peer.ticksUntilSilence - 1);
            if (peer.ticksUntilSilence == 0) {
                peer.report = null;
                silentMask |= 1 << peer.memberIndex;
            }
            isReportedSilent |= peer.report != null && peer.report.reportsSilence(ownIndex);
        }
        List<Integer> backupLanes = table.listBackupLanes(groups.getOwnIndex(), groups.getGroupCount());
        if (nowMillis >= nextUpdateMillis) {
            nextUpdateMillis = nowMillis + WeightController.UPDATE_INTERVAL_MILLIS;
            if (!environment.isWarm()) {
                controller.beginSlowStart();
            }
            controller.updateWeight(
                    isReady.getAsBoolean(), Math.min(computePeerMillis(), computeBackupMillis(backupLanes)));
        }
        double excessFactor = loopDelay.computeExcessFactor(listLoadedPeers());
        if (excessFactor > 1) {
            controller.reduceStarvedWeight(excessFactor, silentMask != 0);
            if (silentMask != 0) {
                // The heartbeats would show this some 200 ms later, and until then the lane would have no backups.
                slowHeartbeatsUntilMillis = nowMillis + SLOW_HEARTBEAT_MEMORY_MILLIS;
            }
        }
        sendReport(
                new HealthReport(
                        ownId,
                        controller.getPercent(),
                        getTailLatencyMillis(),
                        silentMask,
                        nowMillis < busyUntilMillis,
                        nowMillis < slowHeartbeatsUntilMillis),
                isReportedSilent || !backupLanes.isEmpty());
        isHedgeUseful = 2 * countFastMembers() > peers.size() + 1 || Integer.bitCount(silentMask) == peers.size();
        loopDelay.scheduleSample(TICK_INTERVAL, this::runTick);
    }

    /** Returns the peers with at least half of this gateway's weight. Another one may be quicker only because it has less to do. */
    private List<Endpoint> listLoadedPeers() {
        return peers.stream()
                .filter(peer -> peer.report != null && 2 * peer.report.weightPercent() >= controller.getPercent())
                .map(peer -> peer.endpoint)
                .toList();
    }

    /** A peer whose first heartbeat is not overdue yet counts as fast, because a terminal follows a ban on hedges until its next reply. */
    private int countFastMembers() {
        double maxMillis = FAST_SHARE * deadlineMillis;
        int fastCount = getTailLatencyMillis() <= maxMillis ? 1 : 0;
        for (Peer peer : peers) {
            boolean isFast =
                    peer.report == null ? peer.ticksUntilSilence > 0 : peer.report.tailLatencyMillis() <= maxMillis;
            fastCount += isFast ? 1 : 0;
        }
        return fastCount;
    }

    private boolean isOverloaded() {
        return environment.getMonotonicMillis() < refusingUntilMillis || isCongested.getAsBoolean();
    }

    /** An overloaded gateway may be fast for the payments that it admits, but has no capacity for those of another. */
    private int getTailLatencyMillis() {
        if (!isReady.getAsBoolean()) {
            return WeightController.UNREADY_MILLIS;
        }
        return isOverloaded() ? WeightController.OVERLOADED_MILLIS : controller.getTailLatencyMillis();
    }

    /** Returns the tail latency at the better of {@code backupLanes}. That of a lane is the median of its gateways. */
    private long computeBackupMillis(List<Integer> backupLanes) {
        long backupMillis = WeightController.UNREADY_MILLIS;
        for (int lane : backupLanes) {
            long[] latenciesMillis = groups.groups().get(lane).stream()
                    .mapToLong(gateway ->
                            tailLatencyMillisByGateway.getOrDefault(gateway, (long) WeightController.UNREADY_MILLIS))
                    .sorted()
                    .toArray();
            backupMillis = Math.min(backupMillis, latenciesMillis[latenciesMillis.length / 2] + BACKUP_MARGIN_MILLIS);
        }
        return backupMillis;
    }

    /** Returns the tail latency at the better peer, with the way there. */
    private long computePeerMillis() {
        long alternativeMillis = WeightController.UNREADY_MILLIS;
        for (Peer peer : peers) {
            if (peer.report != null) {
                alternativeMillis = Math.min(
                        alternativeMillis,
                        peer.report.tailLatencyMillis() + homes.getRoundTripMillis(peer.endpoint) + FORWARDING_MILLIS);
            }
        }
        return alternativeMillis;
    }

    private void sendHeartbeat(Peer peer, EncodedRequest<Long> request) {
        long startMillis = environment.getMonotonicMillis();
        environment.getNetwork().call(peer.endpoint, request, CALL_TIMEOUT, result -> {
            long nowMillis = environment.getMonotonicMillis();
            long delayMillis = nowMillis - startMillis - homes.getRoundTripMillis(peer.endpoint);
            if (result instanceof CallResult.Success) {
                peer.heartbeatDelayMillis += DELAY_GAIN
                        * (Math.clamp(delayMillis, 0, 4 * SLOW_HEARTBEAT_MILLIS) - peer.heartbeatDelayMillis);
                if (peers.stream()
                        .allMatch(other ->
                                other.ticksUntilSilence == 0 || other.heartbeatDelayMillis > SLOW_HEARTBEAT_MILLIS)) {
                    slowHeartbeatsUntilMillis = nowMillis + SLOW_HEARTBEAT_MEMORY_MILLIS;
                }
            }
        });
    }

    private void sendReport(HealthReport report, boolean isLaneImpaired) {
        long nowMillis = environment.getMonotonicMillis();
        table.recordReport(report);
        EncodedRequest<Long> request = EncodedRequest.of(HealthReport.METHOD, report);
        peers.forEach(peer -> sendHeartbeat(peer, request));
        boolean hasChanged = report.silentMemberMask() != broadcastSilentMask
                || report.hasSlowHeartbeats() != hasBroadcastSlowHeartbeats
                || Math.abs(report.weightPercent() - broadcastPercent) >= MIN_BROADCAST_CHANGE_PERCENT;
        boolean needsRenewal = broadcastPercent < GatewayWeight.FULL_PERCENT
                || broadcastSilentMask != 0
                || hasBroadcastSlowHeartbeats
                || isLaneImpaired;
        if (hasChanged || (needsRenewal && nowMillis >= nextBroadcastMillis)) {
            nextBroadcastMillis = nowMillis + BROADCAST_INTERVAL_MILLIS;
            broadcastPercent = report.weightPercent();
            broadcastSilentMask = report.silentMemberMask();
            hasBroadcastSlowHeartbeats = report.hasSlowHeartbeats();
            for (Endpoint gateway : otherLaneGateways) {
                environment.getNetwork().call(gateway, request, CALL_TIMEOUT, result -> {
                    if (result instanceof CallResult.Success<Long>(Long tailLatencyMillis)) {
                        tailLatencyMillisByGateway.put(gateway, tailLatencyMillis);
                    } else {
                        tailLatencyMillisByGateway.remove(gateway);
                    }
                });
            }
        }
    }
}
