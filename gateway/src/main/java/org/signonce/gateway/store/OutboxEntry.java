package org.signonce.gateway.store;

import org.jspecify.annotations.Nullable;

/** The in-memory index of one unfinished record. Its payload is on disk, and in memory while the cache has capacity. */
public final class OutboxEntry {
    final long position;
    final RecordId id;
    final long timeBoundMillis;
    final Origin origin;
    byte @Nullable [] cachedPayload;
    boolean isAcknowledged;
    boolean isDamaged;

    private final int route;
    private final int payloadBytes;
    private final long storedAtMillis;

    /** How an entry came into this process. */
    enum Origin {
        CREATED,
        /** A peer sent it at its creation. */
        REPLICATED,
        /** It was read from the log or copied from a peer, so this process does not know its monotonic age. */
        RECOVERED
    }

    OutboxEntry(long position, OutboxRecord record, long storedAtMillis, Origin origin) {
        this.position = position;
        this.id = record.getId();
        this.route = record.route();
        this.payloadBytes = record.payload().length;
        this.timeBoundMillis = record.timeBoundMillis();
        this.storedAtMillis = storedAtMillis;
        this.origin = origin;
    }

    OutboxRecord toRecord(byte[] payload) {
        return new OutboxRecord(id.incarnation(), id.sequence(), route, timeBoundMillis, payload);
    }

    public int getRoute() {
        return route;
    }

    public int getPayloadBytes() {
        return payloadBytes;
    }

    /** Returns the monotonic time at which this process stored or recovered the entry. */
    public long getStoredAtMillis() {
        return storedAtMillis;
    }
}
