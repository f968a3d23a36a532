package org.signonce.gateway.store;

import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.Disk;

/** Decides whether an outbox has space for another record. A full disk would halt the gateway, which then could not drain. */
final class OutboxCapacity {
    /** A backlog leaves this much of the disk free, or as much as it occupies if that is less. */
    private static final long MIN_FREE_BYTES = 256 << 20;

    private final Environment environment;
    private final OutboxStore store;
    private final long maxBytes;
    private long freeBytes = Long.MAX_VALUE;
    private boolean isRefreshing;

    OutboxCapacity(Environment environment, OutboxStore store, long maxBytes) {
        this.environment = environment;
        this.store = store;
        this.maxBytes = maxBytes;
    }

    void refreshFreeBytes() {
        if (!isRefreshing && store.getRecordCount() > 0) {
            isRefreshing = true;
            Disk disk = environment.getStorage().getDisk();
            environment.offload(disk::getFreeBytes, byteCount -> {
                isRefreshing = false;
                freeBytes = byteCount;
            });
        }
    }

    boolean hasCapacity() {
        long retainedBytes = store.getRetainedBytes();
        return (retainedBytes < maxBytes || store.getRecordCount() == 0)
                && freeBytes >= Math.min(MIN_FREE_BYTES, retainedBytes)
                && !store.isWriteQueueFull();
    }
}
