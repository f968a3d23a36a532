package org.signonce.ledger.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.acquirer.PendingReversalKey;
import org.signonce.ledger.state.batch.ClosedBatch;
import org.signonce.ledger.state.batch.ExportBlock;
import org.signonce.ledger.state.batch.LockLeaf;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.command.Arrival;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.command.CommandProgress;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.state.command.PartitionSetup;
import org.signonce.ledger.state.command.Rules;
import org.signonce.ledger.state.data.Notes;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.data.RegisteredTransfers;
import org.signonce.ledger.state.hold.Holds;
import org.signonce.ledger.state.lock.AdvanceQueue;
import org.signonce.ledger.state.lock.RecalledLocks;
import org.signonce.ledger.state.operation.FinalRefusals;
import org.signonce.ledger.state.operation.OperationRunner;
import org.signonce.ledger.state.operation.OwnerOperations;
import org.signonce.ledger.state.operation.PolicyPublisher;
import org.signonce.ledger.state.operation.Settlement;
import org.signonce.ledger.state.operation.UnfundedOperations;
import org.signonce.ledger.state.query.OwnerQueries;
import org.signonce.ledger.state.query.PartitionView;
import org.signonce.ledger.state.reversal.EarlyReversalScanner;
import org.signonce.ledger.state.reversal.ReleasedTaps;
import org.signonce.ledger.state.reversal.Releases;
import org.signonce.ledger.state.reversal.ReturnChecks;
import org.signonce.ledger.state.reversal.Reversals;
import org.signonce.ledger.state.spend.VoidedSpends;
import org.signonce.ledger.state.supply.MoneySupply;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.ledger.store.LongTable;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Lock;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.EarlyReversalPage;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.NoteQuery;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.OwnerStatus;
import org.signonce.protocol.api.ledger.PageRequest;
import org.signonce.protocol.api.ledger.PartitionSummary;
import org.signonce.protocol.api.ledger.RegisteredTransferQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.Totals;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;

/**
 * The deterministic state machine of one ledger partition.
 *
 * <p>Operations go to the open batch. {@code CloseBatch} turns it into the closed batch, which then receives {@code
 * ApplyCredits} commands, {@code FinishBatch} and {@code SealBatch}, in this order, while the next batch is already open.
 */
public final class PartitionState {
    /**
     * @param hasChanged false if the command had no effect, so that it need not be logged
     * @param fundedOwners the owners that received a lock or a return
     */
    public record Result(List<Decision> decisions, boolean hasChanged, List<PublicKey> fundedOwners) {}

    private final PartitionSetup setup;
    private final NetworkParameters parameters;
    private final HistoryFile history;
    private final PartitionData data;
    private final Settlement settlement;
    private final MoneySupply supply;
    private final OperationRunner operationRunner;
    private final Reversals reversals;
    private final Releases releases;
    private final ReturnChecks returnChecks;
    private final Holds holds;
    private final OwnerOperations owners;
    private final FinalRefusals refusals;
    private final PolicyPublisher policy;
    private final RulesMigration migration;
    private final PartitionView view;
    private final Prefetcher prefetcher;
    private @Nullable ClosedBatch closedBatch;

    public PartitionState(PartitionSetup setup, HistoryFile history) {
        this.setup = setup;
        this.parameters = setup.routing().directory().parameters();
        this.history = history;
        data = PartitionData.create(setup, history);
        holds = new Holds(setup, data, history);
        settlement = new Settlement(parameters.networkId(), data, holds, history::readCommand);
        reversals = new Reversals(parameters.networkId(), data, holds);
        releases = new Releases(data);
        returnChecks = new ReturnChecks(data);
        owners = new OwnerOperations(data);
        refusals = new FinalRefusals(parameters, data, reversals);
        policy = new PolicyPublisher(data);
        migration = new RulesMigration(parameters.networkId(), data, history);
        supply = new MoneySupply(setup.routing(), data);
        operationRunner = new OperationRunner(setup.routing(), data, reversals, policy, supply);
        prefetcher = new Prefetcher(parameters.networkId(), history, data, reversals, releases, holds, supply.getLog());
        view = new PartitionView(setup, data, settlement, reversals, holds, this::getCreditedHeight);
    }

    public HistoryIndex getHistoryIndex() {
        return data.historyIndex();
    }

    public AdvanceQueue getAdvances() {
        return data.certifiedLocks().getAdvances();
    }

    public MoneySupply getSupply() {
        return supply;
    }

