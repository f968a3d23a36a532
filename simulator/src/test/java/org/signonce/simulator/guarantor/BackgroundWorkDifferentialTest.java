package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.LockPage;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.guarantor.store.ScanCursor;
import org.signonce.guarantor.store.SlicedPageReader;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

/** Compares sliced copies, deferred log entries and interrupted sweeps with plain collections of what was written. */
class BackgroundWorkDifferentialTest {
    private static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);

    /** On both sides of the slots that a slice scans and of the locks in a slice. */
    private static final int[] LOCK_COUNTS = {1, 255, 257, 1_023, 1_025, 8_191, 8_193, 70_000};

    private final Simulation simulation = new Simulation(1, NETWORK_ID);
    private final List<SpendRecord> spends = new ArrayList<>();
    private SplittableRandom random = new SplittableRandom(0);

    static LongStream listSeeds() {
        return LongStream.range(0, 48);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void holdsEveryChangeAfterTheLastPass(long seed) {
        LockStore source = createSource(seed);
        SimulatedMachine machine = createMachine("target");
        LockStore target = LockStore.open(machine.boot(), NETWORK_ID);
        int pageBytes = 1 << random.nextInt(7, 19);
        long afterSequence = 0;
        for (int pass = 0; pass < 3; pass++) {
            // The value of this lock grows past the size from which it is deferred.
            IntStream.range(0, random.nextInt(8)).forEach(_ -> addSpend(source, 0));
            long startSequence = source.getTable().getSequence();
            for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
                var reader = new SlicedPageReader(source, KeyRange.ALL, afterSequence, cursor, pageBytes);
                LockPage page = reader.readSlice(/* isLast= */ random.nextInt(16) == 0);
                for (; page == null; page = reader.readSlice(/* isLast= */ random.nextInt(16) == 0)) {
                    if (random.nextInt(8) == 0) {
                        addSpend(source, random.nextInt(spends.size() + 1));
                    }
                }
                target.getTable()
                        .splitPage(page.locks(), 1 << random.nextInt(16))
                        .forEach(target::writeInBackground);
                cursor = page.next();
            }
            afterSequence = startSequence;
        }
        for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
            LockPage page = source.readPage(KeyRange.ALL, afterSequence, cursor, pageBytes);
            target.write(page.locks());
            cursor = page.next();
        }
        awaitDurable(target);
        machine.losePower();
        RecordTable replayed = LockStore.open(machine.boot(), NETWORK_ID).getTable();
        assertThat(spends).allMatch(spend -> isRecorded(replayed, spend));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void replaysDeferredEntriesInTheOrderOfTheirWrites(long seed) {
        random = new SplittableRandom(seed);
        SimulatedMachine machine = createMachine("node");
        LockStore store = LockStore.open(machine.boot(), NETWORK_ID);
        Set<SpendRecord> expectedSpends = new HashSet<>();
        for (int step = 0; step < 60; step++) {
            LogEntry entry;
            if (random.nextInt(10) == 0) {
                entry = new LogEntry.Deletion(KeyRange.ALL);
                expectedSpends.clear();
            } else {
                entry = new LogEntry.Spends(0, 0, List.of(createSpend(step)));
                expectedSpends.add(spends.getLast());
            }
            if (random.nextBoolean()) {
                store.write(entry);
            } else {
                store.writeInBackground(entry);
            }
            simulation.runFor(Duration.ofMillis(random.nextInt(8) == 0 ? random.nextInt(40) : 0));
        }
        awaitDurable(store);
        machine.losePower();
        RecordTable replayed = LockStore.open(machine.boot(), NETWORK_ID).getTable();
        assertThat(spends)
                .filteredOn(spend -> isRecorded(replayed, spend))
                .containsExactlyInAnyOrderElementsOf(expectedSpends);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void visitsEachDueLockOnceInAnInterruptedSweep(long seed) {
        LockStore store = createSource(seed);
        int maxLockCount = 1 << random.nextInt(6, 13);
        for (long nowSeconds = 1_000; nowSeconds <= 2_000; nowSeconds += 1_000) {
            Set<LockKey> expectedLocks = spends.stream()
                    .map(spend -> spend.ranges().getFirst().lock())
                    .collect(Collectors.toSet());
            List<LockKey> visitedLocks = new ArrayList<>();
            for (KeyRange keys = KeyRange.ALL; keys != null; ) {
                keys = store.getTable().sweep(keys, 0, nowSeconds, maxLockCount, _ -> {}, visitedLocks::add);
                addSpend(store, spends.size());
            }
            assertThat(Set.copyOf(visitedLocks).containsAll(expectedLocks)).isTrue();
            assertThat(visitedLocks).hasSameSizeAs(Set.copyOf(visitedLocks));
        }
    }

    private LockStore createSource(long seed) {
        random = new SplittableRandom(seed);
        LockStore source = LockStore.open(createMachine("source").boot(), NETWORK_ID);
        for (int lockIndex = 0; lockIndex < LOCK_COUNTS[(int) seed % LOCK_COUNTS.length]; lockIndex++) {
            addSpend(source, lockIndex);
        }
        return source;
    }

    private SimulatedMachine createMachine(String host) {
        SimulatedMachine machine = simulation.addMachine(new Endpoint("operator", host, 7000));
        LockStore.initialize(machine.boot().getStorage());
        machine.kill();
        return machine;
    }

    private void awaitDurable(LockStore store) {
        boolean isBackground = random.nextBoolean();
        simulation.<Boolean>await(callback -> {
            if (isBackground) {
                store.awaitDurableInBackground(() -> callback.accept(true));
            } else {
                store.awaitDurable(() -> callback.accept(true));
            }
        });
    }

    private void addSpend(LockStore store, int lockIndex) {
        store.getTable().addSpend(createSpend(lockIndex), 0);
    }

    /** The locks are in three segments of the table. */
    private SpendRecord createSpend(int lockIndex) {
        var key = new LockKey((long) (lockIndex % 3) << 24, 1, lockIndex);
        var range = new SpendRecord.Range(key, 1L << 40, spends.size(), spends.size() + 1L);
        spends.add(new SpendRecord(Hash.createRandom(random), List.of(range)));
        return spends.getLast();
    }

    private static boolean isRecorded(RecordTable table, SpendRecord spend) {
        return table.findConflictingLock(spend.ranges().getFirst(), Hash.ZERO) != null;
    }
}
