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
        List<Statement.Entry> entries = new ArrayList<>();
        long offset = range.start();
        for (RecordedRange recorded : page.records()) {
            if (offset < recorded.start()) {
                entries.add(new Statement.Entry(offset, recorded.start(), Statement.RELEASED));
            }
            Hash spendId = recorded.spendId();
            if (spendId != null && !spendId.equals(Hash.ZERO)) {
                entries.add(new Statement.Entry(recorded.start(), recorded.end(), spendId));
            }
            offset = recorded.end();
        }
        if (offset < range.end() && !page.hasMore()) {
            entries.add(new Statement.Entry(offset, range.end(), Statement.RELEASED));
        }
        return entries.subList(0, Math.min(entries.size(), Statement.MAX_ENTRIES));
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