    public FinalRefusals getRefusals() {
        return refusals;
    }

    public ReleasedTaps getReleasedTaps() {
        return new ReleasedTaps(data);
    }

    public ReturnChecks getReturnChecks() {
        return returnChecks;
    }

    public RecalledLocks getRecalledLocks() {
        return data.recalledLocks();
    }

    public OwnerStatus getOwnerStatus(PublicKey owner) {
        return new OwnerQueries(setup, data).getStatus(owner);
    }

    public OwnerStatus getOwnerShare(OwnerStatus current) {
        return new OwnerQueries(setup, data).getShare(current);
    }

    public VoidedSpends getVoidedSpends() {
        return data.voidedSpends();
    }

    /** See {@link UnfundedOperations}. */
    public List<SignedOperation> listUnfunded(List<SignedOperation> operations) {
        return new UnfundedOperations(data, parameters.issuerKey(), supply).listUnfunded(operations);
    }

    public Rules getRules() {
        return data.rules();
    }

    /** Returns whether this is a new network in its first batch, to which {@code StakeGenesisBonds} can apply. */
    public boolean needsGenesisBonds() {
        return isCoordinator()
                && getClosedHeight() == 0
                && data.batch().isVersion2()
                && data.bonds().getTotal() == 0;
    }

    /**
     * Returns whether {@code operation} has to wait for newer rules. Under version 3, partition 0 applies changes of an acquirer at
     * once, so those wait until the registrations of the last earlier batch are applied.
     */
    public boolean awaitsRules(Operation operation) {
        if (operation instanceof Operation.FundRequest
                || (operation instanceof Operation.RegisterTransfer registration && registration.sharedId() != null)) {
            return !data.batch().isVersion6();
        }
        if (operation instanceof Operation.BankOperation
                || operation instanceof Operation.SetLockLimit
                || operation instanceof Operation.OperatorKeyChange
                || operation instanceof Operation.ReverseSigned
                || operation instanceof Operation.OwnerOrder
                || operation instanceof Operation.RegisterTransfer) {
            return !data.batch().isVersion5();
        }
        boolean isActive = data.rules().isVersion3(getCreditedHeight() + 1);
        if (operation instanceof Operation.RegisterReversalKey || operation instanceof Operation.RevokeReversalKey) {
            return !isActive && data.batch().isVersion3();
        }
        return !isActive
                && (operation instanceof Operation.RegisterAcquirer
                        || operation instanceof Operation.RotateReversalKey
                        || (operation instanceof Operation.Reverse reverse && Reversals.isToOwnLock(reverse.spend()))
                        || operation instanceof Operation.AddNote
                        || operation instanceof Operation.CollectReturns
                        || operation instanceof Operation.MoveReturns
                        || (operation instanceof Operation.RegisterCommittee(Committee committee)
                                && !committee.fitsNarrowFormat()));
    }

    /** Returns whether a submitted {@code command} has to wait for newer rules. */
    public boolean awaitsRules(Command command) {
        if (command instanceof Command.RunOperations(List<SignedOperation> operations)) {
            return operations.stream().anyMatch(signed -> awaitsRules(signed.operation()));
        }
        if (command instanceof Command.CaptureHolds) {
            return !data.batch().isVersion5();
        }
        if (command instanceof Command.SettleCertificates certificates) {
            return certificates.isCompact() && !data.batch().isVersion5();
        }
        return !data.batch().isVersion3()
                && (command instanceof Command.ReleaseCoins
                        || command instanceof Command.RecordEvidence(Evidence.DeniedVote _));
    }

    public PartitionView getView() {
        return view;
    }

    public long getClosedHeight() {
        return data.batch().getHeight() - 1;
    }

    public ClosedBatch getClosedBatch() {
        return Objects.requireNonNull(closedBatch, "no batch has closed yet");
    }

    public EarlyReversalPage getEarlyReversals(PageRequest request) {
        return new EarlyReversalScanner(parameters, data, this::getBlockPointers).readPage(request);
    }

    public List<String> findNotes(NoteQuery query) {
        return new Notes(parameters.networkId(), data).findTexts(query);
    }

    public @Nullable Spend findRegisteredTransfer(RegisteredTransferQuery query) {
        return new RegisteredTransfers(parameters.networkId(), data.historyIndex()).findTransfer(query);
    }

    /** Returns the nonce of an operation that has run, or null if an earlier release stored its decision. */
    public @Nullable Long findOperationNonce(Hash operationId) {
        return operationRunner.findNonce(operationId);
    }

