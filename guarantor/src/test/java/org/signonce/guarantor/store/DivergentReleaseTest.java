package org.signonce.guarantor.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Statement;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** One member of a shard can hold an unacknowledged spend where the others hold a release. */
class DivergentReleaseTest {
    @Test
    void unionWithAnUnacknowledgedSpendKeepsTheDenial() {
        RecordTable table = new RecordTable(new NetworkId(Hash.ZERO), 1);
        var range = new SpendRecord.Range(LockKey.of(0, new Hash(1, 2, 3, 4)), 1_000_000, 0, 100);
        table.addSpend(new SpendRecord(Statement.RELEASED, List.of(range)), 1);
        assertThat(ReleasedRecords.listEntries(table, range)).hasSize(1);

        table.addSpend(new SpendRecord(new Hash(5, 6, 7, 8), List.of(range)), 1);

        List<Statement.Entry> entries = ReleasedRecords.listEntries(table, range);
        assertThat(entries).isNotEmpty();
    }

    /** Either spend may have had the vote, so no statement may deny one. */
    @Test
    void unionOfTwoSpendsDeniesNeither() {
        RecordTable table = new RecordTable(new NetworkId(Hash.ZERO), 1);
        var range = new SpendRecord.Range(LockKey.of(0, new Hash(1, 2, 3, 4)), 1_000_000, 0, 100);

        table.addSpend(new SpendRecord(new Hash(5, 6, 7, 8), List.of(range)), 1);
        table.addSpend(new SpendRecord(new Hash(6, 7, 8, 9), List.of(range)), 2);

        assertThat(ReleasedRecords.listEntries(table, range)).isEmpty();
    }
}
