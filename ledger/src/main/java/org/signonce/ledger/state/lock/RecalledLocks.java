package org.signonce.ledger.state.lock;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.state.account.Restrictions;
import org.signonce.ledger.state.command.Rules;
import org.signonce.ledger.store.RowIndex;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.guarantor.LockRestriction;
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
    /** Receives a recalled lock. */
    public interface Visitor {
        void visitLock(Hash lockId, int committeeId, long priority);
    }

    private final LockTable locks;
    private final ReclaimQueue reclaims;
    private final Restrictions restrictions;
    private final Rules rules;
    private final LockRestrictions lockRestrictions;

    /** It may also hold locks that have closed in the open batch. */
    private final Map<Hash, Long> prioritiesByLockId = new LinkedHashMap<>();

    private Visitor listener = (_, _, _) -> {};

    public RecalledLocks(
            NetworkParameters parameters,
            LockTable locks,
            ReclaimQueue reclaims,
            Restrictions restrictions,
            Rules rules) {
        this.locks = locks;
        this.reclaims = reclaims;
        this.restrictions = restrictions;
        this.rules = rules;
        lockRestrictions = new LockRestrictions(parameters);
        // A lock can arrive from a partition that funded it before the order reached it.
        locks.setAddListener(row -> {
            PublicKey owner = locks.getOwner(row);
            if (restrictions.isRestricted(owner) || lockRestrictions.findRestriction(owner) != null) {
                recallIfCovered(locks.getEntry(row), 1);
            }
        });
    }

    /** {@code onRecalled} receives each lock that is recalled from now on. */
    public void setListener(Visitor onRecalled) {
        listener = onRecalled;
    }

    public LockRestrictions getLockRestrictions() {
        return lockRestrictions;
    }

    /** Applies a freeze or a recovery of batch {@code orderHeight}, which the owner's state already reflects. */
    public void applyOrder(PublicKey owner, long orderHeight) {
        if (rules.isVersion6(orderHeight)) {
            lockRestrictions.addRestriction(owner, restrictions.getRestriction(owner), orderHeight);
        }
        recallLocks(owner);
    }

    /** Call this between the orders of batch {@code height} and those of the next. If that starts version 6, it covers the earlier orders. */
    public void maybeRestrictEarlierOwners(long height) {
        if (height + 1 == rules.getFirstHeight(6)) {
            restrictions
                    .streamRestrictedOwners()
                    .forEach(owner ->
                            lockRestrictions.addRestriction(owner, restrictions.getRestriction(owner), height));
        }
    }

    /**
     * Recalls the live locks that the restriction of {@code owner} covers. The priority of its i-th largest lock is the unspent amount
     * divided by i, so neither small locks nor one owner's many large ones delay the recall of other money.
     */
    private void recallLocks(PublicKey owner) {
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

    /** Returns the ID of any live recalled lock of {@code owner}, or null. */
    public @Nullable Hash findRecalledLock(PublicKey owner) {
        return locks.streamRows(owner)
                .mapToObj(locks::getId)
                .filter(prioritiesByLockId::containsKey)
                .findFirst()
                .orElse(null);
    }

    /** Visits the live ones. */
    public void forEachLock(Visitor visitor) {
        prioritiesByLockId.forEach((lockId, priority) -> {
            int row = locks.findRow(lockId);
            if (row != RowIndex.NO_ROW) {
                visitor.visitLock(lockId, locks.getEntry(row).terms().committeeId(), priority);
            }
        });
    }

    public void removeEndedEntries(long timeMillis) {
        lockRestrictions.removeExpired(timeMillis);
        prioritiesByLockId.keySet().removeIf(lockId -> locks.findRow(lockId) == RowIndex.NO_ROW);
    }

    public void save(ByteWriter writer) {
        writer.writeVarint(prioritiesByLockId.size());
        prioritiesByLockId.forEach((lockId, priority) -> writer.write(lockId).writeVarint(priority));
    }

    public void restore(ByteReader reader) {
        SnapshotParts.readEach(reader, () -> prioritiesByLockId.put(Hash.readFrom(reader), reader.readVarint()));
    }

    /** An order from before version 6 has no restriction until that version starts, and its last locks arrive one batch later. */
    private boolean isCovered(PublicKey owner, long creationHeight) {
        LockRestriction restriction = lockRestrictions.findRestriction(owner);
        return restriction != null
                ? restriction.coversLock(creationHeight)
                : !rules.isVersion6(creationHeight - 1)
                        && restrictions.getRestriction(owner).coversLock(creationHeight);
    }

    private void recallIfCovered(LockEntry lock, int rank) {
        Hash lockId = locks.getId(lock.row());
        long priority = lock.getUnspentAmount() / rank;
        if (isCovered(lock.terms().owner(), lock.createdHeight())
                && prioritiesByLockId.putIfAbsent(lockId, priority) == null) {
            if (lock.state() == LockStatus.State.OPEN) {
                reclaims.add(lock);
            }
            listener.visitLock(lockId, lock.terms().committeeId(), priority);
        }
    }
}
