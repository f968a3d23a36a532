package org.signonce.guarantor.member;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.store.LockStore;
import org.signonce.protocol.KeyRange;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Responder;

/** The copies that this process has made or is making. A deletion of a range voids those that overlap it. */
final class CopySessions {
    private static final long ACTIVE_MILLIS = 120_000;

    private record Key(ShardId parentId, KeyRange range, String sourceNodeId) {}

    private final Environment environment;
    private final LockStore store;
    private final Map<Key, CopySession> sessions = new LinkedHashMap<>();

    CopySessions(Environment environment, LockStore store) {
        this.environment = environment;
        this.store = store;
    }

    void runStep(CopyRequest request, Responder<CopyResponse> responder) {
        Key key = new Key(
                request.parent().getId(), request.range(), request.source().nodeId());
        sessions.computeIfAbsent(key, _ -> new CopySession(environment, store, request))
                .runStep(request, responder);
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

    /** Returns whether a driver has recently asked for a copy of any key in {@code range}. */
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
    }
}
