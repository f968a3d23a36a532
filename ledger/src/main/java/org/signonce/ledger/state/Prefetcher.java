package org.signonce.ledger.state;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.command.Arrival;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.state.data.Notes;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.data.RegisteredTransfers;
import org.signonce.ledger.state.hold.Holds;
import org.signonce.ledger.state.lock.LockEntry;
import org.signonce.ledger.state.lock.SpendHistory;
import org.signonce.ledger.state.operation.FundingRequests;
import org.signonce.ledger.state.operation.OwnerOperations;
import org.signonce.ledger.state.reversal.Releases;
import org.signonce.ledger.state.reversal.Reversals;
import org.signonce.ledger.state.spend.SpendAnnotation;
import org.signonce.ledger.state.spend.SpendRecords;
import org.signonce.ledger.state.supply.SupplyLog;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.ledger.store.RowIndex;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.RedemptionQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Loads the history that a command is likely to read, in few rounds and without changing the state. Earlier items of a command
 * affect what later ones read, so it can load too much or too little. A lookup that it misses only costs time.
 */
final class Prefetcher {
    /** With more overlaps than this for one input of a shared lock, a lookup may block. */
    private static final int MAX_POSSIBLE_CONFLICTS = 16;

    private final NetworkId networkId;
    private final HistoryFile history;
    private final PartitionData data;
    private final SpendRecords spends;
    private final HistoryIndex index;
    private final Reversals reversals;
    private final Releases releases;
    private final Holds holds;
    private final SupplyLog supplyLog;

    Prefetcher(
            NetworkId networkId,
            HistoryFile history,
            PartitionData data,
            Reversals reversals,
            Releases releases,
            Holds holds,
            SupplyLog supplyLog) {
        this.supplyLog = supplyLog;
        this.holds = holds;
        this.networkId = networkId;
        this.history = history;
        this.data = data;
        this.reversals = reversals;
        this.releases = releases;
        spends = data.spends();
        index = data.historyIndex();
    }

    /** Returns lookups that are independent of each other. This call itself reads only memory. */
    List<Runnable> listLookups(Command command) {
        return switch (command) {
            case Command.SettleCertificates certificates -> new Bundle(certificates).listLookups();
            case Command.RunOperations(List<SignedOperation> operations) -> listOperationLookups(operations);
            default -> List.of(() -> prefetchWholeCommand(command));
        };
    }

    private void prefetchWholeCommand(Command command) {
        switch (command) {
            case Command.ReleaseCoins release -> DataNotLoaded.forEach(release.releases(), releases::prefetchRelease);
            case Command.CaptureHolds order -> DataNotLoaded.forEach(order.captures(), holds::prefetchCapture);
            case Command.ExpireHolds _ -> holds.readDueSpends();
            case Command.VoidOversizedSpend(Spend spend) -> spends.findAnnotation(spend.id());
            case Command.RunHeldRefund held -> prefetchOperation(held.refund());
            case Command.RecordEvidence(Evidence evidence) ->
                data.evidenceFeed().prefetchDecision(evidence);
            case Command.ApplyCredits page -> DataNotLoaded.forEach(listNoticedSpends(page), spends::findAnnotation);
            case Command.SettleCertificates _, Command.RunOperations _, Command.HoldFunds _, Command.Control _ -> {}
        }
    }

    private List<Runnable> listOperationLookups(List<SignedOperation> operations) {
        List<Input> inputs = new ArrayList<>(operations.size());
        for (SignedOperation signed : operations) {
            if (signed.operation() instanceof Operation.Reversal reversal) {
                inputs.addAll(reversal.spend().inputs());
            }
        }
        int[] rows = data.locks().findRows(inputs);
        IntOpenHashSet reversedRows = new IntOpenHashSet();
        IntOpenHashSet unlistedRows = new IntOpenHashSet();
        List<Runnable> lookups = new ArrayList<>();
        int inputIndex = 0;
        for (SignedOperation signed : operations) {
            if (!(signed.operation() instanceof Operation.Reversal reversal)) {
                lookups.add(() -> prefetchOperation(signed));
                continue;
            }
            int firstRow = rows[inputIndex];
            boolean isLockShared = !reversedRows.add(firstRow);
            Spend spend = reversal.spend();
            if (!(reversal instanceof Operation.ReverseSigned)
                    || signed.signer().equals(spend.payee().key())) {
                unlistedRows.add(firstRow);
            }
            boolean readsHistory = spend.isHold()
                    || (isLockShared && (unlistedRows.contains(firstRow) || mayGainAnnotations(firstRow)));
            for (Input input : spend.inputs()) {
                readsHistory |= mayHaveRecords(rows[inputIndex++], spend, input);
            }
            if (readsHistory) {
                lookups.add(() -> prefetchDecisions(spend, isLockShared));
            }
        }
        return lookups;
    }

