package org.signonce.guarantor.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.guarantor.store.LoggedTable.NETWORK_ID;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.api.guarantor.RecordedRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;

/** Release 0.3.0 could forget the coins below a lock's highest interval, and record other spends of them. */
class PageRepairTest {
    private static final LockKey LOCK = new LockKey(1, 2, 3);

    private final SplittableRandom random = new SplittableRandom(1);
    private final LoggedTable earlierVersion = new LoggedTable(random);
    private final LoggedTable node = new LoggedTable(random);

    @Test
    void coversGapsAndRecordsBelowTheHighestInterval() {
        addRecord(earlierVersion, 10, 20);
        addInterval(earlierVersion, 30, 40);
        addRecord(earlierVersion, 50, 60);
        addInterval(earlierVersion, 600, 1_000);
        RecordedRange highestRecord = addRecord(earlierVersion, 1_010, 1_020);

        node.write(decodeAsEarlierVersion(readPage(earlierVersion)));

        assertThat(listRanges()).containsExactly(new RecordedRange(0, 1_000, null), highestRecord);
    }

    @Test
    void keepsALockWithoutIntervals() {
        RecordedRange onlyRecord = addRecord(earlierVersion, 10, 20);

        node.write(decodeAsEarlierVersion(readPage(earlierVersion)));

        assertThat(listRanges()).containsExactly(onlyRecord);
    }

    @Test
    void keepsLaterGapsAcrossCheckpointsAndRestarts() {
        addInterval(earlierVersion, 600, 1_000);
        node.write(decodeAsEarlierVersion(readPage(earlierVersion)));
        RecordedRange laterRecord = addRecord(node, 1_010, 1_020);
        addInterval(node, 2_000, 3_000);

        node.writeCheckpointPage(1_000);
        node.restart();

        assertThat(listRanges())
                .containsExactly(new RecordedRange(0, 1_000, null), laterRecord, new RecordedRange(2_000, 3_000, null));
    }

    @Test
    void detectsADamagedCopyWhoseTotalsEqualThoseOfItsSource() {
        addInterval(node, 0, 400);
        addRecord(node, 990, 1_000);
        addInterval(earlierVersion, 590, 1_000);

        assertThat(earlierVersion.getTable().summarize(KeyRange.ALL, 0))
                .isEqualTo(node.getTable().summarize(KeyRange.ALL, 0));
        assertThat(earlierVersion.getTable().containsPage(readPage(node))).isFalse();
    }

    private RecordedRange addRecord(LoggedTable target, long start, long end) {
        var spend = new SpendRecord(Hash.createRandom(random), List.of(new SpendRecord.Range(LOCK, 9_000, start, end)));
        target.write(new LogEntry.Spends(0, 0, List.of(spend)));
        return new RecordedRange(start, end, spend.spendId());
    }

    private void addInterval(LoggedTable target, long start, long end) {
        addRecord(target, start, end);
        target.write(new LogEntry.Settlements(
                100, List.of(new LockSettlement.Spent(LOCK, IntervalSet.ofBounds(start, end)))));
    }

    private List<RecordedRange> listRanges() {
        return node.getTable()
                .findLock(LOCK)
                .listRecords(0, Long.MAX_VALUE, 100)
                .records();
    }

    private static LogEntry.Page readPage(LoggedTable source) {
        return source.getTable()
                .readPage(KeyRange.ALL, 0, ScanCursor.START, 1_000, 0)
                .locks();
    }

    private static LogEntry decodeAsEarlierVersion(LogEntry.Page page) {
        byte[] bytes = new ByteWriter().writeByte(1).writeByte(2).write(page).toByteArray();
        return new ByteReader(NETWORK_ID, bytes).readFully(LogEntry::readTagged);
    }
}
