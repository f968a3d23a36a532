package org.signonce.guarantor.control;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.control.AdminOperationRunner.Operation;
import org.signonce.guarantor.control.admin.OperationKind;
import org.signonce.guarantor.control.admin.OperationStatus;
import org.signonce.guarantor.control.admin.OperatorStatus;
import org.signonce.guarantor.control.admin.OperatorStatus.ShardState;
import org.signonce.guarantor.control.admin.ShardRequest;
import org.signonce.guarantor.map.Leadership;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.map.ShardMapStore;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.reconfiguration.ReconfigurationResult;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an operator's shards signing, replicated and evenly spread. Every node runs one, and it acts while its node leads
 * the shard map. It holds no durable state and decides only what to attempt: the reconfiguration procedure is safe with
 * any number of concurrent controllers.
 */
public final class Controller {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

    /** How long the first placement waits for nodes that have not started, so that it is even. */
    private static final long GENESIS_TIMEOUT_MILLIS = 60_000;
    /** How long rebalancing leaves the result of an administrator's request alone. */
    private static final long MANUAL_PLACEMENT_MILLIS = 600_000;

    private static final long CLOSED_RETRY_MILLIS = 2_000;
    private static final long FAILED_RETRY_MILLIS = 200;
    private static final long VOLUNTARY_RETRY_MILLIS = 2_000;

    /** A slow leader replaces itself if it has failed to hand over for this long. */
    private static final long HANDOVER_TIMEOUT_MILLIS = 1_500;

    private static final long HANDOVER_INTERVAL_MILLIS = 10_000;

    private final Environment environment;
    private final ControllerConfig config;
    private final ShardMapStore store;
    private final Leadership leadership;
    private final List<Integer> committeeIds;
    private final List<Long> laneBoundaries;
    private final AdminOperationRunner runner;
    private final Map<ShardId, Long> retryTimesMillis = new HashMap<>();
    private final Set<ShardId> closedShards = new HashSet<>();

    private NodeMonitor monitor;
    private @Nullable ShardMap map;
    /** Whether this node leads and has read the map since it began to. */
    private boolean active;

    private boolean readPending;
    private boolean stopped;
    private long nextVoluntaryMillis = Long.MIN_VALUE;
    private long nextRebalanceMillis = Long.MIN_VALUE;
    private long handoverMillis = Long.MIN_VALUE;

    /**
     * Creates a controller. {@code committeeIds} are the operator's committees, whose keys a split divides evenly. It lets no shard span
     * one of the sorted {@code laneBoundaries}.
     */
    public Controller(
            Environment environment,
            ControllerConfig config,
            ShardMapStore store,
            Leadership leadership,
            List<Integer> committeeIds,
            List<Long> laneBoundaries) {
        this.laneBoundaries = List.copyOf(laneBoundaries);
        this.environment = environment;
        this.config = config;
        this.store = store;
        this.leadership = leadership;
        this.committeeIds = List.copyOf(committeeIds);
        runner = new AdminOperationRunner(environment, store, this::handleResult);
        monitor = createMonitor();
    }

    public void start() {
        store.subscribe(this::learnMap);
        tick();
    }

    public void stop() {
        stopped = true;
        deactivate();
    }

    /** Returns the current map while this controller acts. */
    public Optional<ShardMap> findActiveMap() {
        return active ? Optional.ofNullable(map) : Optional.empty();
    }