    /**
     * Returns false if the history has nothing about {@code input} of {@code spend} that memory lacks, as for nearly every tap and return. Only
     * the first input locates an annotation, and the list holds that of a listed spend.
     */
    private boolean mayHaveRecords(int row, Spend spend, Input input) {
        return row == RowIndex.NO_ROW
                || data.locks().overlapsSpentCoins(row, input)
                || (data.locks().mayHaveStoredAnnotation(row, input)
                        && input.equals(spend.inputs().getFirst())
                        && data.voidedSpends().findEntry(spend.id()) == null);
    }

    /** Returns whether the annotation of an earlier item can make a later one look up its own, although its coins are unspent. */
    private boolean mayGainAnnotations(int row) {
        return row == RowIndex.NO_ROW
                || !data.batch().isVersion5()
                || data.locks().getAnnotations(row) == LockEntry.Annotations.ANY;
    }

    private void prefetchOperation(SignedOperation signed) {
        index.prefetch(HistoryIndex.Kind.OPERATION, signed.id());
        switch (signed.operation()) {
            case Operation.Reclaim reclaim -> data.locks().find(reclaim.lockId());
            case Operation.CollectReturns collection -> data.locks().find(collection.lockId());
            case Operation.Mint mint -> supplyLog.findMint(mint.reference());
            case Operation.Redeem redemption ->
                supplyLog.findRedemption(new RedemptionQuery(signed.signer(), redemption.reference()));
            case Operation.SetRecoveryKey order -> new OwnerOperations(data).findRecoveryKey(order.owner());
            case Operation.RecoverOwner order -> new OwnerOperations(data).findRecoveryKey(order.owner());
            case Operation.AddNote note -> new Notes(networkId, data).prefetchNote(note);
            case Operation.RegisterTransfer registration ->
                new RegisteredTransfers(networkId, index).findFirstTransfer(registration);
            case Operation.FundRequest request ->
                new FundingRequests(networkId, index).prefetchRequest(signed, request);
            default -> {}
        }
        if (signed.operation() instanceof Operation.Refund refund) {
            prefetchDecisions(refund.spend(), /* isLockShared= */ true);
            DataNotLoaded.forEach(
                    reversals.listRefusalKeys(refund, signed.nonce()),
                    key -> index.prefetch(HistoryIndex.Kind.OPERATION, key));
            DataNotLoaded.forEach(
                    reversals.listAttemptKeys(refund.spend(), signed.nonce()),
                    key -> index.prefetch(HistoryIndex.Kind.REFUND, key));
            DataNotLoaded.forEach(
                    reversals.listRefundNonces(signed.nonce()),
                    nonce -> index.prefetch(
                            HistoryIndex.Kind.REFUND, reversals.computeRefundKey(refund.spend(), nonce)));
        }
    }

    /** @param isLockShared whether an earlier item may annotate a spend of the same lock */
    private void prefetchDecisions(Spend spend, boolean isLockShared) {
        List<LockEntry> inputLocks = new ArrayList<>();
        if (isLockShared) {
            spends.findAnnotation(spend.id());
        }
        if (spends.resolveInputs(spend, inputLocks) == null) {
            spends.getAnnotation(spend, inputLocks.getFirst());
            spends.findCertificateDecision(spend, inputLocks.getFirst(), new SpendAnnotation());
        }
        holds.findRecord(spend);
    }

    private void prefetchEvidence(PublicKey operator, Hash firstSpendId, Hash secondSpendId) {
        index.prefetch(
                HistoryIndex.Kind.EVIDENCE, data.evidenceFeed().computeKey(operator, firstSpendId, secondSpendId));
    }

