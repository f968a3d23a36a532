package org.signonce.guarantor.store;

import java.util.function.Predicate;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;

/**
 * Migrates a page of a release before 0.4.0. Release 0.3.0 could replace a lock's records by one interval that omits the
 * lowest signed coins, and then record other spends of them. Such a lock looks like an intact one, and a node of 0.2.0 may
 * have copied it. Intervals never shrink, so every omitted coin lies below the lock's highest interval.
 */
public final class PageRepair {
    private PageRepair() {}

    /** Returns {@code page} with the highest interval of each lock extended down to coin 0. */
    public static LogEntry.Page repairPage(NetworkId networkId, LogEntry.Page page) {
        return rewriteLocks(networkId, page, LockState::extendHighestIntervalToZero);
    }

    /** Returns {@code page} in the format before 0.4.0, which has intervals instead of blocked records. */
    public static LogEntry.Page downgradePage(NetworkId networkId, LogEntry.Page page) {
        return rewriteLocks(networkId, page, LockState::coalesceBlockedRecords);
    }

    /** Applies {@code change}, which returns whether it changed its argument, to each lock of {@code page}. */
    private static LogEntry.Page rewriteLocks(NetworkId networkId, LogEntry.Page page, Predicate<LockState> change) {
        if (!(page instanceof LogEntry.Locks locks)) {
            return page;
        }
        ByteWriter content = new ByteWriter();
        ByteWriter value = new ByteWriter();
        LockState state = new LockState();
        for (PageLock lock : PageLock.listLocks(networkId, locks)) {
            if (change.test(lock.readState(networkId, state))) {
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
