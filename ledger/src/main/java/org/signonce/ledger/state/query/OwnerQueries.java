package org.signonce.ledger.state.query;

import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.state.account.Restrictions;
import org.signonce.ledger.state.command.PartitionSetup;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.lock.LockEntry;
import org.signonce.ledger.state.lock.LockTable;
import org.signonce.ledger.state.operation.OwnerOperations;
import org.signonce.ledger.store.RowIndex;
import org.signonce.protocol.api.ledger.OwnerRestriction;
import org.signonce.protocol.api.ledger.OwnerStatus;
import org.signonce.protocol.crypto.PublicKey;

/** Describes the authority over an owner's money. */
public record OwnerQueries(PartitionSetup setup, PartitionData data) {
    public OwnerStatus getStatus(PublicKey owner) {
        Restrictions restrictions = data.restrictions();
        return createStatus(
                owner, restrictions.getRestriction(owner), findRecoveryKey(owner), restrictions.findComplianceKey());
    }

    /** Counts this partition's locks as it will once it has the orders that partition 0 shows in {@code current}. */
    public OwnerStatus getShare(OwnerStatus current) {
        return createStatus(current.owner(), current.restriction(), current.recoveryKey(), current.complianceKey());
    }

    private OwnerStatus createStatus(
            PublicKey owner,
            OwnerRestriction restriction,
            @Nullable PublicKey recoveryKey,
            @Nullable PublicKey complianceKey) {
        return new OwnerStatus(
                owner,
                restriction,
                restriction.isRestricted() || recoveryKey != null || hasMoneyRecord(owner),
                recoveryKey,
                complianceKey,
                restriction.isRestricted() ? sumUnspentCoins(owner, restriction, /* isRecalled= */ true) : 0,
                restriction.isRestricted() ? sumUnspentCoins(owner, restriction, /* isRecalled= */ false) : 0);
    }

    private @Nullable PublicKey findRecoveryKey(PublicKey owner) {
        return setup.partition() == LedgerRouting.COORDINATOR_PARTITION
                ? new OwnerOperations(data).findRecoveryKey(owner)
                : null;
    }

    private boolean hasMoneyRecord(PublicKey owner) {
        return data.accounts().hasHeldMoney(owner)
                || data.accountHistory().hasMovements(owner)
                || data.acquirers().findKey(owner) != null
                || data.locks().findFirstRow(owner) != RowIndex.NO_ROW
                || data.registry().getCommitteesById().keySet().stream()
                        .anyMatch(committeeId -> data.returns().isCollecting(owner, committeeId));
    }

    private long sumUnspentCoins(PublicKey owner, OwnerRestriction restriction, boolean isRecalled) {
        LockTable locks = data.locks();
        return locks.streamRows(owner)
                .mapToObj(locks::getEntry)
                .filter(lock -> isRecalled
                        == (data.recalledLocks().isRecalled(locks.getId(lock.row()))
                                || restriction.coversLock(lock.createdHeight())))
                .mapToLong(LockEntry::getUnspentAmount)
                .sum();
    }
}