    private List<Hash> listNoticedSpends(Command.ApplyCredits page) {
        List<Hash> spendIds = new ArrayList<>();
        for (ByteReader reader = new ByteReader(networkId, page.entries()); reader.getRemaining() > 0; ) {
            int endPosition = SnapshotParts.readInt(reader) + reader.getPosition();
            int tag = reader.readByte();
            if (tag == Credit.DebtNotice.TAG || tag == Credit.ClaimPaymentNotice.TAG) {
                spendIds.add(Hash.readFrom(reader));
            }
            reader.skip(endPosition - reader.getPosition());
        }
        return spendIds;
    }

    /** The inputs of one command that name one lock. */
    private final class LockUse {
        private final int row;
        private final LongArrayList gapOffsets = new LongArrayList(0);
        private IntervalSet coins = IntervalSet.EMPTY;
        private long lowestOffset = Long.MAX_VALUE;
        private int inputCount;

        LockUse(int row) {
            this.row = row;
        }

        /** Returns whether {@code input} only consumes its coins: nothing overlaps it, and its spend has no stored annotation. */
        boolean addInput(Spend spend, Input input) {
            boolean isRegular = !mayHaveRecords(row, spend, input)
                    && (input.offset() >= coins.getHighestEnd()
                            || !(coins.overlaps(input.offset(), input.end()) || mayGainAnnotations(row)));
            if (isRegular && input.offset() < Math.max(data.locks().getSpentEnd(row), coins.getHighestEnd())) {
                gapOffsets.add(input.offset());
            }
            coins = coins.add(input.offset(), input.end());
            lowestOffset = Math.min(lowestOffset, input.offset());
            inputCount++;
            return isRegular;
        }

        void addLookups(List<Runnable> lookups) {
            SpendHistory.Cursor cursor =
                    row == RowIndex.NO_ROW ? null : data.locks().getCursor(row);
            if (cursor == null || SpendHistory.fitsLastLeaf(cursor, lowestOffset, inputCount)) {
                return;
            }
            lookups.add(() -> spends.prefetchAppends(cursor, inputCount));
            gapOffsets.forEach(offset -> lookups.add(() -> spends.prefetchInsertion(cursor, offset, inputCount)));
        }
    }

    /**
     * The certificates of one command. Nearly all of them only add to the last leaves of their locks, which reads nothing but a path of
     * the tree once for each full leaf. Each of the others is examined.
     */
    private final class Bundle {
        private final Command.SettleCertificates command;

        /** By the first word of the ID. */
        private final LongOpenHashSet sharedLocks = new LongOpenHashSet();

        private final Map<Hash, List<Arrival>> arrivalsBySharedLock = new HashMap<>();
        private final BitSet irregularIndexes = new BitSet();
        private @Nullable List<Certificate> certificates;

        Bundle(Command.SettleCertificates command) {
            this.command = command;
        }

        List<Runnable> listLookups() {
            List<Arrival> arrivals = new ArrayList<>(command.spends().size());
            List<Input> inputs = new ArrayList<>(2 * command.spends().size());
            for (int position = 0; position < command.spends().size(); position++) {
                Arrival arrival = new Arrival(command, 0, position);
                if (!arrival.getVoters().isEmpty()) {
                    arrivals.add(arrival);
                    arrival.getSpend().inputs().forEach(inputs::add);
                }
            }
            int[] rows = data.locks().findRows(inputs);
            Long2ObjectMap<LockUse> usesByLock = new Long2ObjectOpenHashMap<>(rows.length);
            List<LockUse> uses = new ArrayList<>(rows.length);
            int inputIndex = 0;
            for (Arrival arrival : arrivals) {
                for (int count = arrival.getSpend().inputs().size(); count > 0; count--, inputIndex++) {
                    Input input = inputs.get(inputIndex);
                    LockUse use = usesByLock.get(input.lockId().word0());
                    if (use == null) {
                        use = new LockUse(rows[inputIndex]);
                        usesByLock.put(input.lockId().word0(), use);
                        uses.add(use);
                    } else {
                        sharedLocks.add(input.lockId().word0());
                    }
                    if (!use.addInput(arrival.getSpend(), input)) {
                        irregularIndexes.set(arrival.index());
                    }
                }
            }
            List<Runnable> lookups = new ArrayList<>();
            uses.forEach(use -> use.addLookups(lookups));
            for (Arrival arrival : irregularIndexes.isEmpty() ? List.<Arrival>of() : arrivals) {
                List<Hash> conflictIds = new ArrayList<>();
                boolean isFirst = sharedLocks.isEmpty() || addToSharedLocks(arrival, conflictIds);
                if (irregularIndexes.get(arrival.index())) {
                    lookups.add(() -> prefetchIrregular(arrival, isFirst, new ArrayList<>(conflictIds)));
                }
            }
            return lookups;
        }

