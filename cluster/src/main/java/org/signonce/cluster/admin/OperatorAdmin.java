package org.signonce.cluster.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.guarantor.control.admin.AdminMethods;
import org.signonce.guarantor.control.admin.NodeRequest;
import org.signonce.guarantor.control.admin.OperationKind;
import org.signonce.guarantor.control.admin.OperationStatus;
import org.signonce.guarantor.control.admin.OperatorStatus;
import org.signonce.guarantor.control.admin.OperatorStatus.Shard;
import org.signonce.guarantor.control.admin.OperatorStatus.ShardState;
import org.signonce.guarantor.control.admin.ShardRequest;
import org.signonce.guarantor.control.ratis.VoterPolicy;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * A blocking client of one operator's controller, for one thread. The controller runs each operation, so interrupting
 * the client changes nothing. Methods throw {@link CallFailedException} on a refusal or after the timeout.
 */
public final class OperatorAdmin implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration REVOCATION_INTERVAL = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    /** Another partition may have closed one more batch than the one that answered, and proves the certified locks of its open batch. */
    private static final long REOPEN_HEIGHT_MARGIN = 3;

    private final String organization;
    private final NetworkDirectory directory;
    private final ProductionEnvironment environment;
    private final Duration timeout;
    private final AdminSession session;
    private final Set<Endpoint> endpoints = new LinkedHashSet<>();
    private final CopyProgress copyProgress = new CopyProgress();
    private @Nullable Endpoint leader;
    private long nextRevocationQueryNanos = System.nanoTime();

    /**
     * Connects with the administrator's certificate of {@code organization}.
     *
     * @param timeout bounds each method, including its wait for a leader and for the operation
     */
    public OperatorAdmin(Deployment deployment, String organization, Duration timeout, Consumer<String> progress) {
        this.organization = organization;
        this.timeout = timeout;
        session = new AdminSession(deployment, organization, timeout, progress);
        directory = session.directory;
        deployment.listOperatorNodes(organization).stream()
                .map(NodeSpec::toEndpoint)
                .forEach(endpoints::add);
        environment = session.environment;
    }

    public AdminSession getSession() {
        return session;
    }

    /** Returns once this client refuses the revoked nodes. Without this call, it learns of them in the background. */
    public OperatorAdmin awaitRevocations() {
        fetchRevocations().join();
        return this;
    }

    private CompletableFuture<Void> fetchRevocations() {
        nextRevocationQueryNanos = System.nanoTime() + REVOCATION_INTERVAL.toNanos();
        return session.fetchRevocations(List.copyOf(endpoints));
    }

    public OperatorStatus describeOperator() throws InterruptedException {
        return waitForStatus("a leader", _ -> true);
    }

    /** Polls the leader until its status meets {@code condition}, and reports running operations as progress. */
    public OperatorStatus waitForStatus(String description, Predicate<OperatorStatus> condition)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            OperatorStatus status = fetchStatus();
            if (status != null && condition.test(status)) {
                return status;
            }
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new CallFailedException(
                        ErrorCode.TIMEOUT,
                        "waited %d s for %s of %s; repeat the command to continue"
                                .formatted(
                                        timeout.toSeconds(), status == null ? "a leader" : description, organization));
            }
            if (status != null) {
                reportOperations(status);
            } else {
                session.reportProgress(
                        "Waiting up to %d s for a leader of %s; check that its nodes are running, and see 'signonce certificate list'"
                                .formatted(timeout.toSeconds(), organization));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Splits the shard that contains {@code key} at {@code splitKey}, or in the middle if that is 0. */
    public OperationStatus splitShard(long key, long splitKey) throws InterruptedException {
        return runOperation(
                new ShardRequest(OperationKind.SPLIT, key, waitUntilIdle(key).epoch(), splitKey, List.of(), 0));
    }

    /** Merges the shard that contains {@code key} with the next one. */
    public OperationStatus mergeShards(long key) throws InterruptedException {
        return runOperation(
                new ShardRequest(OperationKind.MERGE, key, waitUntilIdle(key).epoch(), 0, List.of(), 0));
    }

    /** Moves the shard that contains {@code key} to {@code nodeIds}, the primary first; a short list is completed. */
    public OperationStatus moveShard(long key, List<String> nodeIds) throws InterruptedException {
        return runOperation(
                new ShardRequest(OperationKind.MOVE, key, waitUntilIdle(key).epoch(), 0, nodeIds, 0));
    }

    /**
     * Like {@link #describeOperator}, but waits until the nodes that a recovery from a total loss lists are the voters. The first
     * of them asks only those nodes whether its disk is an old copy.
     */
    public OperatorStatus waitForRecoveredVoters() throws InterruptedException {
        return waitForStatus(
                "the recovered nodes to become voters (start them, or repeat 'init --after-total-loss' with other --nodes)",
                status -> status.shards().stream()
                                .anyMatch(shard -> !shard.members().isEmpty())
                        || status.voters().size()
                                >= Math.min(
                                        VoterPolicy.VOTER_COUNT, status.nodes().size()));
    }

    /**
     * If a recovery from a total loss has closed the shard, returns the names of the directory's nodes that the new map omits.
     * Their disks may still hold the previous map and its shards, like those of its unreachable nodes.
     *
     * @param membersAreStopped the caller's assurance that all those nodes have ended, and are not just cut off
     */
    public List<String> listNodesOmittedByRecovery(long key, boolean membersAreStopped) throws InterruptedException {
        OperatorStatus status = waitForRecoveredVoters();
        if (!getShard(status, key).members().isEmpty()) {
            return List.of();
        }
        List<String> unreachableNames = session.deployment.listOperatorNodes(organization).stream()
                .map(NodeSpec::name)
                .filter(name ->
                        status.findNode(name).filter(OperatorStatus.Node::up).isEmpty())
                .toList();
        if (!unreachableNames.isEmpty() && !membersAreStopped) {
            throw createUnfencedException(unreachableNames);
        }
        return unreachableNames.stream()
                .filter(name -> status.findNode(name).isEmpty())
                .toList();
    }

    private static CallFailedException createUnfencedException(List<String> nodeNames) {
        return new CallFailedException(
                ErrorCode.FAILED_PRECONDITION,
                "members %s are unreachable and may still vote; stop them and pass --members-are-stopped"
                        .formatted(nodeNames));
    }

    /**
     * Reopens a closed shard without its records, for locks that do not exist yet.
     *
     * @param membersAreStopped the caller's assurance that unreachable members have ended, and are not just cut off
     */
    public OperationStatus reopenShard(long key, boolean membersAreStopped) throws InterruptedException {
        OperatorStatus status = waitForStatus(
                "the shard's state", current -> getShard(current, key).state() != ShardState.RECOVERING);
        Shard shard = getShard(status, key);
        if (shard.state() != ShardState.CLOSED) {
            throw new CallFailedException(
                    ErrorCode.FAILED_PRECONDITION, "shard %s is not closed".formatted(shard.range()));
        }
        // A closed shard's reachable member has restarted or sealed, and without it the others cannot vote.
        boolean isFenced = shard.members().isEmpty()
                || status.nodes().stream()
                        .anyMatch(node -> node.up() && shard.members().contains(node.nodeId()));
        if (!isFenced && !membersAreStopped) {
            throw createUnfencedException(shard.members());
        }
        // The height is read after the fencing, so no vote exists for a lock of a later batch.
        CallResult<Long> ledgerTime =
                environment.await(callback -> new LedgerClient(environment, directory).getTimeMillis(0, callback));
        long minLockHeight =
                directory.parameters().getFirstHeightAtOrAfter(ledgerTime.getOrThrow()) + REOPEN_HEIGHT_MARGIN;
        return runOperation(new ShardRequest(OperationKind.REOPEN, key, shard.epoch(), 0, List.of(), minLockHeight));
    }

    /** Adds a node to the shard map, or ends its draining. */
    public void addNode(NodeSpec node) throws IOException, InterruptedException {
        // The first node learns from the announcement whether its disk is from before the operator grew.
        int voterCount = describeOperator().voters().size();
        if (voterCount < VoterPolicy.VOTER_COUNT) {
            // A new session sees the nodes that this command has added.
            try (var current = new AdminSession(
                    Deployment.load(session.deployment.directory()),
                    session.organization,
                    session.timeout,
                    session::reportProgress)) {
                var announcer = new OperatorAnnouncer(current);
                if (voterCount == 1) {
                    announcer.publishGrowth();
                } else {
                    announcer.publishAnnouncement();
                }
            }
        }
        updateNode(new NodeRequest(
                NodeRequest.Action.ADD, node.name(), node.toEndpoint().toAddress()));
    }

    public void startDraining(String nodeId) throws InterruptedException {
        updateNode(new NodeRequest(NodeRequest.Action.DRAIN, nodeId, null));
    }

    /** Returns once the node holds no shard and, if a spare node can replace it, is no voter of the shard map. */
    public OperatorStatus drainNode(String nodeId) throws InterruptedException {
        startDraining(nodeId);
        return waitForStatus("the draining of " + nodeId, status -> {
            boolean hasSpare = status.nodes().stream()
                    .anyMatch(node -> node.up() && !node.draining() && !status.isVoter(node.nodeId()));
            return status.findNode(nodeId).filter(node -> node.replicas() > 0).isEmpty()
                    && !(hasSpare && status.isVoter(nodeId));
        });
    }

    /** Removes a drained node from the shard map. */
    public void removeNode(String nodeId) throws InterruptedException {
        waitForRecoveredVoters();
        updateNode(new NodeRequest(NodeRequest.Action.REMOVE, nodeId, null));
    }

    @Override
    public void close() {
        session.close();
    }

    private void updateNode(NodeRequest request) throws InterruptedException {
        waitForStatus("the update of node " + request.nodeId(), _ -> {
            CallResult<Empty> result = callLeader(AdminMethods.UPDATE_NODE, request);
            if (result instanceof CallResult.Failure<Empty> failure
                    && failure.code().isRetryable()) {
                return false;
            }
            return result.getOrThrow() == Empty.INSTANCE;
        });
    }

    /** Waits for the controller's own repairs and moves, which would make it refuse the request. */
    public Shard waitUntilIdle(long key) throws InterruptedException {
        OperatorStatus status = waitForStatus(
                "running reconfigurations",
                current -> current.operations().stream()
                                .noneMatch(operation -> operation.state() == OperationStatus.State.RUNNING)
                        && current.shards().stream().noneMatch(shard -> shard.state() == ShardState.RECOVERING));
        return getShard(status, key);
    }

    private static Shard getShard(OperatorStatus status, long key) {
        return status.findShard(key)
                .orElseThrow(() -> new IllegalArgumentException("no shard contains key " + Long.toHexString(key)));
    }

    private OperationStatus runOperation(ShardRequest request) throws InterruptedException {
        String id = callLeader(AdminMethods.RECONFIGURE, request).getOrThrow().id();
        OperatorStatus status = waitForStatus(
                "the " + request.kind(),
                current -> current.operations().stream()
                        .noneMatch(operation ->
                                operation.id().equals(id) && operation.state() == OperationStatus.State.RUNNING));
        OperationStatus result = status.operations().stream()
                .filter(operation -> operation.id().equals(id))
                .findFirst()
                .orElseThrow(() -> new CallFailedException(
                        ErrorCode.UNAVAILABLE,
                        "the leader changed, so the %s either completed or had no effect; see 'shard list'"
                                .formatted(request.kind())));
        if (result.state() == OperationStatus.State.FAILED) {
            throw new CallFailedException(
                    ErrorCode.UNAVAILABLE, "the %s failed: %s".formatted(request.kind(), result.detail()));
        }
        return result;
    }

    private void reportOperations(OperatorStatus status) {
        status.operations().stream()
                .filter(operation -> operation.state() == OperationStatus.State.RUNNING)
                .findFirst()
                .ifPresent(operation -> session.reportProgress(copyProgress.describeOperation(
                        operation, getShard(status, operation.range().start()).locks(), System.nanoTime())));
    }

    /** Asks the known leader, or else the next node in turn. */
    private @Nullable OperatorStatus fetchStatus() {
        if (System.nanoTime() - nextRevocationQueryNanos >= 0) {
            var _ = fetchRevocations();
        }
        for (Endpoint endpoint : leader == null ? List.copyOf(endpoints) : List.of(leader)) {
            leader = endpoint;
            if (callLeader(AdminMethods.DESCRIBE, Empty.INSTANCE)
                    instanceof CallResult.Success<OperatorStatus>(OperatorStatus status)) {
                status.nodes().forEach(node -> endpoints.add(Endpoint.of(organization, node.address())));
                return status;
            }
        }
        leader = null;
        return null;
    }

    private <Q, R> CallResult<R> callLeader(Method<Q, R> method, Q request) {
        Endpoint endpoint = Objects.requireNonNull(leader);
        return environment.await(
                callback -> environment.getNetwork().call(endpoint, method, request, CALL_TIMEOUT, callback));
    }
}
