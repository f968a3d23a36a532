package org.signonce.gateway.outbox;

import org.jspecify.annotations.Nullable;

/** The in-memory index of one unfinished record. Its payload is on disk, and in memory while the cache has capacity. */
public final class OutboxEntry {
    final long position;
    final long incarnation;
    final long sequence;
    final long timeBoundMillis;
    final boolean isRecovered;
    byte @Nullable [] cachedPayload;
    boolean isReleased;

    private final int route;
    private final int payloadBytes;
    private final long storedAtMillis;

    OutboxEntry(long position, OutboxRecord record, long storedAtMillis, boolean isRecovered) {
        this.position = position;
        this.incarnation = record.incarnation();
        this.sequence = record.sequence();
        this.route = record.route();
        this.payloadBytes = record.payload().length;
        this.timeBoundMillis = record.timeBoundMillis();
        this.storedAtMillis = storedAtMillis;
        this.isRecovered = isRecovered;
    }

    public int getRoute() {
        return route;
    }

    public int getPayloadBytes() {
        return payloadBytes;
    }

    /** Returns the monotonic time at which this process stored or recovered the entry. */
    long getStoredAtMillis() {
        return storedAtMillis;
    }
}
