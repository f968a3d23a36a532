package org.signonce.ledger.state.spend;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.command.Arrival;
import org.signonce.ledger.state.lock.LockEntry;
import org.signonce.ledger.state.lock.LockTable;
import org.signonce.ledger.state.lock.SpendHistory;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.ledger.store.RowIndex;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.Statement;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.OverlapMethods;
import org.signonce.protocol.crypto.Hash;

/** Looks up and annotates what has happened to a spend. Its first input's lock is where both are found. */
public final class SpendRecords {
    /** Bounds the certificates that are compared with a conflicting spend regardless of their voters. */
    private static final int MAX_CONFLICTS = 4;

    private final LockTable locks;
    private final SpendHistory spendHistory;
    private final HistoryIndex historyIndex;
    private final SpendFeed spendFeed;
    private final VoidedSpends voidedSpends;
    private final OpenBatch batch;

    public SpendRecords(
            LockTable locks,
            SpendHistory spendHistory,
            HistoryIndex historyIndex,
            SpendFeed spendFeed,
            VoidedSpends voidedSpends,
            OpenBatch batch) {
        this.voidedSpends = voidedSpends;
        this.locks = locks;
        this.spendHistory = spendHistory;
        this.historyIndex = historyIndex;
        this.spendFeed = spendFeed;
        this.batch = batch;
    }

    /** Adds the lock of each input to {@code inputLocks} and returns null, or returns why an input is invalid. */
    public @Nullable Outcome resolveInputs(Spend spend, List<LockEntry> inputLocks) {
        Outcome rangeRefusal = null;
        for (Input input : spend.inputs()) {
            LockEntry lock = locks.find(input.lockId());
            if (lock == null) {
                return Outcome.UNKNOWN_LOCK;
            }
            Validation validation = SpendValidator.checkInput(
                    spend, input, lock.terms().owner(), lock.terms().committeeId(), lock.amount());
            if (validation instanceof Validation.Refused(RefusalCode refusal)) {
                if (refusal != RefusalCode.RANGE_OUT_OF_BOUNDS) {
                    return Outcome.fromRefusal(refusal);
                }
                // This refusal comes last, so that no other depends on a lock's amount.
                rangeRefusal = Outcome.RANGE_OUT_OF_BOUNDS;
            }
            inputLocks.add(lock);
        }
        return rangeRefusal;
    }

    /** Returns the decision on the spend's certificate, or null if none has taken effect. */
    public @Nullable Decision findCertificateDecision(Spend spend, LockEntry firstLock, SpendAnnotation annotation) {
        if (annotation.claim != null) {
            return annotation.claim;
        }
        // Settled ranges are disjoint, so a settled spend is the only one that overlaps its own input.
        List<SpendHistory.SpentRange> records =
                findOverlaps(firstLock, spend.inputs().getFirst(), 1);
        return !records.isEmpty() && records.getFirst().spendId().equals(spend.id())
                ? records.getFirst().decision()
                : null;
    }

    /** Returns one record for each of up to {@link #MAX_CONFLICTS} other settled spends that overlap {@code spend}. */
    public List<SpendHistory.SpentRange> findConflicts(Spend spend, List<LockEntry> inputLocks) {
        Map<Hash, SpendHistory.SpentRange> recordsBySpendId = new LinkedHashMap<>();
        for (int index = 0; index < inputLocks.size(); index++) {
            for (SpendHistory.SpentRange record :
                    findOverlaps(inputLocks.get(index), spend.inputs().get(index), MAX_CONFLICTS)) {
                if (!record.spendId().equals(spend.id()) && recordsBySpendId.size() < MAX_CONFLICTS) {
                    recordsBySpendId.put(record.spendId(), record);
                }
            }
        }
        return recordsBySpendId.isEmpty() ? List.of() : List.copyOf(recordsBySpendId.values());
    }

    /**
     * Returns {@code conflicts}, and one more for each of {@code voters} that equivocated only on other spends.
     * Small conflicts thus cannot hide an equivocator, and the committee's size still bounds the certificates to read.
     */
    public List<SpendHistory.SpentRange> completeConflicts(
            Spend spend, MemberSet voters, List<LockEntry> inputLocks, List<SpendHistory.SpentRange> conflicts) {
        if (!batch.isVersion2()) {
            return conflicts;
        }
        List<SpendHistory.SpentRange> completed = new ArrayList<>(conflicts);
        MemberSet remainingVoters = voters;
        int releaseCount = 0;
        for (SpendHistory.SpentRange conflict : conflicts) {
            remainingVoters = remainingVoters.subtract(conflict.voters());
        }
        for (int index = 0; index < inputLocks.size() && !remainingVoters.isEmpty(); index++) {
            Input input = spend.inputs().get(index);
            for (SpendHistory.SpentRange record : findOverlaps(inputLocks.get(index), input, Integer.MAX_VALUE)) {
                if (record.voters().intersects(remainingVoters)) {
                    remainingVoters = remainingVoters.subtract(record.voters());
                    completed.add(record);
                } else if (record.isReleased() && releaseCount++ < MAX_CONFLICTS) {
                    // Each release alone convicts 2k - n voters of an unvoided spend.
                    completed.add(record);
                }
            }
        }
        return completed;
    }

