package org.signonce.guarantor.store;

import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.guarantor.RecordPage;
import org.signonce.protocol.api.guarantor.RecordedRange;
import org.signonce.protocol.crypto.Hash;

/** Computes the records that a release causes. The caller adds them to the table in the same step. */
public final class ReleasedRecords {
    private ReleasedRecords() {}

    /**
     * Returns the lowest entries of a statement about {@code range}: its exact records, and {@code RELEASED} for its gaps.
     * An interval and a record with the zero ID stand for forgotten spends, which may have had a vote, so they deny nothing.
     */
    public static List<Statement.Entry> listEntries(RecordTable table, SpendRecord.Range range) {
        RecordPage page = listRanges(table, range, Statement.MAX_ENTRIES);
        return listEntries(page.records(), page.hasMore(), range, /* listsSpends= */ true, Statement.MAX_ENTRIES);
    }

    /** Like {@link #listEntries}, for up to {@code maxCount} entries. It passes any number of records that it does not list. */
    public static List<Statement.Entry> listRecalledEntries(
            RecordTable table, SpendRecord.Range range, boolean listsSpends, int maxCount) {
        LockState state = table.findLock(range.lock());
        List<RecordedRange> records =
                state == null ? List.of() : state.listRanges(range.start(), range.end(), state.getRecordCount());
        return listEntries(records, /* hasMore= */ false, range, listsSpends, maxCount);
    }

    /** Returns how many of the lowest {@code entries} the lock can record without exceeding its limit of records. */
    public static int countFittingEntries(RecordTable table, LockKey lock, List<Statement.Entry> entries) {
        LockState state = table.findLock(lock);
        if (state == null) {
            return entries.size();
        }
        int freeCount = LockState.MAX_EXACT_RECORDS - state.getRecordCount();
        for (int index = 0; index < entries.size(); index++) {
            Statement.Entry entry = entries.get(index);
            if (state.findOverlappingSpend(entry.start(), entry.end()) == null && freeCount-- <= 0) {
                return index;
            }
        }
        return entries.size();
    }

    /** Returns the record whose union coalesces every spend below {@code range}, which must not start at 0. */
    public static SpendRecord createCoalescingRecord(SpendRecord.Range range) {
        return createRecord(range, new Statement.Entry(0, range.start(), Hash.ZERO), /* isMarked= */ false);
    }

    private static List<Statement.Entry> listEntries(
            List<RecordedRange> records, boolean hasMore, SpendRecord.Range range, boolean listsSpends, int maxCount) {
        List<Statement.Entry> entries = new ArrayList<>();
        long offset = range.start();
        for (RecordedRange recorded : records) {
            if (offset < recorded.start()) {
                entries.add(new Statement.Entry(offset, recorded.start(), Statement.RELEASED));
            }
            Hash spendId = recorded.spendId();
            if (spendId != null && (listsSpends ? !spendId.equals(Hash.ZERO) : spendId.equals(Statement.RELEASED))) {
                entries.add(new Statement.Entry(recorded.start(), recorded.end(), spendId));
            }
            offset = recorded.end();
        }
        if (offset < range.end() && !hasMore) {
            entries.add(new Statement.Entry(offset, range.end(), Statement.RELEASED));
        }
        return entries.subList(0, Math.min(entries.size(), maxCount));
    }

    public static SpendRecord createRecord(SpendRecord.Range range, Statement.Entry entry, boolean isMarked) {
        return new SpendRecord(
                entry.spendId(),
                List.of(new SpendRecord.Range(range.lock(), range.fallbackTimeMillis(), entry.start(), entry.end())),
                isMarked);
    }

    /**
     * Returns records with which no other spend gets a vote for {@code range}, which the ledger has consumed under {@code
     * spendId}. A union would turn each overlapping record into an interval, whose other coins could never be released. So
     * a release only marks the records of spends, and a settled spend leaves {@code RELEASED} records as they are.
     */
    public static List<SpendRecord> createConsumedRecords(RecordTable table, SpendRecord.Range range, Hash spendId) {
        boolean isRelease = spendId.equals(Statement.RELEASED);
        LockState state = table.findConflictingLock(range, spendId);
        if (state == null) {
            return List.of(new SpendRecord(spendId, List.of(range)));
        }
        List<SpendRecord> records = new ArrayList<>();
        long offset = range.start();
        for (RecordedRange recorded : state.listRanges(range.start(), range.end(), LockState.MAX_EXACT_RECORDS)) {
            Hash recordedId = recorded.spendId();
            if (recordedId != null && (isRelease || recordedId.equals(Statement.RELEASED))) {
                if (offset < recorded.start()) {
                    records.add(createRecord(range, new Statement.Entry(offset, recorded.start(), spendId), false));
                }
                records.add(createRecord(
                        range,
                        new Statement.Entry(recorded.start(), recorded.end(), recordedId),
                        !recordedId.equals(Statement.RELEASED)));
                offset = recorded.end();
            }
        }
        if (offset < range.end()) {
            records.add(createRecord(range, new Statement.Entry(offset, range.end(), spendId), false));
        }
        return records;
    }

    private static RecordPage listRanges(RecordTable table, SpendRecord.Range range, int maxCount) {
        LockState state = table.findLock(range.lock());
        return state == null
                ? new RecordPage(List.of(), false)
                : state.listRecords(range.start(), range.end(), maxCount);
    }
}
