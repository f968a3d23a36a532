package org.signonce.guarantor.reconfiguration;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.member.MemberState;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;

/** The states of the members of one parent configuration, from which the sources of its records are chosen. */
final class ParentStates {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final ShardConfiguration parent;
    private final Map<String, MemberState> states = new TreeMap<>();
    private final Set<String> pendingNodeIds;
    private boolean reported;

    ParentStates(ShardConfiguration parent) {
        this.parent = parent;
        this.pendingNodeIds = new TreeSet<>(parent.getNodeIds());
    }

    ShardConfiguration getParent() {
        return parent;
    }

    /**
     * Calls {@code method} on every member. Runs {@code onReported} when all have answered or failed, or earlier if the
     * answers suffice and include {@code awaitedNodeIds}, so that a dead member costs no timeout.
     */
    void queryMembers(
            Attempt attempt,
            ShardMap map,
            Method<ShardConfiguration, MemberState> method,
            Collection<String> awaitedNodeIds,
            Runnable onReported) {
        if (pendingNodeIds.isEmpty()) {
            onReported.run();
        }
        for (String nodeId : parent.getNodeIds()) {
            attempt.tryCall(map.getNode(nodeId), method, parent, TIMEOUT, result -> {
                pendingNodeIds.remove(nodeId);
                if (!reported && result instanceof CallResult.Success<MemberState> success) {
                    states.put(nodeId, success.value());
                }
                boolean sufficient = isReadable() && Collections.disjoint(pendingNodeIds, awaitedNodeIds);
                if (!reported && (pendingNodeIds.isEmpty() || sufficient)) {
                    reported = true;
                    onReported.run();
                }
            });
        }
    }

    /** Returns whether the members that answered hold all records once they have sealed. */
    boolean isReadable() {
        return states.containsValue(MemberState.SERVING) || MemberState.areSufficient(parent, states.values());
    }

    ReconfigurationResult describeUnreadable() {
        return new ReconfigurationResult.Unreadable(
                parent.getId(),
                "shard %s needs one member that kept running or two with their disks; members %s reported %s"
                        .formatted(parent.getId(), parent.getNodeIds(), states));
    }

    /** Returns the nodes from which {@code targetNodeId} must copy. Requires {@link #isReadable}. */
    List<String> chooseSources(
            String targetNodeId,
            Collection<String> preferredNodeIds,
            Collection<String> remainingNodeIds,
            @Nullable String avoidedNodeId) {
        if (parent.isGenesis() || isOriginalProcess(targetNodeId)) {
            return List.of();
        }
        // Backups come before the primary, which has the most other work. A backup that leaves the shard may do so for
        // being slow.
        List<String> candidates = parent.getNodeIds().reversed().stream()
                .sorted(Comparator.comparing((String nodeId) -> !nodeId.equals(targetNodeId))
                        .thenComparing(nodeId -> nodeId.equals(avoidedNodeId))
                        .thenComparing(nodeId -> !preferredNodeIds.contains(nodeId))
                        .thenComparing(parent.getNodeIds().getFirst()::equals)
                        .thenComparing(nodeId -> !remainingNodeIds.contains(nodeId)))
                .toList();
        Optional<String> original =
                candidates.stream().filter(this::isOriginalProcess).findFirst();
        if (original.isPresent()) {
            return List.of(original.get());
        }
        return candidates.stream()
                .filter(nodeId -> states.get(nodeId) == MemberState.RESTARTED)
                .limit(MemberState.getRequiredRestartedCount(parent))
                .filter(nodeId -> !nodeId.equals(targetNodeId))
                .toList();
    }

    private boolean isOriginalProcess(String nodeId) {
        MemberState state = states.get(nodeId);
        return state == MemberState.SERVING || state == MemberState.SEALED;
    }
}
