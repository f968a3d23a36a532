package org.signonce.guarantor.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Statement;
import org.signonce.protocol.crypto.Hash;

/**
 * Compares the tables of three nodes with a map from each signed coin to its spend, through random votes, marks,
 * statements, settlements, closures, checkpoints, restarts, standby copies, splits, merges and moves. A second test adds records that nobody
 * has signed, as interrupted writes and the spend feed do.
 */
class RecordTableDifferentialTest {
    private static final long FALLBACK_TIME_MILLIS = 1L << 40;
    private static final int STEP_COUNT = 250;
    /** The first boundary is inside a segment, and the second between two. */
    private static final long[] SHARD_BOUNDS = {0, 2, 1L << SlotArray.KEY_BITS, PartitionKey.LIMIT};

    private static final int[] LARGE_THRESHOLDS = {
        LockState.MAX_INTERVALS, LockState.MAX_RECENT_RECORDS, LockSegment.MIN_BUSY_RECORDS, LockState.MAX_EXACT_RECORDS
    };

    private static final class ExpectedLock {
        final Map<Long, Hash> spendIdsByCoin = new HashMap<>();
        final Set<Long> votedCoins = new HashSet<>();
        final List<SpendRecord> signedSpends = new ArrayList<>();
        LockKey key;
        long number;
        long nextOffset;
    }

    /** A copy that a restart of either node, or a move of the shard, voids. */
    private record StandbyCopy(int shard, LoggedTable source, LoggedTable target) {}

