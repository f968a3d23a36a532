package org.signonce.ledger.service;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.state.spend.VoidedSpends;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.ledger.ReturnObstacle;
import org.signonce.protocol.api.ledger.ReturnTiming;
import org.signonce.protocol.crypto.Hash;

/**
 * Decides which of one acquirer's voided spends a gateway gets next. It is only in memory: after a restart, every spend is due.
 *
 * <p>A spend is <em>leased</em> to one gateway, <em>due</em>, or waits in the <em>lane</em> of its committee and last obstacle. A lane
 * hands out single spends as probes, and opens when one passes the obstacle. So the time to recover depends neither on the length of
 * an outage nor on spends that wait for something else.
 */
final class ReturnSchedule {
    /** A lane has a probe in each poll interval, or in this many if an operator has refused its spends. */
    static final int POLLS_PER_REFUSED_PROBE = 5;

    /** An obstacle may exist for some gateways only, so each may probe a lane at least once in this many intervals. */
    static final int INTERVALS_PER_GATEWAY_PROBE = 8;

    /** While a spend has been due for this long, only one in {@link #PICKS_PER_TURN} goes by turns, and the others by age. */
    static final long OVERDUE_MILLIS = 2_000;

    static final int PICKS_PER_TURN = 4;

    /** Bounds the work of one query. The lanes take turns. */
    private static final int MAX_VISITED_LANES = 256;

    private record LaneKey(int committeeId, ReturnObstacle obstacle) {}

    private final class Lane {
        final LaneKey key;
        final long firstProbeMillis;
        final TurnQueue queue = new TurnQueue();

        /** By connection, oldest first. */
        final SequencedMap<Long, Long> attemptMillisByGateway = new LinkedHashMap<>();

        /** The spends whose last obstacle this is, leased ones included. */
        int memberCount;

        /** How many spends it hands out without probing. */
        int openCount;

        /** When a query first found it open. */
        long openedMillis;

        boolean wasOpen;

        Lane(LaneKey key, long firstProbeMillis) {
            this.key = key;
            this.firstProbeMillis = firstProbeMillis;
        }

        boolean isOpen() {
            return openCount > 0 && queue.getSize() > 0;
        }

        boolean isProbeDue(long connectionId, long nowMillis) {
            long intervalMillis = pollIntervalMillis * (key.obstacle.isRefusal() ? POLLS_PER_REFUSED_PROBE : 1);
            while (!attemptMillisByGateway.isEmpty()
                    && nowMillis - attemptMillisByGateway.firstEntry().getValue()
                            >= INTERVALS_PER_GATEWAY_PROBE * intervalMillis) {
                attemptMillisByGateway.pollFirstEntry();
            }
            if (!attemptMillisByGateway.containsKey(connectionId)) {
                return nowMillis >= firstProbeMillis;
            }
            // The gateway whose last probe is oldest gets more than the time between two of its queries to take this
            // one.
            boolean isOwnTurn = attemptMillisByGateway.firstEntry().getKey() == connectionId;
            return nowMillis - attemptMillisByGateway.lastEntry().getValue()
                    >= intervalMillis + (isOwnTurn ? 0 : pollIntervalMillis * 5 / 4);
        }
    }

    private static final class Item {
        final VoidedSpends.Entry entry;

        @Nullable
        Lane lane;

        /** Also the time since which a due spend has been due. */
        long leaseEndMillis;

        Item(VoidedSpends.Entry entry) {
            this.entry = entry;
        }

        int getCommitteeId() {
            return PartitionKey.getCommitteeId(entry.partitionKey());
        }
    }

    private final Map<Hash, Item> itemsBySpendId = new HashMap<>();

    /** Each in the order of expiry. */
    private final SequencedSet<Item> firstLeases = new LinkedHashSet<>();

    private final SequencedSet<Item> leases = new LinkedHashSet<>();
    /** The committees that have due spends, in the order of their turns. */
    private final SequencedMap<Integer, TurnQueue> dueByCommittee = new LinkedHashMap<>();

    private final SequencedSet<Item> dueByAge = new LinkedHashSet<>();

    /** In the order of their turns. */
    private final SequencedMap<LaneKey, Lane> lanesByKey = new LinkedHashMap<>();

    private final ReturnTiming timing;
    private final long pollIntervalMillis;
    private final RetryBudget retries;

    private int heldCount;
    private long overduePickCount;
    private long backlogMillis;

    ReturnSchedule(ReturnTiming timing) {
        this.timing = timing;
        this.pollIntervalMillis = timing.getPollInterval().toMillis();
        this.retries = new RetryBudget(POLLS_PER_REFUSED_PROBE * pollIntervalMillis);
    }