        private void prefetchIrregular(Arrival arrival, boolean isFirst, List<Hash> conflictIds) {
            Spend spend = arrival.getSpend();
            List<LockEntry> inputLocks = new ArrayList<>(spend.inputs().size());
            if (spends.resolveInputs(spend, inputLocks) != null) {
                return;
            }
            if (!isFirst) {
                spends.findAnnotation(spend.id());
            }
            LockEntry firstLock = inputLocks.getFirst();
            if (spends.findCertificateDecision(spend, firstLock, spends.getAnnotation(spend, firstLock)) != null
                    && isFirst) {
                return;
            }
            List<SpendHistory.SpentRange> conflicts = spends.findConflicts(spend, inputLocks);
            if (!conflicts.isEmpty()) {
                prefetchCommands(
                        spends.completeConflicts(spend, arrival.getVoters(), inputLocks, conflicts),
                        spend,
                        conflictIds);
            }
            for (int position = 0; position < inputLocks.size(); position++) {
                LockEntry lock = inputLocks.get(position);
                Input input = spend.inputs().get(position);
                if (!isFirst) {
                    prefetchCommands(spends.findOverlaps(lock, input, MAX_POSSIBLE_CONFLICTS), spend, conflictIds);
                }
                if (lock.isLive() && conflicts.isEmpty()) {
                    spends.prefetchConsumption(lock, input, isFirst);
                } else if (lock.isLive()) {
                    spends.prefetchConsumption(lock, spends.findUnspentRanges(lock, input));
                }
            }
            if (!conflictIds.isEmpty()) {
                DataNotLoaded.forEach(
                        getVotes(arrival),
                        vote -> DataNotLoaded.forEach(
                                conflictIds, conflictId -> prefetchEvidence(vote.operator(), conflictId, spend.id())));
            }
        }

        /** Returns whether no earlier certificate uses a lock of {@code arrival}, and lists those that overlap it. */
        private boolean addToSharedLocks(Arrival arrival, List<Hash> conflictIds) {
            boolean isFirst = true;
            for (Input input : arrival.getSpend().inputs()) {
                if (sharedLocks.contains(input.lockId().word0())) {
                    List<Arrival> earlier =
                            arrivalsBySharedLock.computeIfAbsent(input.lockId(), _ -> new ArrayList<>());
                    isFirst &= earlier.isEmpty();
                    for (Arrival other : earlier) {
                        if (conflictIds.size() < MAX_POSSIBLE_CONFLICTS
                                && overlaps(other.getSpend(), input)
                                && !other.getSpend()
                                        .id()
                                        .equals(arrival.getSpend().id())) {
                            conflictIds.add(other.getSpend().id());
                        }
                    }
                    earlier.add(arrival);
                }
            }
            return isFirst;
        }

        private static boolean overlaps(Spend spend, Input input) {
            for (Input other : spend.inputs()) {
                if (other.offset() < input.end()
                        && input.offset() < other.end()
                        && other.lockId().equals(input.lockId())) {
                    return true;
                }
            }
            return false;
        }

        private void prefetchCommands(List<SpendHistory.SpentRange> ranges, Spend spend, List<Hash> conflictIds) {
            DataNotLoaded.forEach(ranges, range -> {
                if (!range.spendId().equals(spend.id())) {
                    conflictIds.add(range.spendId());
                    history.readCommand(range.logPosition());
                }
            });
        }

        private List<Vote> getVotes(Arrival arrival) {
            if (certificates == null) {
                certificates = CertificateBundle.CODEC
                        .decode(networkId, command.encodedBundle())
                        .certificates();
            }
            return certificates.get(arrival.index()).votes();
        }
    }
}