    /**
     * Starts an administrator's reconfiguration.
     *
     * @throws IllegalArgumentException if the request is invalid or does not fit the shard's state
     */
    public OperationStatus startOperation(ShardRequest request) {
        ShardPlanner planner = createPlanner(findActiveMap().orElseThrow());
        ShardConfiguration shard = planner.getShard(request.key());
        if (shard.epoch() != request.epoch()) {
            throw new IllegalArgumentException(
                    "shard %s is in epoch %d, not %d".formatted(shard.range(), shard.epoch(), request.epoch()));
        }
        ShardState requiredState = request.kind() == OperationKind.REOPEN ? ShardState.CLOSED : ShardState.SERVING;
        requireState(shard, requiredState);
        ReconfigurationPlan plan = switch (request.kind()) {
            case SPLIT -> planner.planSplit(shard, request.splitKey());
            case MERGE -> planner.planMerge(shard);
            case MOVE -> planner.planMove(shard, request.nodeIds());
            case REOPEN -> planner.planFailover(shard).orElseThrow(planner::createTooFewNodesError);
            case FAILOVER, REPAIR, REBALANCE ->
                throw new IllegalArgumentException("only the controller starts a " + request.kind());
        };
        plan.parents().forEach(parent -> requireState(parent, requiredState));
        for (Operation operation : runner.listRunning()) {
            if (plan.parents().stream()
                    .anyMatch(parent -> ShardPlanner.overlaps(operation.getPlan(), parent.range()))) {
                if (request.kind() != OperationKind.REOPEN) {
                    throw new IllegalArgumentException("shard %s is being reconfigured".formatted(shard.range()));
                }
                runner.cancelOperation(operation, "the shard is being reopened");
            }
        }
        nextRebalanceMillis = environment.getMonotonicMillis() + MANUAL_PLACEMENT_MILLIS;
        return runner.startOperation(request.kind(), plan, request.minLockHeight())
                .getStatus();
    }

    /** Describes the operator; the controller must be active. */
    public OperatorStatus describeOperator(String leader, List<String> voters) {
        ShardMap current = findActiveMap().orElseThrow();
        Placement placement =
                new ShardPlanner(current, monitor, List.of(), config, committeeIds, laneBoundaries).getPlacement();
        List<OperatorStatus.Node> nodes = current.nodes().stream()
                .map(node -> new OperatorStatus.Node(
                        node.nodeId(),
                        node.endpoint().toAddress(),
                        monitor.isUp(node.nodeId()),
                        node.draining(),
                        placement.countPrimaries(node.nodeId()),
                        placement.countReplicas(node.nodeId())))
                .toList();
        List<OperatorStatus.Shard> shards = current.shards().stream()
                .map(shard -> new OperatorStatus.Shard(
                        shard.range(),
                        shard.epoch(),
                        getShardState(shard),
                        shard.getNodeIds(),
                        monitor.getLockCount(shard),
                        monitor.getVotesPerSecond(shard),
                        shard.minLockHeight()))
                .toList();
        return new OperatorStatus(leader, current.version(), voters, nodes, shards, runner.listStatuses());
    }

    /** Returns the number of shards in {@code state}, or 0 unless this controller acts. */
    public long countShards(ShardState state) {
        return findActiveMap().stream()
                .flatMap(current -> current.shards().stream())
                .filter(shard -> getShardState(shard) == state)
                .count();
    }

    private ShardState getShardState(ShardConfiguration shard) {
        if (monitor.isServing(shard)) {
            return ShardState.SERVING;
        }
        return closedShards.contains(shard.getId()) || hasNoReachableRecords(shard)
                ? ShardState.CLOSED
                : ShardState.RECOVERING;
    }

    private boolean hasNoReachableRecords(ShardConfiguration shard) {
        return !shard.isGenesis() && shard.getNodeIds().stream().allMatch(monitor::isDown);
    }

    private void requireState(ShardConfiguration shard, ShardState expected) {
        if (getShardState(shard) != expected) {
            throw new IllegalArgumentException(
                    "shard %s is %s, but must be %s".formatted(shard.range(), getShardState(shard), expected));
        }
    }

    private void tick() {
        if (stopped) {
            return;
        }
        environment.schedule(Duration.ofMillis(config.pollIntervalMillis()), this::tick);
        if (!leadership.isLeader()) {
            deactivate();
            if (map != null) {
                monitor.watchLeader(map, leadership.findLeaderNodeId());
            }
        } else if (!active || map == null) {
            activate();
        } else {
            monitor.pollNodes(map);
            cancelBlockedOperations();
            repairShards(map);
            startVoluntaryOperation(map);
        }
    }

    private void activate() {
        if (readPending) {
            return;
        }
        readPending = true;
        store.read(result -> {
            readPending = false;
            if (result instanceof CallResult.Success<ShardMap>(ShardMap current) && !stopped) {
                learnMap(current);
                monitor.pollNodes(current);
                active = true;
            }
        });
    }

    private NodeMonitor createMonitor() {
        return new NodeMonitor(environment, config, this::handleLivenessChange, this::replaceSlowMembers);
    }

