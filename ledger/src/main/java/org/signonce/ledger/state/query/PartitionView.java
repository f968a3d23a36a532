package org.signonce.ledger.state.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.state.acquirer.PendingReversalKey;
import org.signonce.ledger.state.batch.BatchArchive;
import org.signonce.ledger.state.batch.StoredMovementPage;
import org.signonce.ledger.state.bond.ClaimedInputs;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.command.PartitionSetup;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.hold.HoldRecord;
import org.signonce.ledger.state.hold.Holds;
import org.signonce.ledger.state.lock.LockEntry;
import org.signonce.ledger.state.lock.SpendHistory;
import org.signonce.ledger.state.lock.SpentCoins;
import org.signonce.ledger.state.operation.Settlement;
import org.signonce.ledger.state.registry.EvidenceFeed;
import org.signonce.ledger.state.registry.RegistryReplica;
import org.signonce.ledger.state.reversal.Reversals;
import org.signonce.ledger.state.spend.SpendAnnotation;
import org.signonce.ledger.state.spend.SpendFeed;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.AcquirerStatus;
import org.signonce.protocol.api.ledger.BondDetails;
import org.signonce.protocol.api.ledger.BondStatus;
import org.signonce.protocol.api.ledger.CertificateEffect;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.api.ledger.CoinUse;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.OverlapMethods;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.ReversalKeyPage;
import org.signonce.protocol.api.ledger.ReversalKeyQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.api.ledger.SpendVerdict;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** Read access to a partition's state. It includes commands that are not yet committed, so answers must wait for them. */
public final class PartitionView {
    /** The memory of an account whose reversal key no other account has. */
    public static final int MERCHANT_ACCOUNT_BYTES = 700;
    /** Where the log holds a settled certificate. */
    public record CertificateLocation(long logPosition, int bundleIndex) {}

    private final PartitionData data;
    private final LockQueries lockQueries;
    private final Settlement settlement;
    private final Reversals reversals;
    private final Holds holds;
    private final LongSupplier creditedHeight;

    public PartitionView(
            PartitionSetup setup,
            PartitionData data,
            Settlement settlement,
            Reversals reversals,
            Holds holds,
            LongSupplier creditedHeight) {
        this.holds = holds;
        this.reversals = reversals;
        this.creditedHeight = creditedHeight;
        this.data = data;
        lockQueries = new LockQueries(setup, data);
        this.settlement = settlement;
    }

    public BatchArchive getArchive() {
        return data.archive();
    }

