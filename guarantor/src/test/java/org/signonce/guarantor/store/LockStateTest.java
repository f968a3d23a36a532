package org.signonce.guarantor.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Statement;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

class LockStateTest {
    private static final IntervalSet ALL_COINS = IntervalSet.ofBounds(0, Long.MAX_VALUE);

    private final Random random = new Random(1);
    private final LockState state = new LockState();

    @Test
    void keepsAllRecordsOfTheLastMinuteAndThenTheNewestUnsettledOnes() {
        List<Hash> spendIds = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            spendIds.add(Hash.createRandom(random));
            // Arrival order is the reverse of offset order.
            state.addRecord(99 - index, 100 - index, spendIds.getLast(), 1_000 + index / 2);
        }

        state.coalesceOldRecords(ALL_COINS, 1_060, LockState.UNLIMITED);
        assertThat(state.getRecordCount()).isEqualTo(100);
        state.coalesceOldRecords(IntervalSet.EMPTY, 1_200, 16);

        for (int index = 0; index < 100; index++) {
            assertThat(state.conflictsWith(99 - index, 100 - index, spendIds.get(index)))
                    .isEqualTo(index < 84);
        }
        state.coalesceOldRecords(ALL_COINS, 1_200, LockState.UNLIMITED);
        assertThat(state.getRecordCount()).isZero();
        assertThat(state.getIntervalCount()).isOne();
    }

    /** This operator voted for the even coins, and the spends of the coins 10 and 21 have not settled. */
    @Test
    void keepsTheRecordsAndGapsOfUnsettledSpends() {
        for (long coin = 0; coin < 10_000; coin += 2) {
            state.addRecord(coin, coin + 1, new Hash(coin, 0, 0, 0), coin);
        }

        state.coalesceOldRecords(IntervalSet.ofBounds(0, 10, 11, 21, 22, 10_000), 20_000, LockState.UNLIMITED);
        state.enforceLimits();

        assertThat(LongStream.range(0, 9_900)
                        .filter(coin -> !state.conflictsWith(coin, coin + 1, new Hash(coin, 0, 0, 0))))
                .containsExactly(9L, 10L, 11L, 21L);
        assertThat(state.conflictsWith(10, 11, Hash.ZERO)).isTrue();
        assertThat(state.getRecordCount()).isEqualTo(1);
        assertThat(state.getIntervalCount()).isEqualTo(3);
    }

    @Test
    void keepsGapsSignableUntilTheIntervalCapClosesTheLowest() {
        int spendCount = LockState.MAX_INTERVALS + 1;
        for (long index = 0; index < spendCount; index++) {
            state.addRecord(2 * index + 1, 2 * index + 2, Hash.createRandom(random), index);
        }

        state.coalesceOldRecords(IntervalSet.EMPTY, 10_000, 0);
        state.enforceLimits();

        assertThat(LongStream.range(0, spendCount).filter(gap -> state.conflictsWith(2 * gap, 2 * gap + 1, Hash.ZERO)))
                .containsExactly(1L);
    }

    @Test
    void boundsTheRecordsOfALockThatIsSpentThousandsOfTimesInASecond() {
        for (long offset = 0; offset < 50_000; offset++) {
            state.addRecord(offset, offset + 1, new Hash(offset, 0, 0, 0), 5);
            state.enforceLimits();
        }

        assertThat(state.getRecordCount()).isBetween(24_000, LockState.MAX_EXACT_RECORDS);
        assertThat(state.conflictsWith(26_000, 26_001, new Hash(26_000, 0, 0, 0)))
                .isFalse();
        assertThat(state.getCoveredAmount()).isEqualTo(50_000);

        state.coalesceOldRecords(ALL_COINS, 5, LockState.UNLIMITED);
        assertThat(state.getRecordCount()).isEqualTo(LockState.MAX_RECENT_RECORDS);
    }

    @Test
    void mergesMarksByOrInEitherOrderAndEncodesThem() {
        Hash spendId = Hash.createRandom(random);
        LockState unmarked = new LockState();
        for (LockState copy : List.of(state, unmarked)) {
            copy.addRecord(0, 10, spendId, 7);
            copy.addRecord(10, 20, spendId, 8);
        }
        state.markRecord(0, 10, spendId);

        assertThat(state.addAll(unmarked)).isFalse();
        assertThat(unmarked.addAll(state)).isTrue();
        ByteWriter writer = new ByteWriter();
        unmarked.write(writer);
        LockState decoded = new LockState();
        decoded.read(new ByteReader(new NetworkId(Hash.ZERO), writer.toByteArray()));

        assertThat(List.of(state, decoded))
                .allMatch(copy -> copy.isMarked(0, 10, spendId) && !copy.isMarked(10, 20, spendId));
        assertThat(decoded.getLastRecordSeconds()).isEqualTo(8);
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
                replica.coalesceOldRecords(
                        drawSpentRanges(), second, random.nextInt(20) == 0 ? random.nextInt(20) : LockState.UNLIMITED);
            }
            replicas[0].addAll(replicas[1]);
            replicas[0].coalesceOldRecords(drawSpentRanges(), random.nextInt(300), LockState.UNLIMITED);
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

    /** The ranges are unrelated to the records, as those of a lying ledger would be. */
    private IntervalSet drawSpentRanges() {
        return IntervalSet.ofBounds(random.longs(0, 2_000)
                .distinct()
                .limit(2L * random.nextInt(20))
                .sorted()
                .toArray());
    }

    /** A primary logged the spend without voting and failed, and its successor released the coins. */
    @Test
    void unionOfASpendAndAReleaseStillDeniesOtherSpends() {
        LockState successor = new LockState();
        state.addRecord(0, 100, Hash.createRandom(random), 1_000);
        successor.addRecord(0, 100, Statement.RELEASED, 1_007);

        state.addAll(successor);

        assertThat(state.conflictsWith(0, 100, Hash.createRandom(random))).isTrue();
        assertThat(state.findOverlappingSpend(0, 100)).isNotNull();
    }
}
