package org.signonce.ledger.state.lock;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.signonce.ledger.state.account.Restrictions;
import org.signonce.ledger.store.RowIndex;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The locks whose coins the ledger takes back from a frozen or recovered owner, by releases or else at the fallback time. A lock stays
 * recalled after an unfreeze, because guarantors may already have denied its coins.
 */
public final class RecalledLocks {
    private final LockTable locks;
    private final ReclaimQueue reclaims;
    private final Restrictions restrictions;

    /** It may also hold locks that have closed in the open batch. */
    private final Map<Hash, Long> prioritiesByLockId = new LinkedHashMap<>();

    private BiConsumer<Hash, Long> listener = (_, _) -> {};

    public RecalledLocks(LockTable locks, ReclaimQueue reclaims, Restrictions restrictions) {
        this.locks = locks;
        this.reclaims = reclaims;
        this.restrictions = restrictions;
        // A lock can arrive from a partition that funded it before the order reached it.
        locks.setAddListener(row -> {
            if (restrictions.isRestricted(locks.getOwner(row))) {
                recallIfCovered(locks.getEntry(row), 1);
            }
        });
    }

    /** {@code onRecalled} receives the ID and the priority of each lock that is recalled from now on. */
    public void setListener(BiConsumer<Hash, Long> onRecalled) {
        listener = onRecalled;
    }

    /**
     * Recalls the live locks that the restriction of {@code owner} covers. The priority of its i-th largest lock is the unspent amount
     * divided by i, so neither small locks nor one owner's many large ones delay the recall of other money.
     */
    public void recallLocks(PublicKey owner) {
        List<LockEntry> entries = locks.streamRows(owner)
                .mapToObj(locks::getEntry)
                .sorted(Comparator.comparingLong(LockEntry::getUnspentAmount).reversed())
                .toList();
        for (int index = 0; index < entries.size(); index++) {
            recallIfCovered(entries.get(index), index + 1);
        }
    }

    /** Returns whether the lock is live and recalled. */
    public boolean isRecalled(Hash lockId) {
        return prioritiesByLockId.containsKey(lockId) && locks.findRow(lockId) != RowIndex.NO_ROW;
    }

    public int getCount() {
        return prioritiesByLockId.size();
    }

    public void forEachLock(BiConsumer<Hash, Long> consumer) {
        prioritiesByLockId.forEach(consumer);
    }

    public void removeClosedLocks() {
        prioritiesByLockId.keySet().removeIf(lockId -> locks.findRow(lockId) == RowIndex.NO_ROW);
    }

    public void save(ByteWriter writer) {
        writer.writeVarint(prioritiesByLockId.size());
        prioritiesByLockId.forEach((lockId, priority) -> writer.write(lockId).writeVarint(priority));
    }

    public void restore(ByteReader reader) {
        SnapshotParts.readEach(reader, () -> prioritiesByLockId.put(Hash.readFrom(reader), reader.readVarint()));
    }

    private void recallIfCovered(LockEntry lock, int rank) {
        Hash lockId = locks.getId(lock.row());
        long priority = lock.getUnspentAmount() / rank;
        if (restrictions.getRestriction(lock.terms().owner()).coversLock(lock.createdHeight())
                && prioritiesByLockId.putIfAbsent(lockId, priority) == null) {
            if (lock.state() == LockStatus.State.OPEN) {
                reclaims.add(lock);
            }
            listener.accept(lockId, priority);
        }
    }
}