    private final Map<StandbyCopy, Long> copiedSequences = new HashMap<>();
    private final List<ExpectedLock> locks = new ArrayList<>();
    private final Set<Hash> markedSpendIds = new HashSet<>();
    private final LoggedTable[] primariesByShard = new LoggedTable[SHARD_BOUNDS.length - 1];
    private List<LoggedTable> nodes;
    private SplittableRandom random;
    private int largeThreshold;
    private int pageBytes;
    private boolean addsUnsignedRecords;
    private boolean compactsSegments;
    private long nowSeconds = 1_000_000;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("signonce.seedCount", 120));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEverySignedCoin(long seed) {
        random = new SplittableRandom(seed);
        largeThreshold = seed % 10 == 0 ? LARGE_THRESHOLDS[(int) (seed / 10 % 4)] : LockSegment.MAX_ENCODED_RECORDS;
        pageBytes = 1 << random.nextInt(18);
        nodes = Stream.generate(() -> new LoggedTable(random)).limit(3).toList();
        for (int shard = 0; shard < primariesByShard.length; shard++) {
            primariesByShard[shard] = nodes.getFirst();
            addLock();
        }
        for (int step = 0; step < STEP_COUNT; step++) {
            switch (random.nextInt(14)) {
                case 0 -> moveShards();
                case 1 -> {
                    LoggedTable node = chooseElement(nodes);
                    node.restart();
                    copiedSequences
                            .keySet()
                            .removeIf(copy ->
                                    copy.source().equals(node) || copy.target().equals(node));
                    checkPrimaries();
                }
                case 2, 3, 4 -> nodes.forEach(node -> node.writeCheckpointPage(pageBytes));
                case 5, 6 -> refreshStandbyCopy();
                default -> changeLock();
            }
        }
        checkPrimaries();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void contradictsNoSignatureAfterUnionsWithUnsignedRecords(long seed) {
        addsUnsignedRecords = true;
        keepsEverySignedCoin(seed);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEverySignedCoinWhenSegmentsAreCompactedDuringScans(long seed) {
        compactsSegments = true;
        keepsEverySignedCoin(seed);
    }

    /** Frees the slot of a lock, so that the compaction moves the later ones. */
    private void closeLockAndCompact(ExpectedLock lock) {
        nowSeconds += 2 * LockState.EXACT_RETENTION_SECONDS;
        settleLock(lock, new LockSettlement.Closed(lock.key, FALLBACK_TIME_MILLIS, List.of(lock.number)));
        RecordTable table = getPrimary(lock).getTable();
        LockSegment segment = table.findSegmentFrom(lock.key.partitionKey() >>> SlotArray.KEY_BITS);
        if (segment != null) {
            table.compactSegment(segment);
        }
        for (int count = 0; count < 2; count++) {
            addLock();
            SpendRecord.Range range = createRange(locks.getLast(), 0, 1);
            voteFor(locks.getLast(), List.of(new SpendRecord(Hash.createRandom(random), List.of(range))));
        }
    }

    private void addUnsignedRecord(ExpectedLock lock) {
        long start = random.nextBoolean() ? lock.nextOffset : random.nextLong(lock.nextOffset + 1);
        SpendRecord.Range range = createRange(lock, start, random.nextInt(1, random.nextInt(10) == 0 ? 10_000 : 10));
        Hash spendId = random.nextBoolean() ? Statement.RELEASED : Hash.createRandom(random);
        chooseElement(nodes)
                .write(new LogEntry.Spends(0, nowSeconds, List.of(new SpendRecord(spendId, List.of(range)))));
    }

    private void changeLock() {
        ExpectedLock lock = chooseElement(locks);
        if (addsUnsignedRecords) {
            addUnsignedRecord(lock);
        }
        if (compactsSegments && locks.size() < 60 && random.nextInt(4) == 0) {
            closeLockAndCompact(lock);
        }
        int choice = random.nextInt(100);
        if (choice < 45) {
            requestVotes(lock);
        } else if (choice < 55) {
            repeatVote(lock);
        } else if (choice < 62) {
            requestStatement(lock);
        } else if (choice < 93) {
            nowSeconds += random.nextInt(-10, 120);
            long start = random.nextBoolean() ? 0 : random.nextLong(lock.nextOffset + 1);
            long end = random.nextBoolean() ? Long.MAX_VALUE : start + random.nextInt(1, 1_000);
            settleLock(lock, new LockSettlement.Spent(lock.key, IntervalSet.ofBounds(start, end)));
        } else if (choice < 99) {
            getPrimary(lock).getTable().coalesceLock(lock.key, IntervalSet.EMPTY, nowSeconds, chooseCount());
        } else {
            settleLock(lock, new LockSettlement.Closed(lock.key, FALLBACK_TIME_MILLIS, List.of(lock.number)));
            addLock();
        }
    }

    private void addLock() {
        var lock = new ExpectedLock();
        long partitionKey = SHARD_BOUNDS[random.nextInt(primariesByShard.length)] + random.nextInt(2);
        lock.key = new LockKey(partitionKey, random.nextLong(), random.nextLong());
        lock.number = LockNumber.of(1, locks.size());
        locks.add(lock);
    }

    private int chooseCount() {
        int choice = random.nextInt(30);
        int threshold = choice == 0 ? largeThreshold : choice < 9 ? LockSegment.MAX_ENCODED_RECORDS : 2;
        return (choice == 29 ? RecordTable.PROTECTED_RECORDS : threshold) + random.nextInt(-1, 2);
    }

    private void requestVotes(ExpectedLock lock) {
        long offset = random.nextInt(4) == 0 ? random.nextLong(lock.nextOffset + 1) : lock.nextOffset;
        int gap = random.nextInt(2);
        boolean isMarked = random.nextInt(8) == 0;
        List<SpendRecord> spends = new ArrayList<>();
        for (int count = chooseCount(); count > 0; count--) {
            SpendRecord.Range range = createRange(lock, offset + gap, random.nextInt(1, 3));
            spends.add(new SpendRecord(Hash.createRandom(random), List.of(range), isMarked));
            offset = range.end();
        }
        voteFor(lock, spends);
    }

    private void repeatVote(ExpectedLock lock) {
        if (!lock.signedSpends.isEmpty()) {
            SpendRecord spend = chooseElement(lock.signedSpends);
            if (!spend.spendId().equals(Statement.RELEASED)) {
                voteFor(lock, List.of(new SpendRecord(spend.spendId(), spend.ranges(), random.nextBoolean())));
            }
        }
    }

    private void voteFor(ExpectedLock lock, List<SpendRecord> disjointSpends) {
        RecordTable table = getPrimary(lock).getTable();
        List<SpendRecord> votedSpends = new ArrayList<>();
        for (SpendRecord spend : table.isClosed(lock.number) ? List.<SpendRecord>of() : disjointSpends) {
            SpendRecord.Range range = spend.ranges().getFirst();
            if (table.findConflictingLock(range, spend.spendId()) != null) {
                assertThat(addsUnsignedRecords || range.start() < lock.nextOffset)
                        .as("a refused range has a cause")
                        .isTrue();
            } else if (spend.isMarked()) {
                markedSpendIds.add(spend.spendId());
                votedSpends.add(spend);
            } else if (!ReversalMarks.isMarked(table, spend)) {
                votedSpends.add(spend);
            }
        }
        signSpends(lock, votedSpends, /* isVote= */ true);
    }

    private void requestStatement(ExpectedLock lock) {
        RecordTable table = getPrimary(lock).getTable();
        if (!table.isClosed(lock.number)) {
            SpendRecord.Range range = createRange(lock, random.nextLong(lock.nextOffset + 1), random.nextInt(1, 100));
            signSpends(
                    lock,
                    ReleasedRecords.listEntries(table, range).stream()
                            .map(entry -> ReleasedRecords.createRecord(range, entry, false))
                            .toList(),
                    /* isVote= */ false);
        }
    }

    private void signSpends(ExpectedLock lock, List<SpendRecord> spends, boolean isVote) {
        getPrimary(lock).write(new LogEntry.Spends(0, nowSeconds, spends));
        for (SpendRecord spend : spends) {
            SpendRecord.Range range = spend.ranges().getFirst();
            for (long coin = range.start(); coin < range.end(); coin++) {
                // The zero ID stands for different IDs. Two statements may differ, if the coin never has a vote.
                Hash signedId = lock.spendIdsByCoin.merge(
                        coin, spend.spendId(), (first, second) -> first.equals(second) ? first : Hash.ZERO);
                if (isVote) {
                    lock.votedCoins.add(coin);
                }
                if (signedId.equals(Hash.ZERO) && (!addsUnsignedRecords || lock.votedCoins.contains(coin))) {
                    throw new AssertionError("coin %d of %s is signed twice".formatted(coin, lock.key));
                }
            }
            lock.signedSpends.add(spend);
            lock.nextOffset = Math.max(lock.nextOffset, range.end());
        }
    }

    private void settleLock(ExpectedLock lock, LockSettlement settlement) {
        getPrimary(lock).write(new LogEntry.Settlements(nowSeconds, List.of(settlement)));
    }

    /** Gives some adjacent shards to one node, which is a split, a merge or a move. The locks change during the copy. */
    private void moveShards() {
        LoggedTable target = chooseElement(nodes);
        int firstShard = random.nextInt(primariesByShard.length);
        int lastShard = random.nextInt(firstShard, primariesByShard.length);
        for (int shard = firstShard; shard <= lastShard; shard++) {
            LoggedTable source = primariesByShard[shard];
            if (!source.equals(target)) {
                var range = new KeyRange(SHARD_BOUNDS[shard], SHARD_BOUNDS[shard + 1]);
                var copy = new StandbyCopy(shard, source, target);
                if (!copiedSequences.containsKey(copy)) {
                    copyChanges(copy, /* isSealed= */ false);
                }
                copyChanges(copy, /* isSealed= */ true);
                copiedSequences.keySet().removeIf(other -> other.shard() == copy.shard());
                primariesByShard[shard] = target;
                if (random.nextBoolean()) {
                    source.write(new LogEntry.Deletion(range));
                }
            }
        }
        checkPrimaries();
    }

    private void refreshStandbyCopy() {
        int shard = random.nextInt(primariesByShard.length);
        LoggedTable target = chooseElement(nodes);
        if (!target.equals(primariesByShard[shard])) {
            copyChanges(new StandbyCopy(shard, primariesByShard[shard], target), /* isSealed= */ false);
        }
    }

    private void copyChanges(StandbyCopy copy, boolean isSealed) {
        var range = new KeyRange(SHARD_BOUNDS[copy.shard()], SHARD_BOUNDS[copy.shard() + 1]);
        long sequence = copy.source().getTable().getSequence();
        copyPass(copy.source(), copy.target(), range, copiedSequences.getOrDefault(copy, 0L), isSealed);
        copiedSequences.put(copy, sequence);
    }

    private void copyPass(
            LoggedTable source, LoggedTable target, KeyRange range, long afterSequence, boolean isSealed) {
        for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
            LockPage page = source.getTable()
                    .readPage(range, afterSequence, cursor, pageBytes, 0, /* defersBusyLocks= */ !isSealed);
            target.write(page.locks());
            assertThat(target.getTable().containsPage(page.locks())).isTrue();
            cursor = page.next();
            if (!isSealed) {
                changeLock();
            }
        }
    }

    /** Reads a copy of each table, because a lookup changes how a lock is stored. */
    private void checkPrimaries() {
        for (LoggedTable node : nodes) {
            var copy = new LoggedTable(random);
            copyPass(node, copy, KeyRange.ALL, 0, /* isSealed= */ true);
            long coveredAmount = 0;
            for (ExpectedLock lock : locks) {
                LockState state = copy.getTable().findLock(lock.key);
                coveredAmount += state == null ? 0 : state.getCoveredAmount();
                if (getPrimary(lock).equals(node) && !copy.getTable().isClosed(lock.number)) {
                    assertThat(lock.signedSpends.stream()
                                    .filter(spend -> !isRecorded(state, spend))
                                    .findFirst())
                            .as("a signed spend that the primary has lost")
                            .isEmpty();
                }
            }
            assertThat(node.getTable().summarize(KeyRange.ALL, 0).coveredAmount())
                    .isEqualTo(coveredAmount);
        }
    }

    /** Returns whether {@code state} has the exact record of {@code spend} with its mark, or intervals over its coins. */
    private boolean isRecorded(LockState state, SpendRecord spend) {
        if (state == null) {
            return false;
        }
        SpendRecord.Range range = spend.ranges().getFirst();
        if (addsUnsignedRecords) {
            return LongStream.range(range.start(), range.end()).allMatch(coin -> {
                Hash recordedId = state.findOverlappingSpend(coin, coin + 1);
                return state.conflictsWith(coin, coin + 1, Hash.ZERO)
                        && (recordedId == null
                                || recordedId.equals(spend.spendId())
                                || spend.spendId().equals(Statement.RELEASED));
            });
        }
        if (state.findOverlappingSpend(range.start(), range.end()) == null) {
            return LongStream.range(range.start(), range.end())
                    .allMatch(coin -> state.conflictsWith(coin, coin + 1, spend.spendId()));
        }
        return !state.conflictsWith(range.start(), range.end(), spend.spendId())
                && state.isMarked(range.start(), range.end(), spend.spendId())
                        == markedSpendIds.contains(spend.spendId());
    }

    private LoggedTable getPrimary(ExpectedLock lock) {
        int shard = 0;
        while (lock.key.partitionKey() >= SHARD_BOUNDS[shard + 1]) {
            shard++;
        }
        return primariesByShard[shard];
    }

    private static SpendRecord.Range createRange(ExpectedLock lock, long start, long amount) {
        return new SpendRecord.Range(lock.key, FALLBACK_TIME_MILLIS, start, start + amount);
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