    public boolean hasDueHolds() {
        return holds.hasDueHolds();
    }

    /** Returns the payees of the holds that the next {@link Command.ExpireHolds} examines. */
    public List<PublicKey> readDueHoldPayees() {
        return holds.readDueSpends().stream()
                .map(spend -> spend.payee().key())
                .distinct()
                .toList();
    }

    /** Returns whether a hold to {@code payee} that is due in batch {@code height} stays open after it. */
    public boolean isHoldExtended(PublicKey payee, long height) {
        return data.acquirers().isReserveExtended(payee, height, height + 1);
    }

    public boolean hasDueReclaims() {
        return data.reclaims().hasDueReclaims();
    }

    /** Makes queries show a registration that partition 0 has committed. It affects no decision, so it is not logged. */
    public void addPendingReversalKey(PendingReversalKey pending) {
        if (pending.height() > getCreditedHeight()) {
            data.acquirers().addPendingKey(pending);
        }
    }

    /** Makes, in few rounds, the lookups that {@code command} is likely to make now, and changes nothing. */
    public void prefetch(Command command) {
        createPrefetch(command).runLookups();
    }

    /** Like {@link #prefetch}, for a caller that repeats it after a miss. */
    public Prefetch createPrefetch(Command command) {
        return new Prefetch(() -> prefetcher.listLookups(command));
    }

    /**
     * Applies the remaining items of {@code run}. After a {@link DataNotLoaded}, the caller either repeats this call before any
     * other change, or finishes the run with the items that are applied.
     */
    public CommandProgress applyItems(CommandProgress run) {
        for (; run.appliedCount < run.itemCount; run.appliedCount++) {
            long initialHistoryBytes = history.getSizeBytes();
            int initialReclaimCount = data.locks().getQueuedReclaimCount();
            int initialHoldCount = data.reserves().getHoldCount();
            history.startItem();
            Decision decision = applyItem(run, run.appliedCount);
            if (decision != null) {
                run.decisions.add(decision);
            }
            // Every effect of a submission writes to the history file, adds an entry, queues a reclaim or adds a hold.
            run.hasChanged |= run.command instanceof Command.Control
                    || history.getSizeBytes() != initialHistoryBytes
                    || data.locks().getQueuedReclaimCount() != initialReclaimCount
                    || data.reserves().getHoldCount() != initialHoldCount;
        }
        return run;
    }

    /** Ends {@code run}, whose applied part the caller logs if the result says that it has to. */
    public Result finishRun(CommandProgress run) {
        long initialHistoryBytes = history.getSizeBytes();
        if (run.command instanceof Command.SettleCertificates) {
            data.batch().flushSpendEntries(run.logPosition, run.outcomeIds);
        }
        data.batch().flushEntries();
        List<PublicKey> fundedOwners = List.copyOf(data.fundedOwners());
        data.fundedOwners().clear();
        fundedOwners.forEach(data.restrictions()::markFunded);
        return new Result(run.decisions, run.hasChanged || history.getSizeBytes() != initialHistoryBytes, fundedOwners);
    }

    /** Returns null for a control command, and for a certificate that failed verification. */
    private @Nullable Decision applyItem(CommandProgress run, int index) {
        return switch (run.command) {
            case Command.SettleCertificates certificates -> {
                if (index == 0) {
                    data.accountHistory().prefetchPayees(certificates.spends());
                }
                yield certificates.voters()[index].isEmpty()
                        ? null
                        : settlement.settleCertificate(new Arrival(certificates, run.logPosition, index), run);
            }
            case Command.RunOperations(List<SignedOperation> operations) -> {
                Decision decision = operationRunner.run(operations.get(index));
                if (operations.get(index).operation() instanceof Operation.ReverseSigned reversal) {
                    returnChecks.addReversal(reversal.spend(), decision);
                }
                yield decision;
            }
            case Command.RecordEvidence(Evidence evidence) ->
                data.evidenceFeed().publish(evidence);
            case Command.ReleaseCoins(List<CoinRelease> items) -> {
                Outcome outcome = releases.applyRelease(items.get(index), run.logPosition, index);
                returnChecks.addRelease(items.get(index));
                yield data.batch().decide(outcome);
            }
            case Command.CaptureHolds order ->
                holds.captureHold(order.signer(), order.captures().get(index));
            case Command.VoidOversizedSpend(Spend spend) -> reversals.voidOversizedSpend(spend);
            case Command.HoldFunds hold -> data.accounts().holdFunds(hold);
            case Command.RunHeldRefund(SignedOperation signed, long releaseHeight) ->
                operationRunner.runRefund(signed, (Operation.Refund) signed.operation(), releaseHeight);
            case Command.Control control -> {
                applyControl(control, run.logPosition);
                yield null;
            }
        };
    }