    public LockQueries getLocks() {
        return lockQueries;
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

    public int countVoidedSpends() {
        return data.voidedSpends().listEntries().size();
    }

    public int countOpenHolds() {
        return holds.getOpenCount();
    }

    public long getLiveLockCount() {
        return data.locks().getLiveCount();
    }

    public AccountStatus getAccount(PublicKey account) {
        return new AccountStatus(
                data.accounts().getBalance(account),
                data.accounts().getDebt(account),
                data.acquirers().findNewestKey(account));
    }

    public AccountDetails getAccountDetails(PublicKey account) {
        return new AccountDetails(
                getAccount(account),
                data.accounts().getReservedAmount(account),
                data.acquirers().predictReleaseHeight(account, data.accounts().getNextReleaseHeight(account)),
                creditedHeight.getAsLong());
    }

    public @Nullable PendingReversalKey findPendingReversalKey(PublicKey account) {
        return data.acquirers().findPendingKey(account);
    }

    public ReversalKeyPage getReversalKeyAccounts(ReversalKeyQuery query) {
        return data.acquirers().listAccounts(query, data.archive().getSealedHeight());
    }

    public boolean exceedsMerchantLimit(List<SignedOperation> operations, long maxCount) {
        return data.acquirers().exceedsAccountLimit(operations, maxCount);
    }

    public long estimateMerchantHeapBytes() {
        return (long) MERCHANT_ACCOUNT_BYTES * data.acquirers().getAccountCount();
    }

    /** Returns whether the issuer has registered the acquirer whose current or earlier key is {@code reversalKey}. */
    public boolean isRegisteredKey(PublicKey reversalKey) {
        return data.acquirers().isRegistered(reversalKey);
    }

    public boolean isRevokedKey(PublicKey reversalKey) {
        return data.acquirers().isRevoked(reversalKey);
    }

    public boolean isAcquirerKey(PublicKey key, PublicKey account) {
        return data.acquirers().isAcquirerKey(key, account);
    }

    /** Returns null unless {@code account} is bound to an acquirer. */
    public @Nullable PublicKey findAcquirerIdOfAccount(PublicKey account) {
        var acquirer = data.acquirers().findByAccount(account);
        return acquirer == null ? null : data.voidedSpends().findAcquirerId(acquirer.getCurrentKey());
    }

    public @Nullable AcquirerStatus findAcquirer(PublicKey key) {
        return data.acquirers().findStatus(key);
    }

    public NetworkPolicy getPolicy() {
        RegistryReplica registry = data.registry();
        Command.SetWindows windows = data.rules().findWindows();
        return new NetworkPolicy(
                data.rules().getVersion(data.batch().getHeight()),
                data.rules().getFirstHeight(2),
                registry.getPolicy().minQuorumOverlap(),
                registry.getPolicy().minBond(),
                windows == null ? 0 : windows.reversalWindowMillis(),
                registry.getCommitteesById().values().stream()
                        .map(committee ->
                                new NetworkPolicy.CommitteeStatus(committee.id(), registry.getState(committee)))
                        .toList());
    }

    public long getOwedAmount(PublicKey owner) {
        return data.accounts().getOwedAmount(owner);
    }

    public long getRefundDebtTotal() {
        return data.accounts().getDebtTotal();
    }

    public ClaimTotals getClaimTotals() {
        return data.claims().getTotals();
    }

    public ClaimTotals getClaimTotals(PublicKey payee) {
        return data.claims().getTotals(payee);
    }

    public BondDetails getBondDetails(PublicKey operator) {
        long endHeight = data.registry().getLiabilityEndHeight(operator);
        return data.bonds()
                .getDetails(
                        operator, data.registry().isConvicted(operator), endHeight == Long.MAX_VALUE ? 0 : endHeight);
    }

    public StoredMovementPage getMovements(MovementQuery query) {
        return data.accountHistory().getMovements(query);
    }

    public BondStatus getBond(PublicKey operator) {
        return data.bonds().getStatus(operator, data.registry().isConvicted(operator));
    }

    /** Loads the rows of {@code lockIds} into the CPU cache, for the queries that follow. */
    public void prefetchLocks(Stream<Hash> lockIds) {
        data.locks().prefetchLocks(lockIds);
    }

    public List<IntervalSet> listSpentRanges(List<LockReference> locks) {
        data.locks()
                .prefetchRows(locks.stream().mapToLong(LockReference::idWord0).toArray());
        return locks.stream().map(this::getSpentRanges).toList();
    }

    private IntervalSet getSpentRanges(LockReference lock) {
        SpentCoins coins = data.locks().findSpentCoins(lock);
        if (coins == null) {
            return IntervalSet.ofBounds(0, Long.MAX_VALUE);
        }
        return coins.isExact() ? coins.ranges() : IntervalSet.EMPTY;
    }

    /** Returns an offset below which all coins of a lock are consumed, which is {@link Long#MAX_VALUE} unless it is live. */
    public long getSpentPrefixEnd(Hash lockId) {
        return data.locks().getSpentPrefixEnd(lockId);
    }

    public SpendStatus getSpendStatus(Spend spend) {
        return getSpendDetails(spend).status();
    }

    public SpendDetails getSpendDetails(Spend spend) {
        // A listed spend has no certificate, so the proof of its reversal needs no lock.
        SpendAnnotation listed = data.spends().findListedAnnotation(spend.id());
        LockEntry firstLock =
                listed == null ? data.locks().find(spend.inputs().getFirst().lockId()) : null;
        SpendAnnotation annotation = firstLock == null
                ? Objects.requireNonNullElseGet(listed, SpendAnnotation::new)
                : data.spends().getAnnotation(spend, firstLock);
        Decision certificate =
                firstLock == null ? null : data.spends().findCertificateDecision(spend, firstLock, annotation);
        if (holds.isHeld(spend, certificate)) {
            return describeHold(spend, certificate, annotation);
        }
        long paidAmount = annotation.getPaidAmount(spend, certificate);
        long returnedAmount = switch (CertificateEffect.of(certificate)) {
            case RETURNED -> spend.amount();
            case PARTLY_RETURNED -> annotation.lockPaidAmount;
            case PAID, PARTLY_PAID, NONE -> 0;
        };
        return new SpendDetails(
                new SpendStatus(
                        certificate,
                        annotation.reversal,
                        annotation.orderedRefundAmount - annotation.owedRefundAmount,
                        data.archive().getConfirmedHeight()),
                paidAmount - annotation.bondPaidAmount,
                annotation.bondPaidAmount,
                annotation.getOutstandingAmount(spend),
                annotation.isPriorityClaim,
                returnedAmount,
                describeRefunds(annotation),
                certificate == null || (paidAmount == 0 && !annotation.isClaimed())
                        ? 0
                        : reversals.getWindowEndHeight(spend, certificate));
    }

    /** Requires a valid signature of the owner. Never returns {@code INVALID_SIGNATURE}. */
    public SpendVerdict getSpendVerdict(Spend spend) {
        SpendDetails details = getSpendDetails(spend);
        if (details.status().reversal() != null) {
            return SpendVerdict.REVERSED;
        }
        return switch (CertificateEffect.of(details.status().certificate())) {
            case PAID -> SpendVerdict.PAID;
            case PARTLY_PAID -> details.isClaimFromGateway() ? SpendVerdict.PAID : SpendVerdict.CONSUMED;
            case RETURNED, PARTLY_RETURNED -> SpendVerdict.REVERSED;
            case NONE -> getVerdictFromCoins(spend);
        };
    }

    /** Requires a valid signature of the owner. */
    public CoinUse getCoinUse(Spend spend) {
        List<LockEntry> inputLocks = new ArrayList<>();
        if (data.spends().resolveInputs(spend, inputLocks) != null) {
            return CoinUse.NONE;
        }
        List<SpendHistory.SpentRange> conflicts = IntStream.range(0, inputLocks.size())
                .mapToObj(index -> data.spends()
                        .findOverlaps(inputLocks.get(index), spend.inputs().get(index), Integer.MAX_VALUE))
                .flatMap(List::stream)
                .filter(range -> !range.spendId().equals(spend.id()))
                .toList();
        if (conflicts.isEmpty()) {
            return CoinUse.NONE;
        }
        return conflicts.stream().allMatch(SpendHistory.SpentRange::isReleased) ? CoinUse.RELEASED : CoinUse.SPENT;
    }

    private SpendVerdict getVerdictFromCoins(Spend spend) {
        List<LockEntry> inputLocks = new ArrayList<>();
        if (data.spends().resolveInputs(spend, inputLocks) != null) {
            return SpendVerdict.UNDECIDED;
        }
        if (!data.spends().findConflicts(spend, inputLocks).isEmpty()) {
            return SpendVerdict.CONSUMED;
        }
        return inputLocks.stream().allMatch(LockEntry::isLive) ? SpendVerdict.UNDECIDED : SpendVerdict.RECLAIMED;
    }

    /** See {@link ConflictScan.PageReader}. */
    public ConflictScan.Page readConflicts(ConflictScan.Task task) {
        List<LockEntry> inputLocks = new ArrayList<>();
        if (data.spends().resolveInputs(task.spend(), inputLocks) != null) {
            return ConflictScan.Page.EMPTY;
        }
        return new ConflictScan.Page(
                data.spends().findOverlaps(inputLocks.get(task.inputIndex()), task.range(), ConflictScan.PAGE_RANGES),
                List.of(),
                task.isFirstPage() ? new ClaimedInputs(data.historyIndex()).findOverlaps(task.range()) : List.of());
    }

    public boolean isOverlapped(OverlapMethods.VotedRange range) {
        return data.spends().isOverlapped(range);
    }

    /** {@link HoldState#findState} derives the state from the result. A wallet of release 0.4.0 shows the returned part as refunded. */
    private SpendDetails describeHold(Spend spend, @Nullable Decision certificate, SpendAnnotation annotation) {
        HoldRecord hold = Objects.requireNonNull(holds.findRecord(spend));
        long returnedAmount = hold.getReturnedAmount(spend);
        return new SpendDetails(
                new SpendStatus(
                        certificate,
                        annotation.reversal,
                        returnedAmount + annotation.orderedRefundAmount - annotation.owedRefundAmount,
                        data.archive().getConfirmedHeight()),
                hold.capturedAmount(),
                0,
                0,
                /* isPriorityClaim= */ false,
                returnedAmount,
                describeRefunds(annotation),
                switch (hold.state()) {
                    case OPEN, EXPIRED -> hold.height();
                    case CAPTURED -> reversals.getWindowEndHeight(spend, hold.toPaymentDecision());
                    case CANCELED -> 0;
                });
    }

    /** Until the first batch of rules version 2 is sealed, the debts are unknown, so nothing counts as received. */
    private SpendDetails.Refunds describeRefunds(SpendAnnotation annotation) {
        long sealedHeight = data.archive().getSealedHeight();
        long inTransitAmount = annotation.getRefundInTransitAmount(sealedHeight);
        long otherAmount = annotation.orderedRefundAmount - inTransitAmount;
        long owedAmount = data.rules().isVersion2(sealedHeight) ? annotation.owedRefundAmount : otherAmount;
        return new SpendDetails.Refunds(otherAmount - owedAmount, inTransitAmount, owedAmount);
    }
}