    int getSize() {
        return itemsBySpendId.size();
    }

    /** Returns the number of spends that no other spend holds. */
    int countUnheldSpends() {
        return itemsBySpendId.size() - heldCount;
    }

    /** Returns {@link VoidedSpendPage#backlogMillis} as of the last query. */
    long getBacklogMillis() {
        return backlogMillis;
    }

    /** Adds a spend that a gateway has just voided. */
    void addLeased(VoidedSpends.Entry entry, long nowMillis) {
        Item item = new Item(entry);
        item.leaseEndMillis = nowMillis + timing.getFirstLeaseMillis();
        itemsBySpendId.put(entry.spendId(), item);
        firstLeases.add(item);
    }

    void addDue(VoidedSpends.Entry entry, long nowMillis) {
        Item item = new Item(entry);
        item.leaseEndMillis = nowMillis;
        itemsBySpendId.put(entry.spendId(), item);
        makeDue(item);
    }

    /** Removes a spend whose coins are consumed, which shows that its obstacle may be gone. */
    void removeSpend(Hash spendId) {
        Item item = Objects.requireNonNull(itemsBySpendId.remove(spendId));
        heldCount -= isHeld(item) ? 1 : 0;
        if (item.lane != null && item.lane.key.obstacle.isRefusal()) {
            retries.recordReturn();
        }
        // Each held spend waits for an event of its own.
        detachItem(item, !isHeld(item));
    }

    /** Moves a spend to the lane of {@code obstacle}. It ignores a spend that is held, or not listed for this acquirer. */
    void recordFailure(Hash spendId, ReturnObstacle obstacle, long connectionId, long nowMillis) {
        Item item = itemsBySpendId.get(spendId);
        if (item == null || isHeld(item)) {
            return;
        }
        if (obstacle.kind() == ReturnObstacle.Kind.RELEASING) {
            renewLease(item, nowMillis);
            return;
        }
        Lane previous = item.lane;
        // A probe may end in a new lane. If every gateway probed that at once, the probes would multiply.
        boolean wasRefused = previous != null && previous.key.obstacle.isRefusal();
        long firstProbeMillis = nowMillis + (wasRefused ? POLLS_PER_REFUSED_PROBE * pollIntervalMillis : 0);
        Lane lane = lanesByKey.computeIfAbsent(
                new LaneKey(item.getCommitteeId(), obstacle), key -> new Lane(key, firstProbeMillis));
        lane.memberCount++;
        detachItem(item, previous != null && previous.key.obstacle.isPassedBy(obstacle));
        item.lane = lane;
        heldCount += isHeld(item) ? 1 : 0;
        // The newest arrival is the next probe, because its obstacle is the likeliest to be brief.
        lane.queue.addEntry(item.entry, /* isNext= */ !lane.equals(previous));
        if (lane.attemptMillisByGateway.isEmpty()) {
            lane.attemptMillisByGateway.put(connectionId, nowMillis);
        }
    }

    /** A spend that has got as far as its release leaves an earlier obstacle. The probe of a contested lane stays there. */
    private void renewLease(Item item, long nowMillis) {
        if (item.lane == null || item.lane.key.obstacle.isPassedBy(ReturnObstacle.RELEASING)) {
            detachItem(item, /* opensLane= */ true);
            item.lane = null;
        } else if (!leases.remove(item)) {
            return;
        }
        leaseSpend(item.entry.spendId(), nowMillis);
    }

