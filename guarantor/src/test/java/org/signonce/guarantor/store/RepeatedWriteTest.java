package org.signonce.guarantor.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** A record that a table already has may get its vote only with a later write, so each kind of write must reach the copies. */
class RepeatedWriteTest {
    private static final SpendRecord SPEND =
            new SpendRecord(Hash.ZERO, List.of(new SpendRecord.Range(new LockKey(1, 2, 3), 1_000, 0, 10)));

    private final RecordTable table = new RecordTable(new NetworkId(Hash.ZERO), 0);
    private long firstSequence;

    @BeforeEach
    void addFirstRecord() {
        table.addSpend(SPEND, 0);
        firstSequence = table.getSequence();
        assertThat(readChanges(firstSequence).lockCount()).isZero();
    }

    @Test
    void countsARepeatedSpendAsAChange() {
        table.addSpend(SPEND, 0);

        assertThat(readChanges(firstSequence).lockCount()).isOne();
    }

    @Test
    void countsARepeatedPageAsAChange() {
        table.addLocks(readChanges(0));

        assertThat(readChanges(firstSequence).lockCount()).isOne();
    }

    @Test
    void countsACommitOfAStoredRecordAsAChange() {
        table.raiseSequences(List.of(SPEND));

        assertThat(readChanges(firstSequence).lockCount()).isOne();
    }

    private LogEntry.Page readChanges(long afterSequence) {
        return table.readPage(KeyRange.ALL, afterSequence, ScanCursor.START, 1 << 10, 0)
                .locks();
    }
}
