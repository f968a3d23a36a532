package org.signonce.guarantor.member;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.store.LockStore;
import org.signonce.protocol.KeyRange;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Responder;

/** The copies that this process has made or is making. A deletion of a range voids those that overlap it. */
final class CopySessions {
    private static final long ACTIVE_MILLIS = 120_000;
    private static final long DRIVEN_MILLIS = 30_000;

    private record Key(ShardId parentId, KeyRange range, String sourceNodeId) {}

    private final Environment environment;
    private final LockStore store;
    private final Map<Key, CopySession> sessions = new LinkedHashMap<>();
    private final Map<Key, Long> driverStepMillis = new LinkedHashMap<>();

    CopySessions(Environment environment, LockStore store) {
        this.environment = environment;
        this.store = store;
    }

    /** Runs a step for a driver. It continues the session of a standby copy with the same range and source. */
    void runStep(CopyRequest request, Responder<CopyResponse> responder) {
        driverStepMillis.put(createKey(request), environment.getMonotonicMillis());
        getOrCreateSession(request).runStep(request, result -> result.sendTo(responder));
    }

    void runStandbyStep(CopyRequest request, Consumer<CallResult<CopyResponse>> callback) {
        getOrCreateSession(request).runStep(request, callback);
    }

    /** Returns the configurations of which this process has copied every lock once. */
    List<ShardId> listCopiedShardIds() {
        return sessions.entrySet().stream()
                .filter(entry -> entry.getValue().hasFinishedPass())
                .map(Map.Entry::getKey)
                .filter(key -> key.range().equals(key.parentId().range()))
                .map(Key::parentId)
                .distinct()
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
        return sessions.values().stream()
                .anyMatch(session ->
                        session.getRequest().range().overlaps(range) && session.getStepStartMillis() > thresholdMillis);
    }

    void removeOverlapping(KeyRange range) {
        removeIf(key -> key.range().overlaps(range));
    }

    /** Removes the sessions whose parent is replaced in {@code map}. */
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

    private CopySession getOrCreateSession(CopyRequest request) {
        return sessions.computeIfAbsent(createKey(request), _ -> new CopySession(environment, store, request));
    }

    private static Key createKey(CopyRequest request) {
        return new Key(
                request.parent().getId(), request.range(), request.source().nodeId());
    }
}
