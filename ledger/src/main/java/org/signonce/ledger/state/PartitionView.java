package org.signonce.ledger.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.RowIndex;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.BondStatus;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.api.ledger.OwnerLocksPage;
import org.signonce.protocol.api.ledger.OwnerLocksRequest;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** Read access to a partition's state. It includes commands that are not yet committed, so answers must wait for them. */
public final class PartitionView {
    /** Bounds the locks of other committees that one page of an owner's locks skips. */
    private static final int MAX_VISITED_LOCKS = 1024;

    /** Where the log holds a settled certificate. */
    public record CertificateLocation(long logPosition, int bundleIndex) {}

    private final PartitionData data;
    private final Settlement settlement;

    PartitionView(PartitionData data, Settlement settlement) {
        this.data = data;
        this.settlement = settlement;
    }

    public BatchArchive getArchive() {
        return data.archive();
    }

    public RegistryReplica getRegistry() {
        return data.registry();
    }

    public SpendFeed getSpendFeed() {
        return data.spendFeed();
    }

    public EvidenceFeed getEvidenceFeed() {
        return data.evidenceFeed();
    }

    public PartitionStatus getStatus(long backlogBytes) {
        return new PartitionStatus(
                data.archive().getSealedHeader(),
                data.archive().getConfirmedHeight(),
                backlogBytes,
                settlement.getCertificateCount(),
                data.locks().getLiveCount(),
                data.locks().getQueuedReclaimCount());
    }

    public AccountStatus getAccount(PublicKey account) {
        return new AccountStatus(
                data.accounts().getBalance(account),
                data.accounts().getDebt(account),
                data.registry().findReversalKey(account));
    }

    public StoredMovementPage getMovements(MovementQuery query) {
        return data.accountHistory().getMovements(query);
    }

    public BondStatus getBond(PublicKey operator) {
        return data.bonds().getStatus(operator, data.registry().isConvicted(operator));
    }

    /** Returns null unless a sealed batch has created the lock. */
    public @Nullable LockStatus findLock(Hash lockId) {
        LockEntry lock = data.locks().find(lockId);
        return lock != null && isSealed(lock) ? data.archive().describeLock(lock) : null;
    }

    public IntervalSet getSpentRanges(LockReference lock) {
        SpentCoins coins = data.locks().findSpentCoins(lock);
        if (coins == null) {
            return IntervalSet.ofBounds(0, Long.MAX_VALUE);
        }
        return coins.ranges().getTotalLength() == coins.amount() ? coins.ranges() : IntervalSet.EMPTY;
    }

    public OwnerLocksPage getOwnerLocks(OwnerLocksRequest request) {
        LockTable locks = data.locks();
        int row = request.firstLockId() == null ? RowIndex.NO_ROW : locks.findRow(request.firstLockId());
        if (row == RowIndex.NO_ROW || !locks.getEntry(row).terms().owner().equals(request.owner())) {
            row = locks.findFirstRow(request.owner());
        }
        List<LockStatus> statuses = new ArrayList<>();
        int visitedCount = 0;
        while (row != RowIndex.NO_ROW
                && statuses.size() < OwnerLocksPage.MAX_LOCKS
                && visitedCount++ < MAX_VISITED_LOCKS) {
            LockEntry lock = locks.getEntry(row);
            if (lock.terms().committeeId() == request.committeeId() && isSealed(lock)) {
                statuses.add(data.archive().describeLock(lock));
            }
            row = locks.getNextRow(row);
        }
        return new OwnerLocksPage(statuses, row == RowIndex.NO_ROW ? null : locks.getId(row));
    }

    public SpendStatus getSpendStatus(Spend spend) {
        long confirmedHeight = data.archive().getConfirmedHeight();
        LockEntry firstLock = data.locks().find(spend.inputs().getFirst().lockId());
        if (firstLock == null) {
            return new SpendStatus(null, null, 0, confirmedHeight);
        }
        SpendNote note = data.spends().getNote(spend, firstLock);
        return new SpendStatus(
                data.spends().findCertificateDecision(spend, firstLock, note),
                note.reversal(),
                note.refundedAmount(),
                confirmedHeight);
    }

    /** Returns the settled certificates that conflict with {@code spend}, up to a small limit. */
    public List<CertificateLocation> findConflicts(Spend spend) {
        List<LockEntry> inputLocks = new ArrayList<>();
        if (data.spends().resolveInputs(spend, inputLocks) != null) {
            return List.of();
        }
        return data.spends().findConflicts(spend, inputLocks).stream()
                .map(record -> new CertificateLocation(record.logPosition(), record.bundleIndex()))
                .toList();
    }

    private boolean isSealed(LockEntry lock) {
        return lock.createdHeight() <= data.archive().getSealedHeight();
    }
}