    /** Returns the large tables, which a snapshot stores apart from what {@link #save} writes. */
    public List<LongTable> getTables() {
        List<LongTable> tables = data.getTables();
        tables.add(holds.getTable());
        return tables;
    }

    /** Until version 5 is scheduled, a snapshot omits the table of holds, which release 0.4.0 cannot read. */
    public List<LongTable> listSavedTables() {
        return data.rules().getFirstHeight(5) == 0 ? data.getTables() : getTables();
    }

    /** Requires that the last command was {@code CloseBatch}, after which no running hash is partly fed. */
    public void save(ByteWriter writer) {
        data.save(writer);
        settlement.save(writer);
        supply.saveIssuedTotal(writer);
        getClosedBatch().save(writer);
        writer.write(new Command.ScheduleRules(4, data.rules().getFirstHeight(4)));
        data.acquirers().saveExtensionKeys(writer);
        // Until version 5 is scheduled, release 0.4.0 can read the snapshot.
        if (data.rules().getFirstHeight(5) != 0) {
            writer.write(new Command.ScheduleRules(5, data.rules().getFirstHeight(5)));
            data.voidedSpends().save(writer);
            data.bonds().saveEndedClaims(writer);
            holds.save(writer);
            supply.saveBankState(writer);
            writer.write(data.registry().getLockLimit());
            data.registry().getIdentities().save(writer);
            data.restrictions().save(writer);
            data.recalledLocks().save(writer);
        }
        // Until version 6 is scheduled, release 0.5.0 can read the snapshot.
        if (data.rules().getFirstHeight(6) != 0) {
            writer.write(new Command.ScheduleRules(6, data.rules().getFirstHeight(6)));
            data.recalledLocks().getLockRestrictions().save(writer);
        }
    }

    /**
     * Requires that no command has been applied and that the tables are restored.
     *
     * @param rulesVersion the newest that the writer of the snapshot knew
     */
    public void restore(ByteReader reader, int rulesVersion) {
        data.restore(reader, rulesVersion);
        settlement.restore(reader);
        supply.restoreIssuedTotal(reader);
        closedBatch = ClosedBatch.restore(reader, history);
        // A snapshot of an earlier release ends here. The head keeps its version, which a mirror of 0.3.0 checks.
        if (reader.getRemaining() > 0) {
            data.rules().scheduleVersion((Command.ScheduleRules) Command.CODEC.read(reader));
        }
        if (reader.getRemaining() > 0) {
            data.acquirers().restoreExtensionKeys(reader);
        }
        if (reader.getRemaining() > 0) {
            data.rules().scheduleVersion((Command.ScheduleRules) Command.CODEC.read(reader));
            data.voidedSpends().restore(reader);
            data.bonds().restoreEndedClaims(reader);
            holds.restore(reader);
            supply.restoreBankState(reader);
            data.registry().setLockLimit(LockLimit.readFrom(reader));
            data.registry().getIdentities().restore(reader);
            data.restrictions().restore(reader);
            data.recalledLocks().restore(reader);
        }
        if (reader.getRemaining() > 0) {
            data.rules().scheduleVersion((Command.ScheduleRules) Command.CODEC.read(reader));
            data.recalledLocks().getLockRestrictions().restore(reader);
        }
    }

    private void applyControl(Command.Control command, long logPosition) {
        switch (command) {
            case Command.Genesis genesis -> initialize(genesis);
            case Command.RecordRefusals record ->
                refusals.recordRefusals(record, data.batch().getHeight());
            case Command.RecordReturns(List<Spend> taps) -> getReleasedTaps().recordReturns(taps);
            case Command.UnlistSpends(List<Hash> spendIds) -> spendIds.forEach(data.spends()::unlistSpend);
            case Command.RunReclaims _ -> data.reclaims().runStep();
            case Command.ExpireHolds(List<PublicKey> extendedPayees) -> holds.expireHolds(Set.copyOf(extendedPayees));
            case Command.CloseBatch close -> closeBatch(close);
            case Command.ApplyCredits page -> applyCredits(page, logPosition);
            case Command.AdvanceLocks advance -> advanceLocks(advance);
            case Command.FinishBatch _ -> finishBatch();
            case Command.SealBatch seal -> sealBatch(seal.summaries());
            case Command.ScheduleRules schedule -> data.rules().scheduleVersion(schedule);
            case Command.RegisterGenesisAcquirer genesis ->
                operationRunner.registerGenesisAcquirer(genesis.registration());
            case Command.SetWindows windows ->
                data.rules().setWindows(data.batch().getHeight() + 1, windows);
            case Command.StakeGenesisBonds(long minBond) -> operationRunner.stakeGenesisBonds(minBond);
        }
    }

