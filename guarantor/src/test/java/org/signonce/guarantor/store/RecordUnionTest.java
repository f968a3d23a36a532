package org.signonce.guarantor.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Statement;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;

/** Compares unions of overlapping records, in random order and with repetitions, with their definition for each coin. */
class RecordUnionTest {
    private static final int COIN_COUNT = 24;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void namesTheOnlySpendOfEachCoinAndVotesOnlyForUncontestedSpends() {
        for (int run = 0; run < 5_000; run++) {
            List<Statement.Entry> entries = drawEntries();
            LockState state = mergeReplicas(entries);

            long coveredAmount = 0;
            for (long coin = 0; coin < COIN_COUNT; coin++) {
                List<Hash> recordIds = listRecordIds(entries, coin, coin + 1);
                assertThat(state.conflictsWith(coin, coin + 1, Hash.ZERO)).isEqualTo(!recordIds.isEmpty());
                coveredAmount += recordIds.isEmpty() ? 0 : 1;
                if (recordIds.size() > 1) {
                    recordIds.remove(Statement.RELEASED);
                }
                assertThat(state.findOverlappingSpend(coin, coin + 1))
                        .as("coin %d of %s", coin, entries)
                        .isEqualTo(recordIds.size() == 1 ? recordIds.getFirst() : null);
            }
            assertThat(state.getCoveredAmount()).isEqualTo(coveredAmount);
            assertOnlyUncontestedSpendsGetVotes(state, entries);
        }
    }

    private static void assertOnlyUncontestedSpendsGetVotes(LockState state, List<Statement.Entry> entries) {
        for (Statement.Entry entry : entries) {
            if (!entry.spendId().equals(Statement.RELEASED)) {
                assertThat(state.conflictsWith(entry.start(), entry.end(), entry.spendId()))
                        .as("%s of %s", entry, entries)
                        .isEqualTo(listRecordIds(entries, entry.start(), entry.end())
                                        .size()
                                > 1);
            }
        }
    }

    private List<Statement.Entry> drawEntries() {
        return random.longs(random.nextInt(1, 8), 0, COIN_COUNT)
                .mapToObj(start -> new Statement.Entry(
                        start,
                        Math.min(COIN_COUNT, start + random.nextInt(1, 12)),
                        random.nextInt(3) == 0 ? Statement.RELEASED : Hash.createRandom(random)))
                .toList();
    }

    private LockState mergeReplicas(List<Statement.Entry> entries) {
        List<LockState> replicas = List.of(new LockState(), new LockState(), new LockState());
        for (Statement.Entry entry : entries) {
            random.ints(2, 0, replicas.size())
                    .forEach(index -> replicas.get(index)
                            .addRecord(entry.start(), entry.end(), entry.spendId(), random.nextInt(100)));
        }
        LockState state = new LockState();
        for (LockState replica : replicas) {
            boolean isContained = state.containsAll(replica);
            assertThat(state.addAll(replica)).isEqualTo(!isContained);
            ByteWriter writer = new ByteWriter();
            state.write(writer);
            state.read(new ByteReader(LoggedTable.NETWORK_ID, writer.toByteArray()));
        }
        assertThat(replicas).allMatch(state::containsAll).noneMatch(state::addAll);
        return state;
    }

    private static List<Hash> listRecordIds(List<Statement.Entry> entries, long start, long end) {
        return new ArrayList<>(entries.stream()
                .filter(entry -> entry.overlaps(start, end))
                .map(Statement.Entry::spendId)
                .distinct()
                .toList());
    }
}
