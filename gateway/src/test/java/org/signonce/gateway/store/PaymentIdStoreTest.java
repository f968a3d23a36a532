package org.signonce.gateway.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.store.PaymentIdEntries.ABSENT;
import static org.signonce.gateway.store.PaymentIdEntries.CONTESTED;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.StorageScrubber;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.runtime.storage.RecordLog;

/** Compares one member's table and log with a map, through expiry, restarts and damage. */
class PaymentIdStoreTest {
    private static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);
    private static final PaymentIdLimits SMALL = new PaymentIdLimits(4_000, 300, 100, 4, 100_000);

    private static final PaymentIdLimits TIGHT = new PaymentIdLimits(4_000, 300, 100, 4, 1_000);

    private Simulation simulation;
    private SimulatedMachine machine;
    private PaymentIdStore store;
    private PaymentIdLimits limits;

    /** What the table must hold, and since when. */
    private record Expected(long value, boolean isDisputed, long renewalMillis, long paymentCount) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void matchesAMap(long seed) {
        startStore(seed, SMALL);
        RandomGenerator random = new Random(seed);
        Map<Long, Expected> model = new HashMap<>();
        List<Long> keys = new ArrayList<>();
        long paymentCount = 0;
        int expiredCount = 0;
        for (int step = 0; step < 6_000; step++) {
            boolean isNew = keys.isEmpty() || random.nextInt(10) < 7;
            // Few shards, so that they grow and shrink.
            long key = isNew ? random.nextLong() >>> 9 : keys.get(random.nextInt(keys.size()));
            long value = 5 + 2L * random.nextInt(2);
            Expected old = model.get(key);
            if (old != null && store.getTable().getValue(key) == ABSENT) {
                assertThat(getMillis() - old.renewalMillis)
                        .isGreaterThanOrEqualTo(SMALL.retentionMillis() - 3 * SMALL.renewalIntervalMillis());
                assertThat(paymentCount - old.paymentCount).isGreaterThanOrEqualTo(SMALL.laterPaymentCount());
                expiredCount++;
                model.remove(key);
                keys.remove(key);
                continue;
            }
            long present = old == null ? value : old.value;
            if (random.nextInt(4) > 0) {
                assertThat(store.getTable()
                                .assignEntries(createEntry(key, value))
                                .getValue(0))
                        .isEqualTo(present);
                paymentCount += old == null ? 1 : 0;
                value = present;
            } else if (random.nextBoolean()) {
                store.getTable().followEntries(createEntry(key, value));
            } else if (old == null) {
                store.getTable().copyEntries(createEntry(key, value));
            } else {
                continue;
            }
            boolean isDisputed = value != present || (old != null && old.isDisputed);
            // A dispute may expire before its renewed key, so such keys are checked by another test.
            if (isDisputed) {
                assertThat(store.getTable().getValue(key)).isEqualTo(present);
                store.getTable().contestDisputedKeys();
            }
            long firstCount = old == null ? paymentCount : old.paymentCount;
            model.put(key, new Expected(isDisputed ? CONTESTED : present, isDisputed, getMillis(), firstCount));
            if (isNew) {
                keys.add(key);
            }
            simulation.runFor(Duration.ofMillis(random.nextInt(step / 1_000 % 2 == 0 ? 3 : 60)));
            if (random.nextInt(700) == 0) {
                restartStore();
            }
        }

        restartStore();
        model.forEach(
                (key, expected) -> assertThat(store.getTable().getValue(key)).isIn(expected.value, ABSENT));
        assertThat(expiredCount).isGreaterThan(100);
        assertThat(machine.getDisk().listFiles())
                .as("expired segments are deleted")
                .hasSizeLessThan(100);
    }

    @Test
    void keepsFifteenMinutesOfIdsAtAHighRate() {
        startStore(1, PaymentIdLimits.forHeap(1L << 32));
        store.getTable().assignEntries(createEntry(1, 5));
        assignRandomIds(1_000_000, 1);

        simulation.runFor(Duration.ofMinutes(15));
        assertThat(store.getTable().getValue(1)).isEqualTo(5);

        simulation.runFor(Duration.ofMinutes(1));
        assertThat(store.getTable().getValue(1)).isEqualTo(ABSENT);
        assertThat(store.getTable().getEntryCount()).isBetween(500_000L, 530_000L);
    }

    @Test
    void keepsAnIdForHalfAMillionLaterPaymentsThroughRestartsAndCopies() {
        startStore(1, PaymentIdLimits.forHeap(1L << 32));
        store.getTable().assignEntries(createEntry(1, 5));
        store.getTable().followEntries(createRandomEntries(600_000, new SplittableRandom(3)));
        simulation.awaitCompletion(store::flush);
        assignRandomIds(500_000, 1);
        simulation.runFor(Duration.ofMinutes(20));
        restartStore();
        simulation.runFor(Duration.ofMinutes(20));
        assertThat(store.getTable().getValue(1)).isEqualTo(5);

        assignRandomIds(30_000, 2);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(store.getTable().getValue(1)).isEqualTo(ABSENT);
    }

    @Test
    void entryKeepsItsAgeThroughRestartsWhoseDurationDoesNotCount() {
        startStore(1, SMALL);
        store.getTable().assignEntries(createEntry(1, 5));
        assignRandomIds(20, 1);
        assignRandomIds(1_000, 2);

        for (int restart = 0; restart < 3; restart++) {
            simulation.runFor(Duration.ofMillis(1_300));
            machine.losePower();
            simulation.runFor(Duration.ofSeconds(10));
            openStore();
        }

        assertThat(store.getTable().getValue(1)).isEqualTo(5);
        simulation.runFor(Duration.ofMillis(700));
        assertThat(store.getTable().getValue(1)).isEqualTo(ABSENT);
    }

    @Test
    void layoutSwitchRenewsTheAgeAlsoInAReplay() {
        startStore(1, SMALL);
        store.raiseLayout(1);
        store.getTable().assignEntries(createEntry(1, 5));
        assignRandomIds(20, 1);
        assignRandomIds(1_000, 2);
        simulation.runFor(Duration.ofMillis(3_900));
        store.raiseLayout(2);

        restartStore();
        simulation.runFor(Duration.ofMillis(3_900));

        assertThat(store.getTable().getValue(1)).isEqualTo(5);
    }

    @Test
    void recordWithoutATimeStaysForTheWholeRetentionTime() {
        startStore(1, SMALL);
        machine.kill();
        machine.replaceDisk(new SimulatedDisk());
        RecordLog log = machine.boot().getStorage().createLog("payment-id-journal");
        // Version 5: the entry 1 -> 5 in the run 9 at position 0, after one payment.
        log.append(HexFormat.of()
                .parseHex(
                        "0501" + "0000000000000009" + "0001" + "01" + "0000000000000001" + "0000000000000005" + "00"));
        simulation.awaitCompletion(log::awaitDurable);
        machine.kill();
        openStore();
        assignRandomIds(20, 1);
        assignRandomIds(1_000, 2);

        restartStore();
        simulation.runFor(Duration.ofMillis(3_900));
        assertThat(store.getTable().getValue(1)).isEqualTo(5);
        simulation.runFor(Duration.ofMillis(500));
        assertThat(store.getTable().getValue(1)).isEqualTo(ABSENT);
    }

    @Test
    void recoveryAtTheCopyLimitWaitsUntilOldEntriesExpire() {
        startStore(1, TIGHT);
        assignRandomIds(500, 1);
        assignRandomIds(400, 2);
        machine.losePower();
        store = new PaymentIdStore(machine.boot(), NETWORK_ID, limits);
        PaymentIdEntries copies = createRandomEntries(600, new SplittableRandom(3));
        assertThat(store.getTable().isFullForCopies()).isFalse();
        store.getTable().copyEntries(copies);
        store.freeSpaceForCopy();
        assertThat(store.getTable().isFullForCopies()).isTrue();

        simulation.runFor(Duration.ofMillis(4_100));
        store.freeSpaceForCopy();

        assertThat(store.getTable().isFullForCopies()).isFalse();
    }

    @Test
    void idThatIsReusedAfterItsExpiryIsNotContestedByAReplay() {
        startStore(1, SMALL);
        store.getTable().assignEntries(createEntry(1, 5));
        assignRandomIds(400, 1);
        simulation.runFor(Duration.ofSeconds(5));
        store.getTable().assignEntries(createEntry(1, 7));

        restartStore();

        assertThat(store.getTable().getValue(1)).isEqualTo(7);
    }

    @Test
    void disputedKeyKeepsItsValueUntilARestartAndShowsAsContestedToReaders() {
        startStore(1, SMALL);
        store.getTable().assignEntries(createEntry(1, 5));
        store.getTable().followEntries(createEntry(1, 7));
        PaymentIdTable reader = new PaymentIdTable(SMALL, () -> 0, 1);
        reader.copyEntries(store.getTable().readPage(JournalCursor.START).entries());
        reader.contestDisputedKeys();

        assertThat(store.getTable().getValue(1)).isEqualTo(5);
        assertThat(reader.getValue(1)).isEqualTo(CONTESTED);
        restartStore();
        assertThat(store.getTable().getValue(1)).isEqualTo(CONTESTED);
    }

    @Test
    void cursorReadsThePositionsAgainThatAnOldDiskHasReused() {
        startStore(1, SMALL);
        assignRandomIds(10, 1);
        SimulatedDisk oldDisk = machine.getDisk().copyDurable();
        assignRandomIds(10, 2);
        JournalCursor cursor = store.getTable().readPage(JournalCursor.START).endCursor();
        machine.kill();
        machine.replaceDisk(oldDisk);
        openStore();
        store.getTable().assignEntries(createEntry(1, 5));

        assertThat(store.getTable().readPage(cursor).entries().keysAndValues()).containsExactly(1, 5);
    }

    @Test
    void logWithLostEntriesForgetsItsCursorsAndLayoutButNotItsSeal() {
        JournalCursor cursor = writeLogWithCursor();
        restartStore();
        assertThat(store.getCursor(1)).isEqualTo(cursor);

        machine.kill();
        damageFirstSegment();
        openStore();

        assertThat(store.getCursor(1)).isEqualTo(JournalCursor.START);
        assertThat(store.getLayout()).isEqualTo(PaymentIdStore.NO_LAYOUT);
        assertThat(store.getSeal()).isEqualTo(2);
    }

    @Test
    void scrubRepairsTheLogFromMemory() {
        JournalCursor cursor = writeLogWithCursor();
        damageFirstSegment();
        simulation.runFor(Duration.ofSeconds(70));

        restartStore();

        assertThat(store.getCursor(1)).isEqualTo(cursor);
        PaymentIdEntries entries = createRandomEntries(200, new SplittableRandom(1));
        for (int index = 0; index < entries.getCount(); index++) {
            assertThat(store.getTable().getValue(entries.getKey(index))).isEqualTo(entries.getValue(index));
        }
    }

    @Test
    void tableIsFullOnlyWhileTimeAloneCanEmptyIt() {
        startStore(1, new PaymentIdLimits(4_000, 300, 100, 4, 1_000));
        store.getTable().followEntries(createRandomEntries(2_000, new SplittableRandom(3)));
        assertThat(store.isFull()).isFalse();

        assignRandomIds(300, 1);
        assertThat(store.isFull()).isTrue();

        simulation.runFor(Duration.ofSeconds(6));
        assertThat(store.isFull()).isFalse();
    }

    @Test
    void repeatedPaymentsStayWithinTheLimit() {
        startStore(1, TIGHT);
        assignRandomIds(1, 1);
        for (int repetition = 0; repetition < 50; repetition++) {
            assignRandomIds(200, 2);
            simulation.runFor(Duration.ofMillis(300));
        }

        assertThat(store.getTable().getEntryCount()).isLessThan(limits.maxEntryCount());
        assertThat(store.isFull()).isFalse();
    }

    @Test
    void idIsDecidedAgainOneRetentionTimeAfterTheRepetitionsWithoutNewPayments() {
        startStore(1, TIGHT);
        store.getTable().assignEntries(createEntry(1, 5));
        for (int repetition = 0; repetition < 5; repetition++) {
            assignRandomIds(200, 2);
            simulation.runFor(Duration.ofMillis(300));
        }
        assertThat(store.getTable().assignEntries(createEntry(1, 7)).getValue(0))
                .isEqualTo(CONTESTED);
        assertThat(store.getTable().assignEntries(createEntry(2, 7)).getValue(0))
                .isEqualTo(7);

        simulation.runFor(Duration.ofSeconds(4));

        assertThat(store.getTable().assignEntries(createEntry(1, 7)).getValue(0))
                .isEqualTo(5);
    }

    @Test
    void refusedRenewalDoesNotContestTheIdAtAPeerThatLacksIt() {
        startStore(1, TIGHT);

        store.getTable().assignEntries(createEntry(1, CONTESTED));

        assertThat(store.getTable().getValue(1)).isEqualTo(ABSENT);
    }

    /** Phases of mostly repeated payments alternate with phases of mostly new ones, while the peers read or do not. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void matchesAMapWithinItsLimitsUnderRepetitionsAndRestarts(long seed) {
        startStore(seed, TIGHT);
        RandomGenerator random = new Random(seed);
        Map<Long, Expected> model = new HashMap<>();
        List<Long> keys = new ArrayList<>();
        long paymentCount = 0;
        int refusalCount = 0;
        int expiredCount = 0;
        for (int step = 0; step < 30_000; step++) {
            simulation.runFor(Duration.ofMillis(random.nextInt(6)));
            if (random.nextInt(500) == 0) {
                restartStore();
            }
            if (seed % 2 == 0 && step % 20 == 0) {
                store.getTable().recordPeerCursors(List.of());
            }
            assertThat(store.getTable().getEntryCount())
                    .isLessThanOrEqualTo(TIGHT.maxEntryCount() + TIGHT.laterPaymentCount() + 16);
            if (store.isFull()) {
                continue;
            }
            boolean isNew = keys.isEmpty() || random.nextInt(100) < (step / 5_000 % 2 == 0 ? 2 : 50);
            int keyCount = random.nextInt(10) == 0 ? keys.size() : Math.min(keys.size(), 100);
            long key = isNew ? random.nextLong() : keys.get(keys.size() - 1 - random.nextInt(keyCount));
            Expected old = model.get(key);
            if (old != null && store.getTable().getValue(key) == ABSENT) {
                assertThat(getMillis() - old.renewalMillis)
                        .isGreaterThanOrEqualTo(TIGHT.retentionMillis() - 3 * TIGHT.renewalIntervalMillis());
                assertThat(paymentCount - old.paymentCount).isGreaterThanOrEqualTo(TIGHT.laterPaymentCount());
                expiredCount++;
                keys.remove(key);
                continue;
            }
            long value = 5 + 2L * random.nextInt(2);
            long assigned =
                    store.getTable().assignEntries(createEntry(key, value)).getValue(0);
            if (old == null) {
                assertThat(assigned).isEqualTo(value);
                model.put(key, new Expected(value, false, getMillis(), ++paymentCount));
                keys.add(key);
            } else if (assigned == CONTESTED) {
                assertThat(store.getTable().getValue(key)).isEqualTo(old.value);
                refusalCount++;
            } else {
                assertThat(assigned).isEqualTo(old.value);
                model.put(key, new Expected(old.value, false, getMillis(), old.paymentCount));
            }
        }

        assertThat(refusalCount).isGreaterThan(100);
        assertThat(expiredCount).isGreaterThan(100);
        assertThat(machine.getDisk().listFiles()).hasSizeLessThan(40);
    }

    private JournalCursor writeLogWithCursor() {
        startStore(1, SMALL);
        assignRandomIds(200, 1);
        JournalCursor cursor = new JournalCursor(List.of(new JournalCursor.RunPosition(9, 200)));
        store.setCursor(1, cursor);
        store.raiseLayout(2);
        assignRandomIds(50, 2);
        return cursor;
    }

    private void damageFirstSegment() {
        SimulatedDisk disk = machine.getDisk();
        disk.corruptByte(
                Collections.min(disk.listFiles().stream()
                        .filter(name -> name.endsWith(".log"))
                        .toList()),
                1_000);
    }

    private void startStore(long seed, PaymentIdLimits storeLimits) {
        limits = storeLimits;
        simulation = new Simulation(seed, NETWORK_ID);
        machine = simulation.addMachine(new Endpoint("acquirer", "gateway", 7000));
        if (storeLimits.blockBits() == SMALL.blockBits()) {
            machine.setSegmentBytes(4_096);
        }
        openStore();
    }

    private void restartStore() {
        simulation.awaitCompletion(store::flush);
        machine.losePower();
        openStore();
    }

    private void openStore() {
        Environment environment = machine.boot();
        store = new PaymentIdStore(environment, NETWORK_ID, limits);
        store.startMaintenance();
        new StorageScrubber(environment, store::repairLog).start();
    }

    private void assignRandomIds(int count, long seed) {
        store.getTable().assignEntries(createRandomEntries(count, new SplittableRandom(seed)));
        simulation.awaitCompletion(store::flush);
    }

    private long getMillis() {
        return simulation.getNowNanos() / 1_000_000;
    }

    private static PaymentIdEntries createRandomEntries(int count, RandomGenerator random) {
        PaymentIdEntries entries = PaymentIdEntries.allocate(count);
        for (int index = 0; index < count; index++) {
            entries.setEntry(index, random.nextLong(), random.nextLong() | 1);
        }
        return entries;
    }

    private static PaymentIdEntries createEntry(long key, long value) {
        return new PaymentIdEntries(new long[] {key, value});
    }
}
