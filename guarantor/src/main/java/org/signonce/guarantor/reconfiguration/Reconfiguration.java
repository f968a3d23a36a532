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
    private static final int MAX_ACTIVATION_ATTEMPTS = 64;

    private final Attempt attempt;
    private final ShardMapStore store;
    private final ReconfigurationPlan plan;
    private final List<String> targetNodeIds;
    private final Set<String> precopySourceIds = new TreeSet<>();
    private long minLockHeight;
    private long sealMillis;

    Reconfiguration(Attempt attempt, ShardMapStore store, ReconfigurationPlan plan) {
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
            survey(map, MemberMethods.SEAL, List.of(), surveys -> {
                if (surveys.stream().anyMatch(ParentSurvey::isReadable)) {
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
        planTransfers(map, MemberMethods.INSPECT, transfers -> {
            transfers.forEach(transfer -> precopySourceIds.add(transfer.source().nodeId()));
            // The second round picks up what the faster transfers missed while they waited for the slowest.
            BiConsumer<Transfer, Runnable> task =
                    (transfer, done) -> transfer.precopy(attempt, plan.precopyBytesPerSecond(), 1, done);
            Attempt.runAll(transfers, task, () -> Attempt.runAll(transfers, task, onDone));
        });
    }

    private void sealAndCopy(ShardMap map) {
        beginSeal();
        planTransfers(map, MemberMethods.SEAL, transfers -> {
            attempt.beginStep(ReconfigurationProgress.Step.COPY);
            Attempt.runAll(
                    transfers,
                    (transfer, done) -> transfer.complete(attempt, 1, done),
                    () -> install(map, plan.parents()));
        });
    }

    private void beginSeal() {
        attempt.beginStep(ReconfigurationProgress.Step.SEAL);
        sealMillis = attempt.getEnvironment().getMonotonicMillis();
    }

    private void survey(
            ShardMap map,
            Method<ShardConfiguration, MemberState> method,
            List<String> awaitedIds,
            Consumer<List<ParentSurvey>> callback) {
        List<ParentSurvey> surveys =
                plan.parents().stream().map(ParentSurvey::new).toList();
        Attempt.runAll(
                surveys,
                (survey, done) -> survey.run(attempt, map, method, awaitedIds, done),
                () -> callback.accept(surveys));
    }

    private void planTransfers(
            ShardMap map, Method<ShardConfiguration, MemberState> method, Consumer<List<Transfer>> callback) {
        List<String> awaitedIds =
                Stream.concat(targetNodeIds.stream(), precopySourceIds.stream()).toList();
        survey(map, method, awaitedIds, surveys -> {
            List<Transfer> transfers = new ArrayList<>();
            for (ParentSurvey survey : surveys) {
                if (!survey.isReadable()) {
                    attempt.finish(survey.describeUnreadable());
                    return;
                }
                plan.children().stream()
                        .filter(child ->
                                child.range().overlaps(survey.getParent().range()))
                        .forEach(child -> addTransfers(map, survey, child, transfers));
            }
            callback.accept(transfers);
        });
    }

    private void addTransfers(
            ShardMap map, ParentSurvey survey, ReconfigurationPlan.Child child, List<Transfer> transfers) {
        ShardConfiguration parent = survey.getParent();
        for (String targetId : child.nodeIds()) {
            for (String sourceId : survey.chooseSources(targetId, precopySourceIds)) {
                transfers.add(new Transfer(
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
                    activate(map, children, 1);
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

    /** Retries only while other shards change: {@link #readMap} ends the attempt once a parent is replaced. */
    private void activate(ShardMap map, List<ShardConfiguration> children, int attemptNumber) {
        ShardMap next = map.withReplacedShards(plan.parents(), children);
        store.compareAndSet(next, attempt.requireSuccess(null, stored -> {
            if (stored) {
                publish(next, children);
            } else if (attemptNumber == MAX_ACTIVATION_ATTEMPTS) {
                attempt.finish(
                        new ReconfigurationResult.Failed(null, "the shard map changed " + attemptNumber + " times"));
            } else {
                readMap(current -> activate(current, children, attemptNumber + 1));
            }
        }));
    }

    /** Tells the new primaries at once. A node that misses this call learns the map from the store. */
    private void publish(ShardMap map, List<ShardConfiguration> children) {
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
