package org.signonce.checker;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The closed time intervals of injected faults. Thread-safe. */
final class OutageIntervals {
    private record Outage(long startMillis, long endMillis) {}

    private final Queue<Outage> outages = new ConcurrentLinkedQueue<>();

    void addOutage(long startMillis, long endMillis) {
        outages.add(new Outage(startMillis, endMillis));
    }

    boolean overlaps(long startMillis, long endMillis) {
        return outages.stream().anyMatch(outage -> outage.startMillis <= endMillis && startMillis <= outage.endMillis);
    }
}