    /**
     * Returns up to {@code maxCount} spends for the gateway with {@code connectionId}. At most half are probes. A probe has no lease,
     * because its obstacle may exist for this gateway only.
     */
    List<Hash> takeSpends(long connectionId, int maxCount, boolean takesLease, long nowMillis) {
        expireLeases(firstLeases, nowMillis);
        expireLeases(leases, nowMillis);
        SequencedSet<Hash> spendIds = new LinkedHashSet<>();
        ArrayDeque<Lane> openLanes = new ArrayDeque<>();
        for (Lane lane : lanesByKey.values().stream().limit(MAX_VISITED_LANES).toList()) {
            lane.openedMillis = lane.wasOpen ? lane.openedMillis : nowMillis;
            lane.wasOpen = lane.isOpen();
            if (lane.isOpen() && takesLease) {
                openLanes.add(lane);
            } else if (lane.queue.getSize() == 0 || !lane.isProbeDue(connectionId, nowMillis)) {
                lanesByKey.putLast(lane.key, lane);
            } else if (2 * spendIds.size() < maxCount && mayRetry(lane, nowMillis)) {
                lane.attemptMillisByGateway.putLast(connectionId, nowMillis);
                spendIds.add(rotateQueue(lane.queue));
                lanesByKey.putLast(lane.key, lane);
            }
        }
        // A gateway without a quorum may have one in a committee that it has not tried.
        for (int count = takesLease ? 0 : dueByCommittee.size(); count > 0 && spendIds.size() < maxCount; count--) {
            spendIds.add(rotateQueue(rotateCommittees()));
        }
        while (takesLease && spendIds.size() < maxCount && (!dueByAge.isEmpty() || !openLanes.isEmpty())) {
            if (!dueByAge.isEmpty()) {
                spendIds.add(leaseSpend(removeNextDue(nowMillis), nowMillis));
            }
            if (spendIds.size() < maxCount && !openLanes.isEmpty()) {
                Lane lane = openLanes.removeFirst();
                if (!mayRetry(lane, nowMillis)) {
                    continue;
                }
                lane.openCount--;
                spendIds.add(leaseSpend(lane.queue.removeNext(), nowMillis));
                lanesByKey.putLast(lane.key, lane);
                if (lane.isOpen()) {
                    openLanes.addLast(lane);
                }
            }
        }
        LongStream dueTimes = LongStream.concat(
                dueByAge.stream().limit(1).mapToLong(item -> item.leaseEndMillis),
                openLanes.stream()
                        .filter(lane -> !lane.key.obstacle.isRefusal())
                        .mapToLong(lane -> lane.openedMillis));
        backlogMillis = takesLease
                ? dueTimes.map(dueMillis -> Math.max(1, nowMillis - dueMillis))
                        .max()
                        .orElse(0)
                : 0;
        return List.copyOf(spendIds);
    }

    private boolean mayRetry(Lane lane, long nowMillis) {
        return !lane.key.obstacle.isRefusal() || retries.tryAcquire(nowMillis);
    }

    private static boolean isHeld(Item item) {
        return item.lane != null && item.lane.key.obstacle.equals(ReturnObstacle.HELD);
    }

    /** Turns alone would leave the whole delay of a backlog to the busiest merchants. */
    private Hash removeNextDue(long nowMillis) {
        Item oldest = dueByAge.getFirst();
        if (nowMillis - oldest.leaseEndMillis >= OVERDUE_MILLIS && ++overduePickCount % PICKS_PER_TURN != 0) {
            return oldest.entry.spendId();
        }
        return rotateCommittees().removeNext();
    }

    /** Returns the due spends of the committee whose turn it is. */
    private TurnQueue rotateCommittees() {
        Map.Entry<Integer, TurnQueue> turn = dueByCommittee.pollFirstEntry();
        dueByCommittee.put(turn.getKey(), turn.getValue());
        return turn.getValue();
    }

    private void removeIfDue(Item item) {
        if (dueByAge.remove(item)) {
            TurnQueue queue = Objects.requireNonNull(dueByCommittee.get(item.getCommitteeId()));
            queue.removeEntry(item.entry);
            if (queue.getSize() == 0) {
                dueByCommittee.remove(item.getCommitteeId());
            }
        }
    }

    private Hash leaseSpend(Hash spendId, long nowMillis) {
        Item item = Objects.requireNonNull(itemsBySpendId.get(spendId));
        removeIfDue(item);
        item.leaseEndMillis = nowMillis + timing.getLeaseMillis();
        leases.add(item);
        return spendId;
    }

    private void makeDue(Item item) {
        dueByCommittee
                .computeIfAbsent(item.getCommitteeId(), _ -> new TurnQueue())
                .addEntry(item.entry, /* isNext= */ false);
        dueByAge.add(item);
    }

    /** Returns the next spend of {@code queue}, which keeps it for a later turn. */
    private Hash rotateQueue(TurnQueue queue) {
        Item item = Objects.requireNonNull(itemsBySpendId.get(queue.removeNext()));
        queue.addEntry(item.entry, /* isNext= */ false);
        return item.entry.spendId();
    }

    private void expireLeases(SequencedSet<Item> leased, long nowMillis) {
        while (!leased.isEmpty() && leased.getFirst().leaseEndMillis <= nowMillis) {
            makeDue(leased.removeFirst());
        }
    }

    private void detachItem(Item item, boolean opensLane) {
        if (!firstLeases.remove(item) && !leases.remove(item)) {
            removeIfDue(item);
        }
        Lane lane = item.lane;
        if (lane != null) {
            lane.queue.removeEntry(item.entry);
            lane.openCount = opensLane ? lane.queue.getSize() : Math.min(lane.openCount, lane.queue.getSize());
            if (--lane.memberCount == 0) {
                lanesByKey.remove(lane.key);
            }
        }
    }
}
