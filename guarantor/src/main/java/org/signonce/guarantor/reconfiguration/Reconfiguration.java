package org.signonce.guarantor.reconfiguration;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.map.ShardMapStore;
import org.signonce.guarantor.member.InstallRequest;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.member.MemberState;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.protocol.rpc.Method;

/** One attempt to carry out a {@link ReconfigurationPlan}. */
final class Reconfiguration {
    private static final Duration INSTALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration PUBLISH_TIMEOUT = Duration.ofSeconds(1);

    private final Attempt attempt;
    private final ShardMapStore store;
    private final ActivationQueue activations;
    private final ReconfigurationPlan plan;
    private final List<String> targetNodeIds;
    private final Set<String> precopySourceIds = new TreeSet<>();
    private long minLockHeight;
    private long sealMillis;

    Reconfiguration(Attempt attempt, ShardMapStore store, ActivationQueue activations, ReconfigurationPlan plan) {
        this.activations = activations;
        this.attempt = attempt;
        this.store = store;
        this.plan = plan;
        this.targetNodeIds = plan.children().stream()
                .flatMap(child -> child.nodeIds().stream())
                .distinct()
                .toList();
    }

    void start() {
        readMap(map -> {
            if (plan.precopyBytesPerSecond() > 0) {
                precopy(map, () -> sealAndCopy(map));
            } else {
                sealAndCopy(map);
            }
        });
    }

    void startReopen(long reopenHeight) {
        minLockHeight = reopenHeight;
        readMap(map -> {
            beginSeal();
            queryParents(map, MemberMethods.SEAL, List.of(), allStates -> {
                if (allStates.stream().anyMatch(ParentStates::isReadable)) {
                    // Such a shard may have voted for a lock of minLockHeight until this seal.
                    attempt.finish(
                            new ReconfigurationResult.Failed(null, "the shard has its records and needs a failover"));
                } else {
                    install(map, List.of());
                }
            });
        });
    }

    private void readMap(Consumer<ShardMap> onParentsCurrent) {
        store.read(attempt.requireSuccess(null, map -> {
            Optional<String> unknownId = targetNodeIds.stream()
                    .filter(nodeId -> map.findNode(nodeId).isEmpty())
                    .findFirst();
            if (!map.shards().containsAll(plan.parents())) {
                attempt.finish(new ReconfigurationResult.Superseded(map));
            } else if (unknownId.isPresent()) {
                attempt.finish(new ReconfigurationResult.Failed(unknownId.get(), "the node is not in the shard map"));
            } else if (map.shards().size()
                            - plan.parents().size()
                            + plan.children().size()
                    > RoutingTable.MAX_SHARDS) {
                attempt.finish(new ReconfigurationResult.Failed(
                        null, "the shard count would exceed " + RoutingTable.MAX_SHARDS));
            } else {
                onParentsCurrent.accept(map);
            }
        }));
    }

    private void precopy(ShardMap map, Runnable onDone) {
        attempt.beginStep(ReconfigurationProgress.Step.PRECOPY);
        planCopies(map, MemberMethods.INSPECT, copies -> {
            copies.forEach(copy -> precopySourceIds.add(copy.source().nodeId()));
            // The second round picks up what the faster copies missed while they waited for the slowest.
            BiConsumer<RangeCopy, Runnable> task =
                    (copy, done) -> copy.precopy(attempt, plan.precopyBytesPerSecond(), 1, done);
            Attempt.runAll(copies, task, () -> Attempt.runAll(copies, task, onDone));
        });
    }

    private void sealAndCopy(ShardMap map) {
        beginSeal();
        planCopies(map, MemberMethods.SEAL, copies -> {
            attempt.beginStep(ReconfigurationProgress.Step.COPY);
            Attempt.runAll(copies, (copy, done) -> copy.complete(attempt, 1, done), () -> install(map, plan.parents()));
        });
    }

    private void beginSeal() {
        attempt.beginStep(ReconfigurationProgress.Step.SEAL);
        sealMillis = attempt.getEnvironment().getMonotonicMillis();
    }

    private void queryParents(
            ShardMap map,
            Method<ShardConfiguration, MemberState> method,
            List<String> awaitedIds,
            Consumer<List<ParentStates>> callback) {
        List<ParentStates> allStates =
                plan.parents().stream().map(ParentStates::new).toList();
        Attempt.runAll(
                allStates,
                (parentStates, done) -> parentStates.queryMembers(attempt, map, method, awaitedIds, done),
                () -> callback.accept(allStates));
    }