    /** Returns whether another spend or a release has consumed a coin of {@code range}. */
    public boolean isOverlapped(OverlapMethods.VotedRange range) {
        LockEntry lock = locks.find(range.input().lockId());
        return lock != null
                && findOverlaps(lock, range.input(), 1).stream().anyMatch(record -> !record.isRecordOf(range));
    }

    /** Returns the maximal ranges of {@code input} that no spend has consumed, in ascending order. */
    public List<Input> findUnspentRanges(LockEntry lock, Input input) {
        IntervalSet spent = lock.spentCoins().ranges();
        TreeMap<Long, Long> endsByStart = new TreeMap<>();
        if (!spent.overlaps(input.offset(), input.end())) {
            return List.of(input);
        } else if (lock.spentCoins().isExact()) {
            for (int index = spent.countIntervalsBelow(input.offset());
                    index < spent.getIntervalCount() && spent.getStart(index) < input.end();
                    index++) {
                endsByStart.put(spent.getStart(index), spent.getEnd(index));
            }
        } else {
            // Some gaps were merged away, and only the history shows them.
            findOverlaps(lock, input, Integer.MAX_VALUE).forEach(range -> endsByStart.put(range.offset(), range.end()));
        }
        List<Input> unspent = new ArrayList<>();
        long offset = input.offset();
        for (Map.Entry<Long, Long> range : endsByStart.headMap(input.end()).entrySet()) {
            if (range.getKey() > offset) {
                unspent.add(new Input(input.lockId(), offset, range.getKey() - offset));
            }
            offset = Math.max(offset, range.getValue());
        }
        if (offset < input.end()) {
            unspent.add(new Input(input.lockId(), offset, input.end() - offset));
        }
        return unspent;
    }

    /** Consumes the inputs, all of which are unspent ranges of live locks. */
    public void recordSettlement(Arrival arrival, List<LockEntry> inputLocks, Decision decision) {
        for (int index = 0; index < inputLocks.size(); index++) {
            consumeRange(
                    arrival, inputLocks.get(index), arrival.getSpend().inputs().get(index), decision);
        }
    }

    /** Consumes {@code ranges}, which {@link #findUnspentRanges} returned for the live {@code lock}. */
    public void recordPartialSettlement(Arrival arrival, LockEntry lock, List<Input> ranges, Decision decision) {
        for (Input range : ranges) {
            consumeRange(arrival, locks.getEntry(lock.row()), range, decision);
        }
    }

    /** Like {@link #recordPartialSettlement}, for the release at {@code index} of the command at {@code logPosition}. */
    public void recordRelease(long partitionKey, LockEntry lock, List<Input> ranges, long logPosition, int index) {
        for (Input range : ranges) {
            var record = new SpendHistory.SpentRange(
                    Statement.RELEASED,
                    range.offset(),
                    range.amount(),
                    batch.decide(Outcome.APPLIED),
                    logPosition,
                    index,
                    MemberSet.EMPTY);
            storeRecord(partitionKey, locks.getEntry(lock.row()), range, record);
        }
    }

    /** Requires ascending {@code ranges} that are not adjacent. */
    public static IntervalSet toIntervalSet(List<Input> ranges) {
        return IntervalSet.ofBounds(ranges.stream()
                .flatMapToLong(range -> LongStream.of(range.offset(), range.end()))
                .toArray());
    }

    public SpendAnnotation getAnnotation(Spend spend, LockEntry firstLock) {
        SpendAnnotation annotation =
                firstLock.annotations() == LockEntry.Annotations.NONE ? null : findListedAnnotation(spend.id());
        if (annotation == null
                && locks.mayHaveStoredAnnotation(firstLock.row(), spend.inputs().getFirst())) {
            annotation = findStoredAnnotation(spend.id());
        }
        return annotation == null ? new SpendAnnotation() : annotation;
    }

    /** Returns null for a spend of another partition too. */
    public @Nullable SpendAnnotation findAnnotation(Hash spendId) {
        SpendAnnotation annotation = findListedAnnotation(spendId);
        return annotation == null ? findStoredAnnotation(spendId) : annotation;
    }

    /** Returns null unless the spend is in the {@link VoidedSpends}. Such a spend has no certificate, so its reversal is all that is known. */
    public @Nullable SpendAnnotation findListedAnnotation(Hash spendId) {
        VoidedSpends.Entry entry = voidedSpends.findEntry(spendId);
        if (entry == null) {
            return null;
        }
        SpendAnnotation annotation = new SpendAnnotation();
        annotation.reversal = new Decision(Outcome.VOIDED, entry.reversalHeight());
        return annotation;
    }

