package org.signonce.ledger.service;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.Hash;

/**
 * Decides which recalled locks the gateways of one acquirer release next. Committees take turns. Within one, the highest priority goes
 * first, and each attempt lowers it, so locks that fail cannot keep others waiting. It is only in the primary's memory.
 */
final class RecallSchedule {
    /** A gateway that dies delays a recall by this long. A lock's further leases double, up to four times this. */
    static final long LEASE_MILLIS = 2_000;

    /**
     * For a lock whose remaining coins a spend holds. The owner cannot pay with those, and the spend may yet be voided. It doubles with
     * each report, up to 32 times this.
     */
    static final long HELD_DELAY_MILLIS = 30_000;

    private static final int MAX_LEASE_DOUBLINGS = 2;
    private static final int MAX_HELD_DOUBLINGS = 5;
    private static final int PRIORITY_BITS_PER_ATTEMPT = 4;

    /** {@code sequence} is unique. */
    record Entry(Hash lockId, int committeeId, long priority, long sequence, int attemptCount, int heldCount) {
        static final Comparator<Entry> ORDER = Comparator.comparingLong((Entry entry) -> -entry.priority)
                .thenComparingInt(Entry::attemptCount)
                .thenComparingLong(Entry::sequence);
    }

    private record Wait(Entry entry, long dueMillis) {}

    /** The due locks of one committee: the shared ones after {@code cursor}, and {@code ownEntries}. */
    private static final class CommitteeQueue {
        final Queue<Entry> ownEntries = new PriorityQueue<>(Entry.ORDER);

        @Nullable
        Entry cursor;
    }

    private final Predicate<Hash> isRecalled;
    private final NavigableMap<Integer, NavigableSet<Entry>> sharedEntries;
    private final Map<Integer, CommitteeQueue> queuesByCommitteeId = new HashMap<>();
    private final Queue<Wait> waits = new PriorityQueue<>(Comparator.comparingLong(Wait::dueMillis));
    private final Map<Hash, Long> reportTimesByLockId = new HashMap<>();
    private int lastCommitteeId = -1;

    /** @param sharedEntries the recalled locks by committee ID, in {@link Entry#ORDER}. All schedules read them, so none needs a copy */
    RecallSchedule(Predicate<Hash> isRecalled, NavigableMap<Integer, NavigableSet<Entry>> sharedEntries) {
        this.isRecalled = isRecalled;
        this.sharedEntries = sharedEntries;
    }

    /** Call this for each entry that is added to the shared ones. */
    void addEntry(Entry entry) {
        CommitteeQueue queue = getQueue(entry.committeeId);
        if (queue.cursor != null && Entry.ORDER.compare(entry, queue.cursor) < 0) {
            queue.ownEntries.add(entry);
        }
    }

    /** Postpones the next attempt at a lock. */
    void reportHeld(Hash lockId, long nowMillis) {
        if (isRecalled.test(lockId)) {
            reportTimesByLockId.put(lockId, nowMillis);
        }
    }

    /** Leases up to {@code maxCount} locks, and forgets those that have closed. */
    List<Hash> takeLocks(int maxCount, long nowMillis) {
        endWaits(nowMillis);
        List<Hash> lockIds = new ArrayList<>();
        Deque<Integer> committeeIds =
                new ArrayDeque<>(sharedEntries.tailMap(lastCommitteeId, false).keySet());
        committeeIds.addAll(sharedEntries.headMap(lastCommitteeId, true).keySet());
        while (lockIds.size() < maxCount && !committeeIds.isEmpty()) {
            int committeeId = committeeIds.remove();
            Entry entry = pollEntry(committeeId);
            if (entry != null) {
                lastCommitteeId = committeeId;
                committeeIds.add(committeeId);
                lockIds.add(entry.lockId);
                waits.add(new Wait(
                        new Entry(
                                entry.lockId,
                                committeeId,
                                entry.priority >> PRIORITY_BITS_PER_ATTEMPT,
                                entry.sequence,
                                entry.attemptCount + 1,
                                entry.heldCount),
                        nowMillis + (LEASE_MILLIS << Math.min(entry.attemptCount, MAX_LEASE_DOUBLINGS))));
            }
        }
        return lockIds;
    }

    private void endWaits(long nowMillis) {
        while (!waits.isEmpty() && waits.element().dueMillis <= nowMillis) {
            Entry entry = waits.remove().entry;
            Long reportMillis = reportTimesByLockId.remove(entry.lockId);
            if (reportMillis == null) {
                getQueue(entry.committeeId).ownEntries.add(entry);
            } else {
                waits.add(new Wait(
                        new Entry(
                                entry.lockId,
                                entry.committeeId,
                                entry.priority,
                                entry.sequence,
                                entry.attemptCount,
                                entry.heldCount + 1),
                        reportMillis + (HELD_DELAY_MILLIS << Math.min(entry.heldCount, MAX_HELD_DOUBLINGS))));
            }
        }
    }

    /** Removes and returns the first due lock of a committee that is still recalled. */
    private @Nullable Entry pollEntry(int committeeId) {
        CommitteeQueue queue = getQueue(committeeId);
        NavigableSet<Entry> shared = Objects.requireNonNull(sharedEntries.get(committeeId));
        while (true) {
            Entry entry = queue.cursor != null ? shared.higher(queue.cursor) : shared.isEmpty() ? null : shared.first();
            Entry ownEntry = queue.ownEntries.peek();
            if (entry == null || (ownEntry != null && Entry.ORDER.compare(ownEntry, entry) < 0)) {
                entry = queue.ownEntries.poll();
            } else {
                queue.cursor = entry;
            }
            if (entry == null || isRecalled.test(entry.lockId)) {
                return entry;
            }
            reportTimesByLockId.remove(entry.lockId);
        }
    }

    private CommitteeQueue getQueue(int committeeId) {
        return queuesByCommitteeId.computeIfAbsent(committeeId, _ -> new CommitteeQueue());
    }
}
