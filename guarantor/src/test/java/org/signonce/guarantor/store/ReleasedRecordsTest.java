package org.signonce.guarantor.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Statement;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

class ReleasedRecordsTest {
    private static final LockKey LOCK = LockKey.of(1, new Hash(2, 3, 4, 5));
    private static final Hash FAILED_SPEND_ID = new Hash(1, 1, 1, 1);
    private static final Hash SETTLED_SPEND_ID = new Hash(2, 2, 2, 2);

    private final RecordTable table = new RecordTable(new NetworkId(Hash.ZERO), 1);

    @Test
    void settledSpendLeavesTheOtherCoinsOfAnOverlappedRecordInStatements() {
        table.addSpend(new SpendRecord(FAILED_SPEND_ID, List.of(createRange(0, 100))), 1_000);
        assertThat(ReleasedRecords.listEntries(table, createRange(0, 90))).isNotEmpty();

        ReleasedRecords.createConsumedRecords(table, createRange(90, 120), SETTLED_SPEND_ID)
                .forEach(record -> table.addSpend(record, 1_001));

        assertThat(ReleasedRecords.listEntries(table, createRange(0, 90)))
                .containsExactly(new Statement.Entry(0, 90, FAILED_SPEND_ID));
        assertThat(table.findConflictingLock(createRange(0, 100), FAILED_SPEND_ID))
                .isNotNull();
    }

    private static SpendRecord.Range createRange(long start, long end) {
        return new SpendRecord.Range(LOCK, 10_000_000, start, end);
    }
}
