package org.signonce.guarantor.reconfiguration;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.map.ShardMapStore;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.runtime.rpc.CallResult;

/**
 * Activates the children of one driver's attempts, and combines those that wait into one compare-and-set. Separate ones would fail each
 * other, and the last of a node's shards would stay sealed for the retries of all the others.
 */
final class ActivationQueue {
    private static final int MAX_CONFLICTS = 64;

    /** @param map a committed map that contains {@code parents} and from which the children's epoch was derived */
    record Activation(
            Attempt attempt,
            ShardMap map,
            List<ShardConfiguration> parents,
            List<ShardConfiguration> children,
            Consumer<ShardMap> onActivated) {}

    private final ShardMapStore store;
    private final List<Activation> queued = new ArrayList<>();
    private @Nullable ShardMap latestMap;
    private boolean isRunning;

    ActivationQueue(ShardMapStore store) {
        this.store = store;
    }

    void addActivation(Activation activation) {
        queued.add(activation);
        if (!isRunning) {
            storeNextMap(0);
        }
    }

    private void storeNextMap(int conflictCount) {
        queued.removeIf(activation -> activation.attempt().hasEnded());
        isRunning = !queued.isEmpty();
        if (!isRunning) {
            return;
        }
        ShardMap newestRead = queued.stream()
                .map(Activation::map)
                .max(Comparator.comparingLong(ShardMap::version))
                .orElseThrow();
        ShardMap base = latestMap != null && latestMap.version() > newestRead.version() ? latestMap : newestRead;
        List<Activation> batch = new ArrayList<>();
        List<ShardConfiguration> parents = new ArrayList<>();
        List<ShardConfiguration> children = new ArrayList<>();
        for (Activation activation : List.copyOf(queued)) {
            int shardCount = base.shards().size()
                    + children.size()
                    - parents.size()
                    + activation.children().size()
                    - activation.parents().size();
            Optional<String> removedNodeId = activation.children().stream()
                    .flatMap(child -> child.getNodeIds().stream())
                    .filter(nodeId -> base.findNode(nodeId).isEmpty())
                    .findFirst();
            if (!base.shards().containsAll(activation.parents())) {
                activation.attempt().finish(new ReconfigurationResult.Superseded(base));
            } else if (removedNodeId.isPresent()) {
                activation
                        .attempt()
                        .finish(new ReconfigurationResult.Failed(
                                removedNodeId.get(), "the node is not in the shard map"));
            } else if (shardCount > RoutingTable.MAX_SHARDS) {
                activation
                        .attempt()
                        .finish(new ReconfigurationResult.Failed(
                                null, "the shard count would exceed " + RoutingTable.MAX_SHARDS));
            } else if (activation.parents().stream().noneMatch(parents::contains)) {
                batch.add(activation);
                parents.addAll(activation.parents());
                children.addAll(activation.children());
            }
        }
        if (batch.isEmpty()) {
            storeNextMap(0);
            return;
        }
        ShardMap next = base.withReplacedShards(parents, children);
        store.compareAndSet(next, result -> {
            if (result instanceof CallResult.Failure<Boolean> failure) {
                failBatch(batch, failure.code() + ": " + failure.message());
            } else if (result.getOrThrow()) {
                latestMap = next;
                queued.removeAll(batch);
                batch.stream()
                        .filter(activation -> !activation.attempt().hasEnded())
                        .forEach(activation -> activation.onActivated().accept(next));
                storeNextMap(0);
            } else if (conflictCount == MAX_CONFLICTS) {
                failBatch(batch, "the shard map changed " + conflictCount + " times");
            } else {
                readMapAndRetry(batch, conflictCount + 1);
            }
        });
    }

    private void readMapAndRetry(List<Activation> batch, int conflictCount) {
        store.read(result -> {
            switch (result) {
                case CallResult.Success<ShardMap>(ShardMap current) -> {
                    latestMap = current;
                    storeNextMap(conflictCount);
                }
                case CallResult.Failure<ShardMap> failure ->
                    failBatch(batch, failure.code() + ": " + failure.message());
            }
        });
    }

    private void failBatch(List<Activation> batch, String message) {
        batch.forEach(activation -> activation.attempt().finish(new ReconfigurationResult.Failed(null, message)));
        storeNextMap(0);
    }
}