    private void initialize(Command.Genesis genesis) {
        NetworkDirectory directory = setup.routing().directory();
        Command.Genesis.of(directory, setup.partition()).requireSameLayout(genesis);
        data.registry().initialize(genesis.operators(), directory.committees());
        data.archive().append(List.of(), List.of(), new LongArrayList());
    }

    private void closeBatch(Command.CloseBatch close) {
        if (close.height() != data.batch().getHeight()
                || close.height() != data.archive().getSealedHeight() + 1
                || hasDueReclaims()
                || hasDueHolds()) {
            throw new IllegalStateException(
                    "cannot close height=%d: openHeight=%d, sealedHeight=%d, hasDueReclaims=%b, hasDueHolds=%b"
                            .formatted(
                                    close.height(),
                                    data.batch().getHeight(),
                                    data.archive().getSealedHeight(),
                                    hasDueReclaims(),
                                    hasDueHolds()));
        }
        if (close.height() == data.rules().getFirstHeight(2)) {
            migration.migrateState();
        }
        data.bonds().payDueClaims(close.claimWindowMillis());
        if (isCoordinator()) {
            policy.refreshPolicy();
        }
        returnChecks.clear();
        owners.sweepRecoveredOwners();
        data.recalledLocks().removeEndedEntries(data.batch().getTimeMillis());
        if (isCoordinator()) {
            data.recalledLocks().maybeRestrictEarlierOwners(close.height());
        }
        OpenBatch.Closure closure = data.batch().close();
        // The constructor of Totals checks that value is conserved.
        Totals totals = new Totals(
                supply.getNetIssuedTotal(),
                data.accounts().getBalanceTotal() + data.returns().getBalanceTotal() + holds.getHeldTotal(),
                data.locks().getUnspentTotal() - data.certifiedLocks().getAdvancedAmount(close.height()),
                data.bonds().getTotal(),
                data.batch().getNetSent());
        closedBatch = new ClosedBatch(parameters.networkId(), history, closure, totals);
        history.finishBlocks();
    }

    /** Once a batch has received all its credits, its locks exist, and some may be closed again. */
    private void advanceLocks(Command.AdvanceLocks advance) {
        if (advance.height() > data.batch().getHeight()) {
            throw new IllegalStateException("cannot advance locks of height=%d: openHeight=%d"
                    .formatted(advance.height(), data.batch().getHeight()));
        }
        if (advance.height() > getCreditedHeight()) {
            advance.locks().forEach(lock -> data.certifiedLocks().advanceLock(lock, advance.height()));
        }
    }

    private void applyCredits(Command.ApplyCredits page, long logPosition) {
        // A page is one item. Its lookups depend on its content alone.
        prefetch(page);
        ClosedBatch batch = getClosedBatch();
        batch.recordPage(page, logPosition);
        ByteReader reader = new ByteReader(parameters.networkId(), page.entries());
        while (reader.getRemaining() > 0) {
            // The length prefix serves readers of the export; credits are self-delimiting.
            reader.readVarint();
            Credit credit = Credit.readFrom(reader);
            batch.addToTotals(credit);
            data.batch().recordReceived(credit);
            applyCredit(credit, batch);
        }
    }