    /** Starts a failover without waiting for the next tick, once it can be planned with every node's state. */
    private void handleLivenessChange() {
        if (active
                && map != null
                && map.nodes().stream()
                        .allMatch(node -> monitor.isUp(node.nodeId()) || monitor.isDown(node.nodeId()))) {
            cancelBlockedOperations();
            repairShards(map);
        }
    }

    private void deactivate() {
        if (active) {
            monitor = createMonitor();
        }
        active = false;
        runner.listRunning().forEach(operation -> runner.cancelOperation(operation, "this node stopped leading"));
    }

    private void learnMap(ShardMap learned) {
        if (map != null && learned.version() <= map.version()) {
            return;
        }
        if (map != null && !learned.nodes().equals(map.nodes())) {
            nextRebalanceMillis = Long.MIN_VALUE;
        }
        if (map != null) {
            monitor.getSlowNodeDetector().recordAssignments(map, learned);
        }
        map = learned;
        List<ShardId> shardIds =
                learned.shards().stream().map(ShardConfiguration::getId).toList();
        retryTimesMillis.keySet().retainAll(shardIds);
        closedShards.retainAll(shardIds);
    }

    /** A failover must not wait for the timeouts or the throttled copy of an operation that involves a failed node. */
    private void cancelBlockedOperations() {
        for (Operation operation : runner.listRunning()) {
            ReconfigurationPlan plan = operation.getPlan();
            boolean targetDown = plan.children().stream()
                    .flatMap(child -> child.nodeIds().stream())
                    .anyMatch(monitor::isDown);
            boolean sourceLost = plan.parents().stream()
                    .anyMatch(parent -> parent.members().stream().anyMatch(member -> monitor.isLost(member, parent)));
            if (targetDown || (sourceLost && operation.isVoluntary())) {
                runner.cancelOperation(operation, "a member failed");
            }
        }
    }

    private void repairShards(ShardMap current) {
        boolean allUp = current.nodes().stream().allMatch(node -> monitor.isUp(node.nodeId()));
        for (ShardConfiguration shard : current.shards()) {
            boolean isDeferred = runner.isBusy(shard.range())
                    || environment.getMonotonicMillis() < retryTimesMillis.getOrDefault(shard.getId(), Long.MIN_VALUE)
                    || (shard.isGenesis() && !allUp && monitor.getStableMillis() < GENESIS_TIMEOUT_MILLIS);
            if (isDeferred || hasNoReachableRecords(shard)) {
                continue;
            }
            boolean hasFailed = monitor.hasFailed(shard);
            Optional<String> stalledNodeId = monitor.findStalledNode(shard);
            stalledNodeId.ifPresent(monitor::avoidNode);
            if (hasFailed || stalledNodeId.isPresent()) {
                createPlanner(current)
                        .planFailover(shard)
                        // Without a replacement for the stalled member, a copy would only add to its backlog.
                        .filter(plan -> hasFailed
                                || !plan.children().getFirst().nodeIds().contains(stalledNodeId.orElseThrow()))
                        .ifPresent(plan -> runner.startOperation(OperationKind.FAILOVER, plan, 0));
            }
        }
    }

    /** Moves all shards off the slow nodes at once. Unlike a failover, a move copies while its shard still signs. */
    private void replaceSlowMembers() {
        ShardMap current = findActiveMap().orElse(null);
        if (current == null || environment.getMonotonicMillis() < nextVoluntaryMillis) {
            return;
        }
        SlowNodeDetector detector = monitor.getSlowNodeDetector();
        List<String> slowNodeIds = detector.listSlowNodes();
        runner.listRunning().stream()
                .filter(operation -> operation.isDispensable() && involvesSlowNode(operation.getPlan()))
                .forEach(operation -> runner.cancelOperation(operation, "a member is slow"));
        for (String slowNodeId : slowNodeIds) {
            for (ShardConfiguration shard : current.shards()) {
                if (shard.findMember(slowNodeId).isEmpty()
                        || runner.isBusy(shard.range())
                        || !monitor.isServing(shard)) {
                    continue;
                }
                Optional<ReconfigurationPlan> plan = createPlanner(current).planSlowMemberMove(shard, slowNodeId);
                if (plan.isPresent() && handOverIfSlow(current, slowNodeIds)) {
                    return;
                }
                if (startIfPresent(OperationKind.REPAIR, plan)) {
                    LOG.warn(
                            "member {} of shard {} is slow: delay_micros={}",
                            slowNodeId,
                            shard.getId(),
                            detector.getPersistentMicros(slowNodeId));
                }
            }
        }
    }