    private void planCopies(
            ShardMap map, Method<ShardConfiguration, MemberState> method, Consumer<List<RangeCopy>> callback) {
        List<String> awaitedIds =
                Stream.concat(targetNodeIds.stream(), precopySourceIds.stream()).toList();
        queryParents(map, method, awaitedIds, allStates -> {
            List<RangeCopy> copies = new ArrayList<>();
            for (ParentStates parentStates : allStates) {
                if (!parentStates.isReadable()) {
                    attempt.finish(parentStates.describeUnreadable());
                    return;
                }
                plan.children().stream()
                        .filter(child ->
                                child.range().overlaps(parentStates.getParent().range()))
                        .forEach(child -> addCopies(map, parentStates, child, copies));
            }
            callback.accept(copies);
        });
    }

    private void addCopies(
            ShardMap map, ParentStates parentStates, ReconfigurationPlan.Child child, List<RangeCopy> copies) {
        ShardConfiguration parent = parentStates.getParent();
        for (String targetId : child.nodeIds()) {
            for (String sourceId : parentStates.chooseSources(
                    targetId, precopySourceIds, targetNodeIds, attempt.findFailedSourceId(targetId))) {
                copies.add(new RangeCopy(
                        parent, parent.intersect(child.range()), map.getNode(sourceId), map.getNode(targetId)));
            }
        }
    }

    /** The epoch follows from the version of {@code map}, so attempts with different parents never share an epoch. */
    private void install(ShardMap map, List<ShardConfiguration> requiredParents) {
        attempt.beginStep(ReconfigurationProgress.Step.INSTALL);
        List<ShardConfiguration> children = new ArrayList<>();
        Attempt.runAll(
                plan.children(),
                (child, done) -> {
                    ShardId shardId = new ShardId(child.range(), map.version() + 1);
                    installChild(map, child, new InstallRequest(shardId, requiredParents), members -> {
                        children.add(new ShardConfiguration(
                                child.range(), shardId.epoch(), members, getMinLockHeight(child)));
                        done.run();
                    });
                },
                () -> {
                    attempt.beginStep(ReconfigurationProgress.Step.ACTIVATE);
                    activations.addActivation(new ActivationQueue.Activation(
                            attempt, map, plan.parents(), children, next -> publish(next, children)));
                });
    }

    private void installChild(
            ShardMap map, ReconfigurationPlan.Child child, InstallRequest request, Consumer<List<Member>> callback) {
        Map<String, Member> acknowledged = new TreeMap<>();
        Attempt.runAll(
                child.nodeIds(),
                (nodeId, done) -> attempt.tryCall(
                        map.getNode(nodeId),
                        MemberMethods.INSTALL,
                        request,
                        INSTALL_TIMEOUT,
                        attempt.requireSuccess(nodeId, member -> {
                            if (member.nodeId().equals(nodeId)) {
                                acknowledged.put(nodeId, member);
                                done.run();
                            } else {
                                attempt.finish(
                                        new ReconfigurationResult.Failed(nodeId, "its endpoint belongs to " + member));
                            }
                        })),
                () -> callback.accept(
                        child.nodeIds().stream().map(acknowledged::get).toList()));
    }

    private long getMinLockHeight(ReconfigurationPlan.Child child) {
        return plan.parents().stream()
                .filter(parent -> parent.range().overlaps(child.range()))
                .mapToLong(ShardConfiguration::minLockHeight)
                .reduce(minLockHeight, Math::max);
    }

    /**
     * Tells the new primaries at once, and the old ones, which redirect the requests that they hold. A node that misses this call
     * learns the map from the store.
     */
    private void publish(ShardMap map, List<ShardConfiguration> children) {
        plan.parents().stream()
                .flatMap(parent -> parent.getNodeIds().stream().limit(1))
                .filter(nodeId -> children.stream()
                        .noneMatch(child -> child.getNodeIds().getFirst().equals(nodeId)))
                .flatMap(nodeId -> map.findNode(nodeId).stream())
                .forEach(node -> attempt.tryCall(node, MemberMethods.PUBLISH_MAP, map, PUBLISH_TIMEOUT, _ -> {}));
        Attempt.runAll(
                children,
                (child, done) -> attempt.tryCall(
                        map.getNode(child.getNodeIds().getFirst()),
                        MemberMethods.PUBLISH_MAP,
                        map,
                        PUBLISH_TIMEOUT,
                        _ -> done.run()),
                () -> attempt.finish(new ReconfigurationResult.Activated(
                        map, attempt.getEnvironment().getMonotonicMillis() - sealMillis)));
    }
}
