package org.signonce.guarantor.store;

import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;

/**
 * Migrates a page of a release before 0.4.0. Release 0.3.0 could replace a lock's records by one interval that omits the
 * lowest signed coins, and then record other spends of them. Such a lock looks like an intact one, and a node of 0.2.0 may
 * have copied it. Intervals never shrink, so every omitted coin lies below the lock's highest interval.
 */
final class PageRepair {
    private PageRepair() {}

    /** Returns {@code page} with the highest interval of each lock extended down to coin 0. */
    static LogEntry.Page repairPage(NetworkId networkId, LogEntry.Page page) {

        if (!(page instanceof LogEntry.Locks locks)) {
            return page;
        }
        ByteWriter content = new ByteWriter();
        ByteWriter value = new ByteWriter();
        LockState state = new LockState();
        for (PageLock lock : PageLock.listLocks(networkId, locks)) {
            if (lock.readState(networkId, state).extendHighestIntervalToZero()) {
                state.write(value.reset());
                content.write(new PageLock(
                        lock.key(),
                        lock.fallbackTimeMillis(),
                        state.getNextOffset(),
                        state.getCoveredAmount(),
                        value.getBuffer(),
                        0,
                        value.size()));
            } else {
                content.write(lock);
            }
        }
        return new LogEntry.Locks(locks.floorMillis(), locks.lockCount(), content.toByteArray());
    }
}
