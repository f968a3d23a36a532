package org.signonce.checker;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The closed time intervals of injected faults. Thread-safe. */
final class OutageIntervals {
    private record Outage(long startMs, long endMs) {}

    private final Queue<Outage> outages = new ConcurrentLinkedQueue<>();

    void addOutage(long startMs, long endMs) {
        outages.add(new Outage(startMs, endMs));
    }

    boolean overlaps(long startMs, long endMs) {
        return outages.stream().anyMatch(outage -> outage.startMs <= endMs && startMs <= outage.endMs);
    }
}
