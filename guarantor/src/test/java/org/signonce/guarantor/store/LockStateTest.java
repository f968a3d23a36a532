package org.signonce.guarantor.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

class LockStateTest {
    private final Random random = new Random(1);
    private final LockState state = new LockState();

    @Test
    void keepsAllRecordsOfTheLastMinuteAndThenTheSixteenNewest() {
        List<Hash> spendIds = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            spendIds.add(Hash.createRandom(random));
            // Arrival order is the reverse of offset order.
            state.addRecord(99 - index, 100 - index, spendIds.getLast(), 1_000 + index / 2);
        }

        state.compact(1_060);
        assertThat(state.getRecordCount()).isEqualTo(100);
        state.compact(1_200);

        for (int index = 0; index < 100; index++) {
            assertThat(state.conflictsWith(99 - index, 100 - index, spendIds.get(index)))
                    .isEqualTo(index < 84);
        }
        assertThat(state.getIntervalCount()).isOne();
    }

    @Test
    void keepsGapsSignableUntilTheIntervalCapClosesTheLowest() {
        int spendCount = LockState.MIN_EXACT_RECORDS + LockState.MAX_INTERVALS + 1;
        for (long index = 0; index < spendCount; index++) {
            state.addRecord(2 * index + 1, 2 * index + 2, Hash.createRandom(random), index);
        }

        state.compact(1_000);

        assertThat(LongStream.range(0, spendCount).filter(gap -> state.conflictsWith(2 * gap, 2 * gap + 1, Hash.ZERO)))
                .containsExactly(1L);
    }

    @Test
    void boundsTheRecordsOfALockThatIsSpentThousandsOfTimesInASecond() {
        for (long offset = 0; offset < 20_000; offset++) {
            state.addRecord(offset, offset + 1, new Hash(offset, 0, 0, 0), 5);
            state.compact(5);
        }

        assertThat(state.getRecordCount()).isBetween(3_000, LockState.MAX_EXACT_RECORDS);
        assertThat(state.conflictsWith(19_000, 19_001, new Hash(19_000, 0, 0, 0)))
                .isFalse();
        assertThat(state.getCoveredAmount()).isEqualTo(20_000);
    }

    @Test
    void refusesBothSpendsAfterAUnionOfConflictingRecords() {
        Hash firstId = Hash.createRandom(random);
        Hash secondId = Hash.createRandom(random);

        state.addRecord(0, 10, firstId, 0);
        state.addRecord(5, 20, secondId, 0);

        assertThat(state.conflictsWith(0, 10, firstId)).isTrue();
        assertThat(state.conflictsWith(5, 20, secondId)).isTrue();
        assertThat(state.conflictsWith(20, 21, secondId)).isFalse();
    }

    /** Compares random additions, unions, compactions and encodings with a list of everything that was added. */
    @Test
    void neverAdmitsASpendThatOverlapsAnother() {
        record Added(long start, long end, Hash spendId) {}
        for (int run = 0; run < 100; run++) {
            LockState[] replicas = {new LockState(), new LockState()};
            List<Added> history = new ArrayList<>();
            for (long second = 0; second < 200; second++) {
                long start = random.nextInt(2_000);
                Added added = new Added(start, start + 1 + random.nextInt(8), Hash.createRandom(random));
                history.add(added);
                LockState replica = replicas[random.nextInt(2)];
                replica.addRecord(added.start(), added.end(), added.spendId(), second);
                replica.compact(second);
            }
            replicas[0].addAll(replicas[1]);
            replicas[0].compact(random.nextInt(300));
            ByteWriter writer = new ByteWriter();
            replicas[0].write(writer);
            state.read(new ByteReader(new NetworkId(Hash.ZERO), writer.toByteArray()));

            for (Added added : history) {
                boolean overlapsAnother = history.stream()
                        .anyMatch(other ->
                                !other.equals(added) && other.start() < added.end() && added.start() < other.end());
                assertThat(state.conflictsWith(added.start(), added.end(), added.spendId()) || !overlapsAnother)
                        .isTrue();
                assertThat(LongStream.range(added.start(), added.end()))
                        .allMatch(coin -> state.conflictsWith(coin, coin + 1, Hash.ZERO));
            }
            assertThat(state.getCoveredAmount())
                    .isEqualTo(LongStream.range(0, 2_010)
                            .filter(coin -> state.conflictsWith(coin, coin + 1, Hash.ZERO))
                            .count());
        }
    }
}
