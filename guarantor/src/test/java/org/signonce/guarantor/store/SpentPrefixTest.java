package org.signonce.guarantor.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.crypto.Hash;

/**
 * Compares a primary and a backup with a list of each lock's votes and one offset below which its coins are spent, through
 * sweeps, checkpoints, restarts, failovers and closures whose slots are reused.
 */
class SpentPrefixTest {
    private static final long FALLBACK_TIME_MILLIS = 1L << 40;

    private record ExpectedVote(SpendRecord spend, long timeSeconds) {
        SpendRecord.Range getRange() {
            return spend.ranges().getFirst();
        }
    }

    private static final class ExpectedLock {
        final List<ExpectedVote> votes = new ArrayList<>();
        LockKey key;
        long nextOffset;
        long spentEnd;
    }

    private final List<ExpectedLock> locks = new ArrayList<>();
    private SplittableRandom random;
    private LoggedTable primary;
    private LoggedTable backup;
    private long nowSeconds = 1_000_000;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("signonce.seedCount", 40));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void forgetsOnlyOldSpendsWithinAPrefixAndThenNeedsNoLookup(long seed) {
        random = new SplittableRandom(seed);
        primary = new LoggedTable(random);
        backup = new LoggedTable(random);
        for (int count = 0; count < 4; count++) {
            addLock();
        }
        for (int step = 0; step < 150; step++) {
            ExpectedLock lock = locks.get(random.nextInt(locks.size()));
            switch (random.nextInt(12)) {
                case 0, 1, 2 -> addVotes(lock);
                case 3, 4, 5 ->
                    addPrefix(lock, random.nextBoolean() ? lock.nextOffset : random.nextLong(lock.nextOffset + 1));
                case 6 -> primary.writeCheckpointPage(1 << random.nextInt(16));
                case 7 -> failOver();
                case 8 -> closeLock(lock);
                default -> sweep(random.nextInt(45));
            }
            checkTable(primary.getTable());
            checkTable(backup.getTable());
        }

        locks.forEach(lock -> addPrefix(lock, lock.nextOffset));
        assertThat(sweep(1_000)).isEmpty();
        assertThat(sweep(1_000)).isEmpty();
        assertThat(locks).allSatisfy(lock -> {
            LockState state = primary.getTable().findLock(lock.key);
            assertThat(state == null ? 0 : state.getRecordCount()).isZero();
        });
    }

    private void addLock() {
        var lock = new ExpectedLock();
        lock.key = new LockKey(random.nextInt(2), random.nextLong(), random.nextLong());
        locks.add(lock);
    }

    /** A gap is a spend for which this operator was not asked. */
    private void addVotes(ExpectedLock lock) {
        List<SpendRecord> spends = new ArrayList<>();
        int count = random.nextInt(15) == 0
                ? LockSegment.MAX_ENCODED_RECORDS + random.nextInt(-1, 2)
                : random.nextInt(1, 4);
        for (; count > 0; count--) {
            long start = lock.nextOffset + random.nextInt(2);
            lock.nextOffset = start + random.nextInt(1, 4);
            spends.add(new SpendRecord(
                    Hash.createRandom(random),
                    List.of(new SpendRecord.Range(lock.key, FALLBACK_TIME_MILLIS, start, lock.nextOffset))));
            lock.votes.add(new ExpectedVote(spends.getLast(), nowSeconds));
        }
        writeToBoth(new LogEntry.Spends(0, nowSeconds, spends));
    }

    private void addPrefix(ExpectedLock lock, long end) {
        lock.spentEnd = Math.max(lock.spentEnd, end);
        primary.getTable().addSpentPrefixes(List.of(new SpentPrefix(lock.key, end)));
    }

    private void closeLock(ExpectedLock lock) {
        addPrefix(lock, lock.nextOffset);
        nowSeconds += LockState.EXACT_RETENTION_SECONDS + 1;
        writeToBoth(new LogEntry.Settlements(
                nowSeconds,
                List.of(new LockSettlement.Closed(lock.key, FALLBACK_TIME_MILLIS, List.of(LockNumber.of(1, 0))))));
        locks.remove(lock);
        addLock();
        addVotes(locks.getLast());
    }

    private void failOver() {
        LoggedTable restarted = primary;
        restarted.restart();
        primary = backup;
        backup = restarted;
    }

    /** Returns the locks that need a lookup. */
    private List<LockKey> sweep(int elapsedSeconds) {
        nowSeconds += elapsedSeconds;
        List<LockSettlement> coalesced = new ArrayList<>();
        List<LockKey> unsettled = new ArrayList<>();
        primary.getTable().sweep(KeyRange.ALL, 0, nowSeconds, Integer.MAX_VALUE, coalesced::add, unsettled::add);
        writeToBoth(new LogEntry.Settlements(nowSeconds, coalesced));
        return unsettled;
    }

    private void writeToBoth(LogEntry entry) {
        primary.write(entry);
        backup.write(entry);
    }

    private void checkTable(RecordTable table) {
        for (ExpectedLock lock : locks) {
            LockState state = table.findLock(lock.key);
            long unspentStart = 0;
            for (ExpectedVote vote : lock.votes) {
                SpendRecord.Range range = vote.getRange();
                boolean mayBeForgotten = range.end() <= lock.spentEnd
                        && vote.timeSeconds < nowSeconds - LockState.EXACT_RETENTION_SECONDS;
                if (!state.conflictsWith(range.start(), range.start() + 1, Hash.ZERO)
                        || !state.conflictsWith(range.end() - 1, range.end(), Hash.ZERO)) {
                    throw new AssertionError("another spend gets a vote for " + range);
                }
                if (!mayBeForgotten && state.conflictsWith(range.start(), range.end(), vote.spend.spendId())) {
                    throw new AssertionError("a retry gets no vote for " + range);
                }
                unspentStart = Math.max(unspentStart, lock.spentEnd);
                if (unspentStart < range.start() && state.conflictsWith(unspentStart, range.start(), Hash.ZERO)) {
                    throw new AssertionError("the unspent gap below %s gets no vote".formatted(range));
                }
                unspentStart = range.end();
            }
        }
    }
}