    private void applyCredit(Credit credit, ClosedBatch batch) {
        switch (credit) {
            case Credit.ToAccount(PublicKey account, long amount) ->
                data.accounts().credit(account, amount);
            case Credit.NewLock(Lock lock) -> {
                Hash lockId = lock.computeId(parameters.networkId());
                data.locks()
                        .add(lockId, lock, getClosedHeight(), batch.addLeaf(new LockLeaf(lockId, lock.fundingId())));
            }
            case Credit.CertifiedLock(Lock lock) -> data.certifiedLocks().bookLock(lock, batch, getClosedHeight());
            case Credit.RefundDebit debit -> data.accounts().debitReserve(debit);
            case Credit.ToReserve reserved -> data.accounts().creditReserve(reserved);
            case Credit.ToBond posting -> data.bonds().add(posting);
            case Credit.BondPosting posting -> data.bonds().add(posting);
            case Credit.BondPayer payer -> data.bonds().addPayer(payer);
            case Credit.RefundRequest request -> data.accounts().addDebt(request);
            case Credit.FundedRefund refund -> data.accounts().payFundedRefund(refund);
            case Credit.DebtNotice notice -> reversals.applyNotice(notice);
            case Credit.Claim claim -> applyCredit(claim.toRanked(), batch);
            case Credit.RankedClaim claim ->
                data.bonds().addClaim(claim, parameters.getBatchTimeMillis(getClosedHeight()));
            case Credit.ClaimExtension(Credit.RankedClaim claim) ->
                data.bonds().extendClaim(claim, parameters.getBatchTimeMillis(getClosedHeight()));
            case Credit.ClaimPromotion(Hash spendId) -> data.bonds().promoteClaim(spendId);
            case Credit.ClaimCancellation(Hash spendId) -> data.bonds().cancelClaim(spendId);
            case Credit.ClaimPaymentNotice notice -> reversals.applyNotice(notice);
            case Credit.Conviction(Evidence evidence) -> data.registry().convict(evidence);
            case Credit.Registration(PublicKey account, Operation.RegisterReversalKey(PublicKey key)) ->
                data.acquirers().replaceKey(account, key, data.rules().getGraceEndHeight(getClosedHeight()));
            case Credit.Registration(PublicKey key, Operation.RevokeReversalKey _) ->
                data.acquirers().revokeKey(key);
            case Credit.Registration(PublicKey _, Operation.MinterChange change) -> {
                if (!isCoordinator()) {
                    supply.getMinters().applyChange(change);
                }
            }
            case Credit.Registration(PublicKey _, Operation.SetLockLimit(LockLimit limit)) -> {
                if (!isCoordinator()) {
                    data.registry().setLockLimit(limit);
                }
            }
            case Credit.AcquirerChange change -> {
                if (!isCoordinator()) {
                    data.acquirers().apply(change, getClosedHeight());
                }
            }
            case Credit.OwnerOrder order -> {
                if (!isCoordinator()) {
                    owners.applyOrder(order, getClosedHeight());
                }
            }
            case Credit.Registration registration -> data.registry().apply(registration, getClosedHeight());
            case Credit.Policy received -> {
                // The coordinator's own copy may already be newer.
                if (!isCoordinator()) {
                    data.registry().setPolicy(received);
                }
            }
        }
    }

    private void finishBatch() {
        getClosedBatch().finish();
        if (!isCoordinator()) {
            data.recalledLocks().maybeRestrictEarlierOwners(getClosedHeight());
        }
        data.certifiedLocks().finishBatch(getClosedHeight());
        data.accounts().freeReserves(getClosedHeight());
        data.acquirers().removePendingKeys(getClosedHeight());
        if (getClosedHeight() == data.rules().getFirstHeight(2)) {
            data.bonds().attributeEarlierPostings();
        }
    }

    /** Returns the newest batch all of whose credits have arrived. */
    private long getCreditedHeight() {
        return closedBatch == null || closedBatch.getSummary() != null ? getClosedHeight() : getClosedHeight() - 1;
    }

    /** Returns the history pointers of the {@link ExportBlock}s of a batch that is sealed, closed or open. */
    public LongArrayList getBlockPointers(long height) {
        if (height <= data.archive().getSealedHeight()) {
            return data.archive().readBlockPointers(data.archive().readContents(height));
        }
        return height == getClosedHeight()
                ? getClosedBatch().getBlockPointers()
                : data.batch().getBlockPointers();
    }

    private boolean isCoordinator() {
        return setup.partition() == LedgerRouting.COORDINATOR_PARTITION;
    }

    private void sealBatch(List<PartitionSummary> summaries) {
        ClosedBatch batch = getClosedBatch();
        long netSent = summaries.stream()
                .mapToLong(summary -> summary.totals().netSent())
                .sum();
        if (!summaries.get(setup.partition()).equals(batch.getSummary()) || netSent != 0) {
            throw new IllegalStateException("cannot seal height=%d: netSent=%d, own summary=%s, summaries=%s"
                    .formatted(getClosedHeight(), netSent, batch.getSummary(), summaries));
        }
        data.archive().append(summaries, batch.getLeafPages(), batch.getBlockPointers());
        getAdvances().removeSealed(getClosedHeight());
    }
}
