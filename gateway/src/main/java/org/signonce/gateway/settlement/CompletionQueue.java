package org.signonce.gateway.settlement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Orders the WAITING reversals of one committee and ledger partition. New ones, inherited ones and those of each {@link
 * Obstacle} form lanes that take turns, so no backlog delays another lane. A lane with an obstacle sends one reversal at a
 * time as a probe. A probe that passes the obstacle makes the whole lane due, so the time to recover depends neither on
 * the length of the outage nor on reversals that wait for something else. Finality checks use the remaining capacity.
 */
final class CompletionQueue {
    private static final long PROBE_INTERVAL_MILLIS = 200;
    private static final long CONTESTED_PROBE_INTERVAL_MILLIS = 1_000;

    /** A gateway that is short of space keeps this many contested reversals of each owner, and this many in all. */
    private static final int MAX_CONTESTED_PER_OWNER = 8;

    private static final int MAX_CONTESTED = 1024;

    private final Lane newLane = new Lane();
    private final Lane inheritedLane = new Lane();
    private final Map<Obstacle, Lane> lanesByObstacle = new LinkedHashMap<>();
    private final SequencedSet<Lane> dueLanes = new LinkedHashSet<>();
    private final SequencedSet<Reversal> finalityChecks = new LinkedHashSet<>();

    private static final class Lane {
        final ArrayDeque<Reversal> due = new ArrayDeque<>();
        final ArrayDeque<Reversal> blocked = new ArrayDeque<>();
        long nextProbeMillis = Long.MIN_VALUE;
    }

    boolean isEmpty() {
        return dueLanes.isEmpty() && lanesByObstacle.isEmpty() && finalityChecks.isEmpty();
    }

    /** Returns the number of stored reversals, without the contested ones. */
    int getBacklogCount() {
        int count = newLane.due.size() + inheritedLane.due.size();
        for (Map.Entry<Obstacle, Lane> entry : lanesByObstacle.entrySet()) {
            count += isContested(entry.getKey())
                    ? 0
                    : entry.getValue().due.size() + entry.getValue().blocked.size();
        }
        return count;
    }

    /** Queues a reversal for its first round. */
    void addReversal(Reversal reversal) {
        if (reversal.getStoredBatch() == null) {
            finalityChecks.add(reversal);
        } else {
            Lane lane = reversal.isInherited() ? inheritedLane : newLane;
            lane.due.addLast(reversal);
            dueLanes.add(lane);
        }
    }

    boolean removeFinalityCheck(Reversal reversal) {
        return finalityChecks.remove(reversal);
    }

    /** Notes the end of a round for {@code reversal}, and queues it again if there is an {@code obstacle}. */
    void recordResult(Reversal reversal, @Nullable Obstacle obstacle, long nowMillis) {
        Obstacle previous = reversal.obstacle;
        Lane previousLane = previous == null ? null : lanesByObstacle.get(previous);
        if (previous != null && previousLane != null && (obstacle == null || previous.isPassedBy(obstacle))) {
            unblockReversals(previousLane, previousLane.blocked.size());
        }
        reversal.obstacle = obstacle;
        if (obstacle == null) {
            return;
        }
        // The newest arrival is the next probe, because its obstacle is the likeliest to be brief.
        Lane lane = lanesByObstacle.computeIfAbsent(obstacle, _ -> new Lane());
        if (obstacle.equals(previous)) {
            lane.blocked.addLast(reversal);
        } else {
            lane.blocked.addFirst(reversal);
        }
    }

    /** Makes one reversal due in each lane whose probe interval has passed. */
    void releaseProbes(long nowMillis) {
        lanesByObstacle
                .values()
                .removeIf(lane -> lane.due.isEmpty() && lane.blocked.isEmpty() && nowMillis >= lane.nextProbeMillis);
        lanesByObstacle.forEach((obstacle, lane) -> {
            if (lane.due.isEmpty() && nowMillis >= lane.nextProbeMillis) {
                lane.nextProbeMillis =
                        nowMillis + (isContested(obstacle) ? CONTESTED_PROBE_INTERVAL_MILLIS : PROBE_INTERVAL_MILLIS);
                unblockReversals(lane, 1);
            }
        });
    }

    /** Removes and returns up to {@code maxCount} reversals that are due. */
    List<Reversal> pollDue(int maxCount) {
        List<Reversal> polled = new ArrayList<>();
        while (polled.size() < maxCount && !dueLanes.isEmpty()) {
            Lane lane = dueLanes.removeFirst();
            polled.add(lane.due.removeFirst());
            if (!lane.due.isEmpty()) {
                dueLanes.add(lane);
            }
        }
        while (polled.size() < maxCount && !finalityChecks.isEmpty()) {
            polled.add(finalityChecks.removeFirst());
        }
        return polled;
    }

    /** Removes and returns up to {@code maxCount} contested reversals beyond the limits. */
    List<Reversal> pollExcess(int maxCount) {
        List<ArrayDeque<Reversal>> queues = lanesByObstacle.entrySet().stream()
                .filter(entry -> isContested(entry.getKey()))
                .map(entry -> entry.getValue().blocked)
                .toList();
        Map<Long, Integer> countsByOwner = new HashMap<>();
        SequencedSet<Reversal> excess = new LinkedHashSet<>();
        int keptCount = 0;
        for (ArrayDeque<Reversal> queue : queues) {
            for (var reversals = queue.iterator(); excess.size() < maxCount && reversals.hasNext(); ) {
                Reversal reversal = reversals.next();
                if (countsByOwner.merge(reversal.partitionKey, 1, Integer::sum) > MAX_CONTESTED_PER_OWNER
                        || ++keptCount > MAX_CONTESTED) {
                    excess.add(reversal);
                }
            }
            queue.removeAll(excess);
        }
        return List.copyOf(excess);
    }

    /** Removes and returns the blocked reversals whose entries are abandoned. */
    List<Reversal> pollAbandoned() {
        List<Reversal> abandoned = new ArrayList<>();
        for (Lane lane : lanesByObstacle.values()) {
            lane.blocked.stream().filter(Reversal::isAbandoned).forEach(abandoned::add);
            lane.blocked.removeIf(Reversal::isAbandoned);
        }
        return abandoned;
    }

    private void unblockReversals(Lane lane, int count) {
        for (int index = 0; index < count; index++) {
            lane.due.addLast(lane.blocked.removeFirst());
            dueLanes.add(lane);
        }
    }

    private static boolean isContested(Obstacle obstacle) {
        return obstacle.kind() == Obstacle.Kind.CONTESTED;
    }
}
