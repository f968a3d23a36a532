package org.signonce.guarantor.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

class RecordTableTest {
    private static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);
    /** Spans four segments. */
    private static final long KEY_LIMIT = 4 << 22;

    private final Random random = new Random(1);
    private final RecordTable source = new RecordTable(NETWORK_ID, 1);
    private final RecordTable target = new RecordTable(NETWORK_ID, 2);
    private final List<LockKey> keys = IntStream.range(0, 2_000)
            .mapToObj(_ -> new LockKey(random.nextLong(KEY_LIMIT), random.nextLong(), random.nextLong()))
            .toList();
    private final Map<LockKey, Long> nextOffsets = new HashMap<>();

    @Test
    void copiesARangeWhileItChangesAndThenOnlyTheChanges() {
        KeyRange range = new KeyRange(1_200_000, 12_000_000);
        addRandomSpends(20_000);
        long firstSequence = source.getSequence();

        copyPass(range, 0, () -> addRandomSpends(1));
        assertThat(target.summarize(range, 0).covers(source.summarize(range, 0)))
                .isFalse();
        int deltaLockCount = copyPass(range, firstSequence, () -> {});

        assertThat(deltaLockCount).isBetween(1, 200);
        assertThat(target.summarize(KeyRange.ALL, 0)).isEqualTo(source.summarize(range, 0));
        assertOffsets(target, key -> range.contains(key.partitionKey()));
    }

    @Test
    void sweepsOnlyLocksOfTheRangeBelowTheFloorAndReusesTheirSlots() {
        KeyRange range = new KeyRange(1_200_000, 12_000_000);
        addRandomSpends(20_000);

        for (KeyRange remaining = range; remaining != null; ) {
            remaining = source.sweep(remaining, 50, 1_000, 100, _ -> {}, _ -> {});
        }

        nextOffsets.keySet().removeIf(key -> range.contains(key.partitionKey()) && getFallbackTimeMillis(key) < 50);
        assertOffsets(source, _ -> true);
        List<LockKey> coalescible = new ArrayList<>();
        source.sweep(KeyRange.ALL, 0, 1_000, Integer.MAX_VALUE, _ -> {}, coalescible::add);
        coalescible.forEach(
                key -> source.coalesceLock(key, IntervalSet.ofBounds(0, Long.MAX_VALUE), 1_000, LockState.UNLIMITED));
        assertThat(source.findLock(keys.getFirst()).getRecordCount()).isZero();
        addRandomSpends(20_000);
        assertOffsets(source, _ -> true);
    }

    @ParameterizedTest
    @CsvSource({"0, 61", "5, 66", "50, 81"})
    void delaysSettlementForNewerRecordsByAtMostTwentySeconds(long newerRecordSeconds, long expectedDueSeconds) {
        LockKey key = keys.getFirst();
        source.addSpend(new SpendRecord(Hash.createRandom(random), List.of(new SpendRecord.Range(key, 1, 0, 10))), 0);
        source.addSpend(
                new SpendRecord(Hash.createRandom(random), List.of(new SpendRecord.Range(key, 1, 10, 20))),
                newerRecordSeconds);
        List<LockKey> dueLocks = new ArrayList<>();

        source.sweep(KeyRange.ALL, 0, expectedDueSeconds - 1, Integer.MAX_VALUE, _ -> {}, dueLocks::add);
        assertThat(dueLocks).isEmpty();
        source.sweep(KeyRange.ALL, 0, expectedDueSeconds, Integer.MAX_VALUE, _ -> {}, dueLocks::add);
        assertThat(dueLocks).containsExactly(key);
    }

    @Test
    void removesARangeThatEndsInsideASegment() {
        KeyRange range = new KeyRange(1_200_000, 12_000_000);
        addRandomSpends(10_000);

        source.removeRange(range);

        assertOffsets(source, key -> !range.contains(key.partitionKey()));
    }

    @Test
    void countsTheMemoryOfDecodedLocksAndKeepsItProportionalToTheirRecords() {
        LockKey largeLock = keys.get(0);
        LockKey smallLock = keys.get(1);
        for (long offset = 0; offset < 20_300; offset++) {
            var range = new SpendRecord.Range(offset < 20_000 ? largeLock : smallLock, 1, offset, offset + 1);
            source.addSpend(new SpendRecord(Hash.createRandom(random), List.of(range)), 0);
        }
        source.coalesceLock(largeLock, IntervalSet.EMPTY, 0, LockState.UNLIMITED);
        source.findLock(smallLock);
        source.findLock(largeLock);
        assertThat(source.getLiveBytes()).isGreaterThan(20_000L * Hash.BYTES);

        source.coalesceLock(largeLock, IntervalSet.ofBounds(0, 19_700), 1_000, LockState.UNLIMITED);

        assertThat(source.getLiveBytes()).isBetween(600L * Hash.BYTES, 100_000L);
    }

    @Test
    void proofOfOneLockDoesNotCountForAnotherWithTheSameIdPrefix() {
        var range = new SpendRecord.Range(LockKey.of(1, new Hash(2, 3, 4, 5)), 1, 0, 10);
        source.addProvenSpend(new SpendRecord(Hash.createRandom(random), List.of(range)), new long[] {7}, 0);

        source.setProvenId(range.lock(), new Hash(2, 3, 4, 5));

        assertThat(source.getProvenNumber(range.lock(), new Hash(2, 3, 4, 5))).isEqualTo(7);
        assertThat(source.getProvenNumber(range.lock(), new Hash(2, 3, 6, 7))).isEqualTo(LockNumber.NONE);
    }

    /** The record is of another lock with the same key, which was funded after the ledger's answer. */
    @Test
    void closureKeepsARecordThatIsNotOldAtItsTime() {
        var range = new SpendRecord.Range(keys.getFirst(), 1, 0, 10);
        source.addSpend(new SpendRecord(Hash.createRandom(random), List.of(range)), 1_000);

        source.applySettlements(
                new LogEntry.Settlements(1_001, List.of(new LockSettlement.Closed(range.lock(), 1, List.of(7L)))));

        assertThat(source.isClosed(7)).isTrue();
        assertThat(source.findConflictingLock(range, Hash.createRandom(random))).isNotNull();
    }

    /** As above, but the closure gets its time 100 s after the ledger's answer. */
    @Test
    void lateClosureKeepsTheRecordOfAnotherLockWithTheSameKey() {
        var range = new SpendRecord.Range(keys.getFirst(), 1, 0, 10);
        source.addSpend(new SpendRecord(Hash.createRandom(random), List.of(range)), 1_000);

        source.applySettlements(
                new LogEntry.Settlements(1_100, List.of(new LockSettlement.Closed(range.lock(), 1, List.of(7L)))));

        var conflict = source.findConflictingLock(range, Hash.createRandom(random));
        expectFailure(
                "a late closure deletes the records of a lock with the same 128-bit key",
                () -> assertThat(conflict).isNotNull());
    }

    @Test
    void reusesTheMemoryOfRemovedLocks() {
        addRandomSpends(20_000);
        copyPass(KeyRange.ALL, 0, () -> {});
        long reservedBytes = target.getReservedValueBytes();

        for (int round = 0; round < 5; round++) {
            target.removeRange(KeyRange.ALL);
            copyPass(KeyRange.ALL, 0, () -> {});
            assertOffsets(target, _ -> true);
            target.sweep(KeyRange.ALL, 1_000, 0, Integer.MAX_VALUE, _ -> {}, _ -> {});
            copyPass(KeyRange.ALL, 0, () -> {});
        }

        assertThat(target.getReservedValueBytes()).isEqualTo(reservedBytes);
    }

    /** Mixes appended, late, repeated and conflicting records, and compares each answer with a plain state's. */
    @Test
    void answersLikeADecodedStateInAnyArrivalOrder() {
        for (LockKey key : keys.subList(0, 30)) {
            LockState expected = new LockState();
            int lateShare = random.nextInt(1, 100);
            for (int count = 0; count < 600; count++) {
                long start = random.nextInt(lateShare) == 0
                        ? random.nextLong(expected.getNextOffset() + 1)
                        : expected.getNextOffset() + random.nextInt(3);
                SpendRecord.Range range = new SpendRecord.Range(key, 100, start, start + random.nextInt(1, 3));
                Hash spendId = new Hash(start, 0, 0, random.nextInt(2));

                assertThat(source.findConflictingLock(range, spendId) != null)
                        .isEqualTo(expected.conflictsWith(range.start(), range.end(), spendId));

                source.addSpend(new SpendRecord(spendId, List.of(range)), 0);
                expected.addRecord(range.start(), range.end(), spendId, 0);
                expected.enforceLimits();
            }
            copyPass(KeyRange.ALL, 0, () -> {});
            assertThat(target.findLock(key).getCoveredAmount()).isEqualTo(expected.getCoveredAmount());
            assertThat(target.summarize(KeyRange.ALL, 0)).isEqualTo(source.summarize(KeyRange.ALL, 0));
        }
    }

    @Test
    void boundsTheAppendedRecordsOfOneLock() {
        for (long offset = 0; offset < 3 * LockState.MAX_EXACT_RECORDS; offset++) {
            SpendRecord.Range range = new SpendRecord.Range(keys.getFirst(), 100, offset, offset + 1);
            source.addSpend(new SpendRecord(Hash.createRandom(random), List.of(range)), 0);
        }

        assertThat(source.findLock(keys.getFirst()).getRecordCount()).isLessThanOrEqualTo(LockState.MAX_EXACT_RECORDS);
    }

    @Test
    void busyLockKeepsAnUnsettledRecordBeyondTheRecordLimit() {
        LockKey key = keys.getFirst();
        for (long offset = 0; offset < 3 * LockState.MAX_EXACT_RECORDS; offset++) {
            SpendRecord.Range range = new SpendRecord.Range(key, 100, offset, offset + 1);
            source.addSpend(new SpendRecord(new Hash(offset, 0, 0, 0), List.of(range)), 0);
            if (offset % 10_000 == 0) {
                IntervalSet spentRanges = IntervalSet.ofBounds(1, offset + 2);
                source.drainBusyLocks().forEach(busy -> source.coalesceLock(busy, spentRanges, 0, LockState.UNLIMITED));
            }
        }

        assertThat(source.findLock(key).conflictsWith(0, 1, Hash.ZERO)).isFalse();
    }

    @Test
    void keepsNoValueForASettledLockAndCopiesIt() {
        addRandomSpends(100_000);
        var allCoins = IntervalSet.ofBounds(0, Long.MAX_VALUE);

        source.applySettlements(new LogEntry.Settlements(
                61,
                keys.stream()
                        .<LockSettlement>map(key -> new LockSettlement.Spent(key, allCoins))
                        .toList()));
        copyPass(KeyRange.ALL, 0, () -> {});

        assertThat(List.of(source, target)).allMatch(table -> table.getLiveBytes() <= 80L * keys.size());
        assertOffsets(target, _ -> true);
        addRandomSpends(1_000);
        assertOffsets(source, _ -> true);
    }

    @Test
    void copyHoldsEachLockThatClosesDuringItAsRecordsOrAsANumber() {
        addRandomSpends(40_000);
        Set<LockKey> closedKeys = new HashSet<>();

        copyPass(
                KeyRange.ALL,
                0,
                () -> random.ints(3, 0, keys.size()).forEach(index -> {
                    closedKeys.add(keys.get(index));
                    source.applySettlements(new LogEntry.Settlements(
                            61,
                            List.of(new LockSettlement.Closed(keys.get(index), 100, List.of(1 + 10_000L * index)))));
                }));

        assertThat(IntStream.range(0, keys.size()).filter(index -> target.findLock(keys.get(index)) == null))
                .isNotEmpty()
                .allMatch(index -> target.isClosed(1 + 10_000L * index) && !target.isClosed(2 + 10_000L * index));
        assertOffsets(source, key -> !closedKeys.contains(key));
    }

    /** A tenth of the spends are of the first lock. */
    private void addRandomSpends(int spendCount) {
        for (int count = 0; count < spendCount; count++) {
            LockKey key = keys.get(random.nextInt(10) == 0 ? 0 : random.nextInt(keys.size()));
            long end = nextOffsets.merge(key, 10L, Long::sum);
            SpendRecord.Range range = new SpendRecord.Range(key, getFallbackTimeMillis(key), end - 10, end);
            source.addSpend(new SpendRecord(Hash.createRandom(random), List.of(range)), 0);
        }
    }

    private long getFallbackTimeMillis(LockKey key) {
        return key.equals(keys.getFirst()) ? 100 : Math.floorMod(key.idLow(), 100);
    }

    private int copyPass(KeyRange range, long afterSequence, Runnable betweenPages) {
        int lockCount = 0;
        for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
            LockPage page = source.readPage(range, afterSequence, cursor, 4_096, 0);
            target.addLocks(page.locks());
            lockCount += page.locks().lockCount();
            cursor = page.next();
            betweenPages.run();
        }
        return lockCount;
    }

    private void assertOffsets(RecordTable table, Predicate<LockKey> isExpected) {
        long expectedAmount = 0;
        for (LockKey key : keys) {
            LockState state = table.findLock(key);
            long expectedOffset = isExpected.test(key) ? nextOffsets.getOrDefault(key, 0L) : 0;
            assertThat(state == null ? 0 : state.getNextOffset()).isEqualTo(expectedOffset);
            expectedAmount += expectedOffset;
        }
        assertThat(table.summarize(KeyRange.ALL, 0).coveredAmount()).isEqualTo(expectedAmount);
    }
}
