package org.signonce.ledger.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.Input;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.Hash;

/** Looks up and annotates what has happened to a spend. Its first input's lock is where both are found. */
final class SpendBook {
    /** Bounds the earlier certificates that one conflicting spend is compared with. */
    private static final int MAX_CONFLICTS = 4;

    private final LockTable locks;
    private final SpendHistory spendHistory;
    private final HistoryIndex historyIndex;
    private final SpendFeed spendFeed;

    SpendBook(LockTable locks, SpendHistory spendHistory, HistoryIndex historyIndex, SpendFeed spendFeed) {
        this.locks = locks;
        this.spendHistory = spendHistory;
        this.historyIndex = historyIndex;
        this.spendFeed = spendFeed;
    }

    /** Adds the lock of each input to {@code inputLocks} and returns null, or returns why an input is invalid. */
    @Nullable
    Outcome resolveInputs(Spend spend, List<LockEntry> inputLocks) {
        for (Input input : spend.inputs()) {
            LockEntry lock = locks.find(input.lockId());
            if (lock == null) {
                return Outcome.UNKNOWN_LOCK;
            }
            RefusalCode refusal = SpendValidator.checkInput(
                    spend, input, lock.terms().owner(), lock.terms().committeeId(), lock.amount());
            if (refusal != null) {
                return Outcome.fromRefusal(refusal);
            }
            inputLocks.add(lock);
        }
        return null;
    }

    /** Returns the decision on the spend's certificate, or null if none has taken effect. */
    @Nullable
    Decision findCertificateDecision(Spend spend, LockEntry firstLock, SpendNote note) {
        if (note.claim() != null) {
            return note.claim();
        }
        // Settled ranges are disjoint, so a settled spend is the only one that overlaps its own input.
        List<SpendHistory.SpentRange> records =
                findOverlaps(firstLock, spend.inputs().getFirst(), 1);
        return !records.isEmpty() && records.getFirst().spendId().equals(spend.id())
                ? records.getFirst().decision()
                : null;
    }

    /** Returns one record for each of up to {@link #MAX_CONFLICTS} other settled spends that overlap {@code spend}. */
    List<SpendHistory.SpentRange> findConflicts(Spend spend, List<LockEntry> inputLocks) {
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

    /** Consumes the inputs, all of which are unspent ranges of live locks. */
    void recordSettlement(
            Spend spend, List<LockEntry> inputLocks, Decision decision, long logPosition, int bundleIndex) {
        for (int index = 0; index < inputLocks.size(); index++) {
            Input input = spend.inputs().get(index);
            LockEntry lock = inputLocks.get(index);
            SpendHistory.SpentRange record = new SpendHistory.SpentRange(
                    spend.id(), input.offset(), input.amount(), decision, logPosition, bundleIndex);
            boolean isRightmost = input.offset() >= lock.spentCoins().ranges().getHighestEnd();
            locks.spend(lock, input, spendHistory.add(lock.historyCursor(), record, isRightmost));
            spendFeed.add(spend, input, lock.terms());
        }
    }

    SpendNote getNote(Spend spend, LockEntry firstLock) {
        SpendNote note = firstLock.hasSpendNotes()
                ? historyIndex.find(HistoryIndex.Kind.SPEND_NOTE, spend.id(), SpendNote::readFrom)
                : null;
        return Objects.requireNonNullElse(note, SpendNote.EMPTY);
    }

    void putNote(Spend spend, LockEntry firstLock, SpendNote note) {
        historyIndex.put(HistoryIndex.Kind.SPEND_NOTE, spend.id(), note);
        if (firstLock.isLive()) {
            locks.markSpendNotes(firstLock.row());
        }
    }

    private List<SpendHistory.SpentRange> findOverlaps(LockEntry lock, Input input, int maxCount) {
        return lock.spentCoins().ranges().overlaps(input.offset(), input.end())
                ? spendHistory.findOverlaps(lock.historyCursor(), input, maxCount)
                : List.of();
    }
}
