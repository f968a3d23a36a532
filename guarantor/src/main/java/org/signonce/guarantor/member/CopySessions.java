package org.signonce.guarantor.member;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.store.LockStore;
import org.signonce.protocol.KeyRange;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Responder;

/** The copies that this process has made or is making. A deletion of a range voids those that overlap it. */
final class CopySessions {
    private static final long ACTIVE_MILLIS = 120_000;
    private static final long DRIVEN_MILLIS = 30_000;

    private static final Duration INHERITANCE_TIMEOUT = Duration.ofSeconds(5);

    private record Key(ShardId parentId, KeyRange range, String sourceNodeId) {}

    private final Environment environment;
    private final LockStore store;
    private final Map<Key, CopySession> sessions = new LinkedHashMap<>();
    private final Map<Key, Long> driverStepMillis = new LinkedHashMap<>();
    private final CopyPositions positions = new CopyPositions();

    /** The unanswered requests of {@link #inheritPositions}, with the configuration that this node has held. */
    private final Set<Key> pendingInheritances = new LinkedHashSet<>();

    CopySessions(Environment environment, LockStore store) {
        this.environment = environment;
        this.store = store;
    }

    /** Runs a step for a driver. It continues the session of a standby copy with the same range and source. */
    void runStep(CopyRequest request, Responder<CopyResponse> responder) {
        driverStepMillis.put(createKey(request), environment.getMonotonicMillis());
        runSessionStep(request, result -> result.sendTo(responder));
    }

    void runStandbyStep(CopyRequest request, Consumer<CallResult<CopyResponse>> callback) {
        runSessionStep(request, callback);
    }

    private void runSessionStep(CopyRequest request, Consumer<CallResult<CopyResponse>> callback) {
        CopySession session = sessions.computeIfAbsent(
                createKey(request),
                _ -> new CopySession(environment, store, request, position -> savePosition(request, position)));
        session.adoptPosition(
                positions.findPosition(request.range(), request.source().nodeId()));
        session.runStep(request, callback);
    }

    private void savePosition(CopyRequest request, @Nullable CopyPosition position) {
        if (position == null) {
            positions.removeKeys(request.range(), request.source().nodeId());
        } else if (!store.hasLaterInstallRecord(request.parent())) {
            positions.putPosition(request.range(), position, environment.getMonotonicMillis());
        }
    }

    /**
     * Starts to follow the members of {@code child} from their installs. This process was a member of {@code parent}, so it has every
     * record that got a vote before. A later vote raises the sequence number of its lock on each member.
     */
    void inheritPositions(ShardConfiguration parent, ShardConfiguration child, ShardMap map) {
        KeyRange range = parent.intersect(child.range());
        long localSequence = store.getTable().getSequence();
        var request = new InstallSequenceRequest(parent.getId(), child);
        for (Member member : child.members()) {
            Key key = new Key(parent.getId(), range, member.nodeId());
            pendingInheritances.add(key);
            Endpoint endpoint = map.getEndpoint(member.nodeId());
            environment
                    .getNetwork()
                    .call(endpoint, MemberMethods.GET_INSTALL_SEQUENCE, request, INHERITANCE_TIMEOUT, result -> {
                        if (pendingInheritances.remove(key)
                                && result instanceof CallResult.Success<Long>(Long sequence)
                                && !store.hasLaterInstallRecord(child)) {
                            positions.putPosition(
                                    range,
                                    CopyPosition.createInherited(member, sequence, localSequence),
                                    environment.getMonotonicMillis());
                        }
                    });
        }
    }

    void removePositions(KeyRange range) {
        positions.removeKeys(range, null);
        pendingInheritances.removeIf(key -> key.range().overlaps(range));
    }

    /** Returns the configurations of {@code map} from a member of which this process needs to read only changes. */
    List<ShardId> listCopiedShardIds(ShardMap map) {
        return map.shards().stream()
                .filter(shard -> shard.members().stream().anyMatch(member -> {
                    CopyPosition position = positions.findPosition(shard.range(), member.nodeId());
                    return position != null && position.source().equals(member);
                }))
                .map(ShardConfiguration::getId)
                .toList();
    }

    /** Returns, by node ID, the state of each member from which all of {@code parent} within {@code range} was read. */
    Map<String, MemberState> getCompleteReads(ShardConfiguration parent, KeyRange range) {
        KeyRange requiredRange = parent.intersect(range);
        Map<String, MemberState> states = new TreeMap<>();
        sessions.forEach((key, session) -> {
            MemberState state = session.getCompleteState();
            if (state != null
                    && key.parentId().equals(parent.getId())
                    && key.range().contains(requiredRange)) {
                states.put(key.sourceNodeId(), state);
            }
        });
        return states;
    }

    /** Returns whether a driver may still be copying any key in {@code range}. */
    boolean isDriven(KeyRange range) {
        long thresholdMillis = environment.getMonotonicMillis() - DRIVEN_MILLIS;
        return driverStepMillis.entrySet().stream()
                .anyMatch(entry -> entry.getKey().range().overlaps(range) && entry.getValue() > thresholdMillis);
    }

    /** Returns whether a copy of any key in {@code range} has recently run a step. */
    boolean isActive(KeyRange range) {
        long thresholdMillis = environment.getMonotonicMillis() - ACTIVE_MILLIS;
        return positions.isUpdatedAfter(range, thresholdMillis)
                || pendingInheritances.stream().anyMatch(key -> key.range().overlaps(range))
                || sessions.values().stream()
                        .anyMatch(session -> session.getRequest().range().overlaps(range)
                                && session.getStepStartMillis() > thresholdMillis);
    }

    void removeOverlapping(KeyRange range) {
        removeIf(key -> key.range().overlaps(range));
        removePositions(range);
    }

    /** Removes the sessions whose parent is replaced in {@code map}. Their positions remain. */
    void removeSuperseded(ShardMap map) {
        removeIf(key -> map.shards().stream()
                .anyMatch(shard -> shard.range().overlaps(key.range())
                        && shard.epoch() > key.parentId().epoch()));
    }

    private void removeIf(Predicate<Key> condition) {
        sessions.forEach((key, session) -> {
            if (condition.test(key)) {
                session.close();
            }
        });
        sessions.keySet().removeIf(condition);
        driverStepMillis.keySet().removeIf(condition);
    }

    private static Key createKey(CopyRequest request) {
        return new Key(
                request.parent().getId(), request.range(), request.source().nodeId());
    }
}
