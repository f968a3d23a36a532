package org.signonce.ledger.service;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.signonce.protocol.crypto.Hash;

/** Decides which recalled locks the gateways of one acquirer release next. The highest priority goes first. It is only in the primary's memory. */
final class RecallSchedule {
    /** A gateway that dies delays a recall by this long. */
    static final long LEASE_MILLIS = 2_000;

    /** For a lock whose remaining coins a spend holds. The owner cannot pay with those, and the spend may yet be voided. */
    static final long HELD_DELAY_MILLIS = 30_000;

    private record Entry(Hash lockId, long priority, long dueMillis) {}

    private final Predicate<Hash> isRecalled;
    private final Queue<Entry> dueEntries =
            new PriorityQueue<>(Comparator.comparingLong(Entry::priority).reversed());
    private final Queue<Entry> leasedEntries = new ArrayDeque<>();
    private final Queue<Entry> heldEntries = new ArrayDeque<>();
    private final Set<Hash> reportedIds = new HashSet<>();

    RecallSchedule(Predicate<Hash> isRecalled) {
        this.isRecalled = isRecalled;
    }

    void addLock(Hash lockId, long priority) {
        dueEntries.add(new Entry(lockId, priority, 0));
    }

    /** Postpones the next attempt at a lock. */
    void reportHeld(Hash lockId) {
        if (isRecalled.test(lockId)) {
            reportedIds.add(lockId);
        }
    }

    /** Leases up to {@code maxCount} locks, and forgets those that have closed. */
    List<Hash> takeLocks(int maxCount, long nowMillis) {
        for (Queue<Entry> waiting : List.of(leasedEntries, heldEntries)) {
            while (!waiting.isEmpty() && waiting.element().dueMillis <= nowMillis) {
                dueEntries.add(waiting.remove());
            }
        }
        List<Hash> lockIds = new ArrayList<>();
        while (lockIds.size() < maxCount && !dueEntries.isEmpty()) {
            Entry entry = dueEntries.remove();
            boolean isHeld = reportedIds.remove(entry.lockId);
            if (!isRecalled.test(entry.lockId)) {
                continue;
            }
            if (isHeld) {
                heldEntries.add(new Entry(entry.lockId, entry.priority, nowMillis + HELD_DELAY_MILLIS));
            } else {
                leasedEntries.add(new Entry(entry.lockId, entry.priority, nowMillis + LEASE_MILLIS));
                lockIds.add(entry.lockId);
            }
        }
        return lockIds;
    }
}
