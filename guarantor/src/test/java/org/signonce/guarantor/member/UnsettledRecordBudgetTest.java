package org.signonce.guarantor.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

class UnsettledRecordBudgetTest {
    private static final int FULL_TABLE_RECORD_COUNT = 10;

    private final RecordTable table = new RecordTable(new NetworkId(Hash.ZERO), 1);
    private final UnsettledRecordBudget budget =
            new UnsettledRecordBudget(table, 1_000_000, FULL_TABLE_RECORD_COUNT * 4_096L);
    private final List<SpendRecord> spends = new ArrayList<>();

    @Test
    void tableThatIsFullOfSingleCoinsKeepsALargerRecordWithinItsBound() {
        addSpendOfNewLock(280, 0);
        for (long second = 0; second < 1_000; second += 5) {
            for (int count = 0; count < 100; count++) {
                addSpendOfNewLock(1, second);
            }
            runSweep(second);
        }
        runSweep(1_060);
        runSweep(1_065);

        assertThat(spends)
                .filteredOn(spend -> table.findConflictingLock(spend.ranges().getFirst(), spend.spendId()) == null)
                .contains(spends.getFirst())
                .hasSize(FULL_TABLE_RECORD_COUNT);
    }

    private void addSpendOfNewLock(long amount, long timeSeconds) {
        var range = new SpendRecord.Range(new LockKey(1, spends.size(), 0), Long.MAX_VALUE, 0, amount);
        spends.add(new SpendRecord(new Hash(1, 1, 1, spends.size()), List.of(range)));
        table.addSpend(spends.getLast(), timeSeconds);
    }

    private void runSweep(long nowSeconds) {
        List<LockKey> dueLocks = new ArrayList<>();
        budget.startSweep();
        table.sweep(KeyRange.ALL, 0, nowSeconds, Integer.MAX_VALUE, _ -> {}, dueLocks::add);
        dueLocks.forEach(lock -> budget.limitRecords(lock, IntervalSet.EMPTY, nowSeconds));
    }
}