    /** The pause of such a plan would wait for the slow node. */
    private boolean involvesSlowNode(ReconfigurationPlan plan) {
        List<String> slowNodeIds = monitor.getSlowNodeDetector().listSlowNodes();
        return plan.children().stream().anyMatch(child -> !Collections.disjoint(child.nodeIds(), slowNodeIds));
    }

    /** A slow leader would add its delay to each step of every pause. Returns whether another node is about to lead. */
    private boolean handOverIfSlow(ShardMap current, List<String> slowNodeIds) {
        String leaderId = leadership.findLeaderNodeId();
        long nowMillis = environment.getMonotonicMillis();
        if (leaderId != null
                && slowNodeIds.contains(leaderId)
                && runner.listRunning().isEmpty()
                && handoverMillis <= nowMillis - HANDOVER_INTERVAL_MILLIS) {
            SlowNodeDetector detector = monitor.getSlowNodeDetector();
            List<String> candidateIds = current.nodes().stream()
                    .filter(node -> !node.draining() && detector.canReplace(node.nodeId(), leaderId))
                    .map(NodeEntry::nodeId)
                    .sorted(Comparator.comparingLong(detector::getMeanMicros))
                    .toList();
            if (leadership.tryTransferLeadership(candidateIds)) {
                handoverMillis = nowMillis;
            }
        }
        return handoverMillis > nowMillis - HANDOVER_TIMEOUT_MILLIS;
    }

    /** Starts at most one operation that can wait, and only while nothing is being repaired. */
    private void startVoluntaryOperation(ShardMap current) {
        long nowMillis = environment.getMonotonicMillis();
        if (nowMillis < nextVoluntaryMillis
                || !runner.listRunning().isEmpty()
                || !current.shards().stream().allMatch(monitor::isServing)) {
            return;
        }
        ShardPlanner planner = createPlanner(current);
        if (startIfPresent(OperationKind.REPAIR, planner.planRequiredMove())
                || monitor.getStableMillis() < config.rebalanceDelayMillis()
                || startLaneAlignment(planner)
                || startIfPresent(OperationKind.SPLIT, planner.planAutomaticSplit())) {
            return;
        }
        if (nowMillis >= nextRebalanceMillis) {
            startIfPresent(
                    OperationKind.REBALANCE, planner.planBalancingMove().filter(plan -> !involvesSlowNode(plan)));
        }
    }

    private boolean startLaneAlignment(ShardPlanner planner) {
        Optional<ReconfigurationPlan> plan = planner.planLaneAlignment();
        return plan.isPresent()
                && startIfPresent(plan.get().parents().size() > 1 ? OperationKind.MERGE : OperationKind.SPLIT, plan);
    }

    private boolean startIfPresent(OperationKind kind, Optional<ReconfigurationPlan> plan) {
        plan.ifPresent(present -> runner.startOperation(kind, present, 0));
        return plan.isPresent();
    }

    private void handleResult(Operation operation, ReconfigurationResult result) {
        long nowMillis = environment.getMonotonicMillis();
        switch (result) {
            case ReconfigurationResult.Activated activated -> learnMap(activated.map());
            case ReconfigurationResult.Superseded superseded -> learnMap(superseded.map());
            case ReconfigurationResult.Unreadable unreadable -> {
                closedShards.add(unreadable.parent());
                retryTimesMillis.put(unreadable.parent(), nowMillis + CLOSED_RETRY_MILLIS);
            }
            case ReconfigurationResult.Failed failed -> {
                if (failed.nodeId() != null) {
                    monitor.avoidNode(failed.nodeId());
                }
                operation
                        .getPlan()
                        .parents()
                        .forEach(parent -> retryTimesMillis.put(parent.getId(), nowMillis + FAILED_RETRY_MILLIS));
            }
        }
        if (!(result instanceof ReconfigurationResult.Activated)) {
            nextVoluntaryMillis = nowMillis + VOLUNTARY_RETRY_MILLIS;
        }
    }

    private ShardPlanner createPlanner(ShardMap current) {
        List<ReconfigurationPlan> plans =
                runner.listRunning().stream().map(Operation::getPlan).toList();
        return new ShardPlanner(current, monitor, plans, config, committeeIds, laneBoundaries);
    }
}
