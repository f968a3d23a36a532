package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.LockPage;
import org.signonce.guarantor.store.LockSettlement;
import org.signonce.guarantor.store.LockState;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.guarantor.store.ReversalMarks;
import org.signonce.guarantor.store.ScanCursor;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.guarantor.store.TableLevel;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

/** Compares a store whose spends never settle with the set of signed coins, through restarts and moves to other budgets. */
@Tag("slow")
class TableBudgetDifferentialTest {
    private static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);
    private static final long FALLBACK_TIME_MILLIS = Long.MAX_VALUE;
    private static final long MAX_BYTES = 400_000;
    private static final long UNLIMITED_BYTES = Long.MAX_VALUE;

    /** From locks that stay decoded, over each stage of the budget, to more locks than fit. */
    private static final int[] LOCK_COUNTS = {1, 7, 30, 300, 1_500, 2_300, 2_700, 6_000};

    private static final class ExpectedLock {
        final LockKey key;
        final BitSet signedCoins = new BitSet();

        ExpectedLock(LockKey key) {
            this.key = key;
        }
    }

    private final Simulation simulation = new Simulation(1, NETWORK_ID);
    private final List<ExpectedLock> locks = new ArrayList<>();
    private final List<SpendRecord> signedSpends = new ArrayList<>();
    private SplittableRandom random = new SplittableRandom(0);
    private Duration clockOffset = Duration.ZERO;
    private int machineCount;
    private int overloadCount;
    private SimulatedMachine machine;
    private LockStore store;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("signonce.seedCount", 24));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEverySignedCoinWithinTheBudget(long seed) {
        random = new SplittableRandom(seed);
        createStore(LOCK_COUNTS[(int) (seed % LOCK_COUNTS.length)], MAX_BYTES);
        int maxStepSeconds = 1 << random.nextInt(7);
        for (int step = 0; step < 400; step++) {
            advanceClock(random.nextInt(maxStepSeconds));
            requestVotes(random.nextInt(1, 200), /* hasCheaters= */ true);
            assertThat(store.getTable().getLiveBytes()).isLessThan(MAX_BYTES + 1_000);
            int choice = random.nextInt(100);
            if (choice < 2) {
                restartStore(MAX_BYTES);
                assertSignedCoinsAreRefused();
            } else if (choice < 4) {
                moveStore(MAX_BYTES);
                assertSignedCoinsAreRefused();
            }
        }
        assertSignedCoinsAreRefused();
        if (locks.size() <= 1_500) {
            assertThat(overloadCount).isZero();
        }
        store.write(new LogEntry.Deletion(KeyRange.ALL));
        assertThat(store.getTable().getLiveBytes()).isZero();
    }

    /** Without a limit, a store writes the log of a release that did not log its forced coalescings. */
    @ParameterizedTest
    @ValueSource(ints = {1, 30, 1_500})
    void replaysAndCopiesALargerTableWithinTheBudget(int lockCount) {
        createStore(lockCount, UNLIMITED_BYTES);
        spendForTenMinutes();
        assertThat(store.getTable().getLiveBytes()).isGreaterThan(2 * MAX_BYTES);
        restartStore(UNLIMITED_BYTES);
        long unlimitedPoolBytes = store.getTable().getReservedValueBytes();

        restartStore(MAX_BYTES);
        assertThat(store.getTable().getLiveBytes()).isLessThan(MAX_BYTES);
        // The pool never shrinks, so it shows the largest size during the replay.
        assertThat(store.getTable().getReservedValueBytes()).isLessThan(unlimitedPoolBytes);
        assertSignedCoinsAreRefused();

        restartStore(UNLIMITED_BYTES);
        moveStore(MAX_BYTES);
        assertThat(store.getTable().getLiveBytes()).isLessThan(MAX_BYTES);
        assertSignedCoinsAreRefused();
    }

    @Test
    void replayRepeatsTheLoggedCoalescings() {
        createStore(300, MAX_BYTES);
        spendForTenMinutes();
        List<SpendRecord> keptSpends = listExactSpends();
        assertThat(keptSpends).hasSizeLessThan(signedSpends.size() / 2);

        restartStore(UNLIMITED_BYTES);

        assertThat(listExactSpends()).isEqualTo(keptSpends);
    }

    @Test
    void keepsLargeAndRecentRecordsBeforeOthers() {
        createStore(300, MAX_BYTES);
        SpendRecord large = createSpend(locks.getFirst(), 0, 1_000, /* isMarked= */ false);
        signSpend(locks.getFirst(), large);
        store.append(new LogEntry.Spends(0, getTimeSeconds(), List.of(large)));

        spendForTenMinutes();

        assertThat(listExactSpends())
                .contains(large)
                .containsAll(signedSpends.subList(signedSpends.size() - 1_000, signedSpends.size()));
    }

    /** The ledger may have closed an earlier lock with the same key, and not have had this one yet. */
    @ParameterizedTest
    @ValueSource(longs = {MAX_BYTES, UNLIMITED_BYTES})
    void closureDeletesNoLockWithARecentVote(long firstMaxBytes) {
        createStore(1_500, firstMaxBytes);
        for (int step = 0; step < 200; step++) {
            requestVotes(200, /* hasCheaters= */ false);
        }
        store.write(new LogEntry.Settlements(
                getTimeSeconds(),
                locks.stream()
                        .<LockSettlement>map(lock ->
                                new LockSettlement.Closed(lock.key, FALLBACK_TIME_MILLIS, List.of(LockNumber.of(1, 1))))
                        .toList()));
        assertSignedCoinsAreRefused();

        advanceClock(600);
        restartStore(MAX_BYTES);

        assertThat(listExactSpends()).hasSizeLessThan(signedSpends.size() / 2);
        assertSignedCoinsAreRefused();
    }

    @Test
    void slotsOfRemovedLocksDisplaceNoRecentRecord() {
        closeMostLocks();

        for (int step = 0; step < 20; step++) {
            requestVotes(100, /* hasCheaters= */ false);
        }

        assertThat(listExactSpends()).hasSize(2_000);
    }

    @Test
    void slotsOfRemovedLocksDisplaceNoOlderRecord() {
        closeMostLocks();

        for (int step = 0; step < 20; step++) {
            advanceClock(5);
            requestVotes(100, /* hasCheaters= */ false);
        }

        assertThat(listExactSpends()).hasSize(2_000);
    }

    /** Leaves 30 locks, and free slots that exceed {@code MAX_BYTES}. */
    private void closeMostLocks() {
        createStore(12_000, UNLIMITED_BYTES);
        for (int step = 0; step < 100; step++) {
            requestVotes(300, /* hasCheaters= */ false);
        }
        List<ExpectedLock> keptLocks = locks.stream()
                .filter(lock -> !lock.signedCoins.isEmpty())
                .limit(30)
                .toList();
        advanceClock(600);
        store.write(new LogEntry.Settlements(
                getTimeSeconds(),
                locks.stream()
                        .filter(lock -> !keptLocks.contains(lock))
                        .<LockSettlement>map(lock ->
                                new LockSettlement.Closed(lock.key, FALLBACK_TIME_MILLIS, List.of(LockNumber.of(1, 1))))
                        .toList()));
        restartStore(MAX_BYTES);
        assertThat(store.getTable().getLiveBytes()).isLessThan(MAX_BYTES / 4);
        locks.retainAll(keptLocks);
        signedSpends.clear();
    }

    private void spendForTenMinutes() {
        for (int second = 0; second < 600; second++) {
            advanceClock(1);
            requestVotes(50, /* hasCheaters= */ false);
        }
    }

    /** Cheaters repeat spends, sign coins twice, leave gaps and reverse spends. */
    private void requestVotes(int count, boolean hasCheaters) {
        List<SpendRecord> batch = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            ExpectedLock lock = locks.get(random.nextInt(locks.size()));
            int nextOffset = lock.signedCoins.length();
            int choice = hasCheaters ? random.nextInt(100) : -1;
            int start = choice == 0 ? nextOffset + 1 : choice > 90 ? random.nextInt(nextOffset + 1) : nextOffset;
            SpendRecord spend = createSpend(lock, start, random.nextInt(1, 8), /* isMarked= */ choice == 1);
            SpendRecord.Range range = spend.ranges().getFirst();
            boolean isSigned = !lock.signedCoins.get(start, (int) range.end()).isEmpty();
            assertThat(store.getTable().findConflictingLock(range, spend.spendId()) != null)
                    .as("whether %s conflicts", range)
                    .isEqualTo(isSigned);
            if (!isSigned && store.admitSpend(spend, TableLevel.HAS_ROOM)) {
                signSpend(lock, spend);
                batch.add(spend);
            } else if (!isSigned) {
                overloadCount++;
            }
        }
        store.append(new LogEntry.Spends(0, getTimeSeconds(), batch));
    }

    private SpendRecord createSpend(ExpectedLock lock, long start, long amount, boolean isMarked) {
        return new SpendRecord(
                Hash.createRandom(random),
                List.of(new SpendRecord.Range(lock.key, FALLBACK_TIME_MILLIS, start, start + amount)),
                isMarked);
    }

    private void signSpend(ExpectedLock lock, SpendRecord spend) {
        SpendRecord.Range range = spend.ranges().getFirst();
        lock.signedCoins.set((int) range.start(), (int) range.end());
        signedSpends.add(spend);
        store.getTable().addSpend(spend, getTimeSeconds());
    }

    private LockStore copyStore(SimulatedMachine target, long maxBytes) {
        LockStore copy = LockStore.open(target.boot(), NETWORK_ID, maxBytes);
        for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
            LockPage page = store.readPage(KeyRange.ALL, 0, cursor, 1 << random.nextInt(8, 14));
            copy.write(page.locks());
            assertThat(copy.getTable().containsPage(page.locks())).isTrue();
            cursor = page.next();
        }
        return copy;
    }

    /** Reads a copy, because a lookup changes how a large lock is stored. */
    private void assertSignedCoinsAreRefused() {
        LockStore copy = copyStore(createMachine(), UNLIMITED_BYTES);
        for (SpendRecord spend : signedSpends) {
            SpendRecord.Range range = spend.ranges().getFirst();
            LockState state = copy.getTable().findLock(range.lock());
            if (state == null
                    || !LongStream.range(range.start(), range.end())
                            .allMatch(coin -> state.conflictsWith(coin, coin + 1, Hash.ZERO))) {
                throw new AssertionError("another spend would get a vote for coins of " + range);
            }
            Hash recordedId = state.findOverlappingSpend(range.start(), range.end());
            if (recordedId != null
                    && (!recordedId.equals(spend.spendId())
                            || ReversalMarks.isMarked(copy.getTable(), spend) != spend.isMarked())) {
                throw new AssertionError("the record of %s has changed".formatted(range));
            }
        }
        assertThat(copy.getTable().summarize(KeyRange.ALL, 0).coveredAmount())
                .isEqualTo(locks.stream()
                        .mapToLong(lock -> lock.signedCoins.cardinality())
                        .sum());
    }

    private List<SpendRecord> listExactSpends() {
        LockStore copy = copyStore(createMachine(), UNLIMITED_BYTES);
        return signedSpends.stream()
                .filter(spend ->
                        copy.getTable().findConflictingLock(spend.ranges().getFirst(), spend.spendId()) == null)
                .toList();
    }

    private void createStore(int lockCount, long maxBytes) {
        for (int index = 0; index < lockCount; index++) {
            locks.add(new ExpectedLock(new LockKey((long) random.nextInt(4) << 22, random.nextLong(), index)));
        }
        machine = createMachine();
        store = LockStore.open(machine.boot(), NETWORK_ID, maxBytes);
    }

    private void restartStore(long maxBytes) {
        simulation.<Boolean>await(callback -> store.awaitDurable(() -> callback.accept(true)));
        machine.losePower();
        store = LockStore.open(machine.boot(), NETWORK_ID, maxBytes);
    }

    private void moveStore(long maxBytes) {
        machine = createMachine();
        store = copyStore(machine, maxBytes);
    }

    private void advanceClock(int seconds) {
        clockOffset = clockOffset.plusSeconds(seconds);
        machine.setWallClockOffset(clockOffset);
    }

    private long getTimeSeconds() {
        return LockStore.getTimeSeconds(machine.getEnvironment());
    }

    private SimulatedMachine createMachine() {
        SimulatedMachine created = simulation.addMachine(new Endpoint("operator", "n" + machineCount++, 7000));
        created.setWallClockOffset(clockOffset);
        LockStore.initialize(created.boot().getStorage());
        created.kill();
        return created;
    }
}