    private @Nullable SpendAnnotation findStoredAnnotation(Hash spendId) {
        return historyIndex.find(HistoryIndex.Kind.SPEND_ANNOTATION, spendId, SpendAnnotation::readFrom);
    }

    public void putAnnotation(Spend spend, SpendAnnotation annotation) {
        replaceAnnotation(spend.id(), annotation);
        Input input = spend.inputs().getFirst();
        int row = locks.findRow(input.lockId());
        if (row != RowIndex.NO_ROW) {
            // Before version 5, release 0.4.0 may load the snapshot.
            boolean isListedOrConsumed = batch.isVersion5()
                    && (voidedSpends.findEntry(spend.id()) != null || locks.overlapsSpentCoins(row, input));
            locks.markSpendAnnotation(row, input.offset(), isListedOrConsumed);
        }
    }

    /** Removes a spend from the {@link VoidedSpends}, if it is there. It makes no lookup, so it may follow a change. */
    public void unlistSpend(Hash spendId) {
        VoidedSpends.Entry entry = voidedSpends.removeSpend(spendId);
        if (entry != null) {
            Input input = entry.inputs().getFirst();
            int row = locks.findRow(input.lockId());
            if (row != RowIndex.NO_ROW && !locks.overlapsSpentCoins(row, input)) {
                locks.markSpendAnnotation(row, input.offset(), /* isListedOrConsumed= */ false);
            }
        }
    }

    /** Returns whether memory alone shows that a certificate can still consume all coins of {@code input}. */
    public boolean isOpen(Input input) {
        int row = locks.findRow(input.lockId());
        return row != RowIndex.NO_ROW
                && batch.getTimeMillis() <= locks.getFallbackTimeMillis(row)
                && !locks.overlapsSpentCoins(row, input);
    }

    /** Requires that the spend already has an annotation. */
    public void replaceAnnotation(Hash spendId, SpendAnnotation annotation) {
        historyIndex.put(HistoryIndex.Kind.SPEND_ANNOTATION, spendId, annotation);
    }

    private void consumeRange(Arrival arrival, LockEntry lock, Input range, Decision decision) {
        Spend spend = arrival.getSpend();
        // The history file of the first release has no masks, and a replay of its log must lead to the same decisions.
        MemberSet voters = batch.isVersion2() ? arrival.getVoters() : MemberSet.EMPTY;
        SpendHistory.SpentRange record = new SpendHistory.SpentRange(
                spend.id(), range.offset(), range.amount(), decision, arrival.logPosition(), arrival.index(), voters);

        storeRecord(spend.partitionKey(), lock, range, record);
    }

    private void storeRecord(long partitionKey, LockEntry lock, Input range, SpendHistory.SpentRange record) {
        locks.spend(lock, range, spendHistory.add(lock.historyCursor(), record, isRightmost(lock, range)));
        spendFeed.add(partitionKey, record.spendId(), range, lock.terms());
    }

    /** Loads what consuming {@code range} reads. {@code isFirst} if the command consumes no earlier range of {@code lock}. */
    public void prefetchConsumption(LockEntry lock, Input range, boolean isFirst) {
        if (isFirst && isRightmost(lock, range)) {
            spendHistory.prefetchAppends(lock.historyCursor(), 1);
        } else if (!isFirst || !SpendHistory.fitsLastLeaf(lock.historyCursor(), range.offset(), 1)) {
            spendHistory.prefetchInsertion(
                    lock.historyCursor(), range.offset(), isFirst ? 1 : SpendHistory.LEAF_CAPACITY);
        }
    }

    /** Loads what consuming {@code rangeCount} ascending ranges, above all spent coins of a lock, reads. */
    public void prefetchAppends(SpendHistory.Cursor cursor, int rangeCount) {
        spendHistory.prefetchAppends(cursor, rangeCount);
    }

    /** Loads what consuming a range at {@code offset} reads, which is one of {@code rangeCount} ranges of its lock that are consumed in any order. */
    public void prefetchInsertion(SpendHistory.Cursor cursor, long offset, int rangeCount) {
        spendHistory.prefetchInsertion(cursor, offset, rangeCount);
    }

    /** Loads what consuming {@code ranges} in any order reads. */
    public void prefetchConsumption(LockEntry lock, List<Input> ranges) {
        DataNotLoaded.forEach(ranges, range -> prefetchConsumption(lock, range, /* isFirst= */ false));
    }

    private static boolean isRightmost(LockEntry lock, Input range) {
        return range.offset() >= lock.spentCoins().ranges().getHighestEnd();
    }

    public List<SpendHistory.SpentRange> findOverlaps(LockEntry lock, Input input, int maxCount) {
        return lock.spentCoins().ranges().overlaps(input.offset(), input.end())
                ? spendHistory.findOverlaps(lock.historyCursor(), input, maxCount)
                : List.of();
    }
}
