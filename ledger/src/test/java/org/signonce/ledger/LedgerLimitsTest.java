package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;

/** Partition 0 keeps within its disk and heap while no snapshot is taken. */
class LedgerLimitsTest {
    /** Each stream has its local part, the file in which the snapshot ends, and files that are not yet full or flushed. */
    private static final long MAX_LOCAL_BYTES =
            3 * (SimulatedLedger.LOCAL_HISTORY_BYTES + 3L * SimulatedLedger.ARCHIVE_FILE_BYTES) + (64 << 10);

    private final SimulatedLedger ledger = new SimulatedLedger(new TestNetwork(1, 1, 1), 1, 2, 1);
    private final SimulatedMachine primary = ledger.getPrimary(0);
    private final SimulatedMachine mirror = ledger.getMirror(0);
    private final SigningKey merchant = ledger.keys.createKey();
    private final OwnedLock lock = ledger.fundLocks(
                    List.of(ledger.createOwnerKey(0)), 1_000_000, SimulatedLedger.DISTANT_HEIGHT)
            .getFirst();
    private final Map<Spend, Decision> receipts = new LinkedHashMap<>();

    @ParameterizedTest
    @ValueSource(strings = {"none", "restart", "primary's disk", "mirror's disk"})
    void outageOfAnotherPartitionFillsOnlyTheArchive(String fault) {
        ledger.getPrimary(1).losePower();
        ledger.simulation.runFor(Duration.ofSeconds(3));
        pay(4000);
        switch (fault) {
            case "restart" -> {
                for (SimulatedMachine machine : List.of(primary, mirror)) {
                    machine.losePower();
                    ledger.start(machine);
                }
            }
            case "primary's disk", "mirror's disk" -> {
                SimulatedMachine machine = fault.startsWith("primary") ? primary : mirror;
                ledger.destroyDisk(machine);
                ledger.start(machine);
            }
            default -> {}
        }
        pay(1000);
        ledger.simulation.runFor(Duration.ofSeconds(20));

        for (SimulatedMachine machine : List.of(primary, mirror)) {
            assertThat(sumStreamBytes(machine.getDisk())).isLessThan(MAX_LOCAL_BYTES);
            assertThat(sumStreamBytes(machine.getSecondDisk())).isGreaterThan(3 * MAX_LOCAL_BYTES);
        }
        assertReceiptsHoldAfterTheOutage();
    }

    @Test
    void exhaustedPrimaryResumesOnceItsArchiveHasSpace() {
        ledger.getPrimary(1).losePower();
        primary.getSecondDisk().setFull(true);
        ledger.simulation.runFor(Duration.ofSeconds(3));
        pay(4000);
        // The space that a node keeps free is 128 MiB.
        long usedBytes = Long.MAX_VALUE - primary.getDisk().getFreeBytes();
        primary.getDisk().setReportedCapacityBytes((128 << 20) + usedBytes - 1);
        ledger.simulation.runFor(Duration.ofSeconds(3));
        assertThat(ledger.getNode(primary).getStatus()).containsEntry("disk_space", "exhausted");

        primary.getSecondDisk().setFull(false);

        assertReceiptsHoldAfterTheOutage();
    }

    @Test
    void replayOnAnExhaustedDiskWaitsForTheArchive() {
        ledger.getPrimary(1).losePower();
        ledger.simulation.runFor(Duration.ofSeconds(3));
        pay(12_000);
        ledger.simulation.runFor(Duration.ofSeconds(20));
        long logBytes = getStatus("log_bytes");
        primary.losePower();
        primary.getSecondDisk().setAbsent(true);
        primary.getDisk().setReportedCapacityBytes(100 << 20);

        ledger.start(primary);
        ledger.simulation.runFor(Duration.ofSeconds(20));

        assertThat(getStatus("log_bytes")).as("the replay's position").isLessThan(logBytes);
        primary.getSecondDisk().setAbsent(false);
        primary.getDisk().setReportedCapacityBytes(Long.MAX_VALUE);
        assertReceiptsHoldAfterTheOutage();
    }

    @Test
    void replayOfExpiredHoldsLoadsTheirSpendsInSteps() {
        int holdCount = 40_000;
        ledger.config = new LedgerConfig(0, 0, 0, 0);
        ledger.restartAll();
        IntStream.range(0, holdCount)
                .mapToObj(offset -> ledger.certify(ledger.createHold(lock, offset, 1, merchant, 80)))
                .gather(Gatherers.windowFixed(500))
                .forEach(ledger::submit);
        // The quiet partition takes a snapshot with the open holds, and none for a minute after it.
        ledger.simulation.runUntil(() -> getStatus("open_holds") == 0, Duration.ofMinutes(2));
        ledger.awaitConfirmed(ledger.getSealedHeight() + 2);
        long balance = ledger.getBalance(lock.ownerKey());

        ledger.restartAll();

        assertThat(getStatus("max_read_set_bytes")).isBetween(1L << 20, 5L << 20);
        assertThat(ledger.getBalance(lock.ownerKey())).isEqualTo(balance).isEqualTo(holdCount);
    }

    private long getStatus(String key) {
        return (long) ledger.getNode(primary).getStatus().get(key);
    }

    private void pay(int count) {
        for (int paidCount = 0; paidCount < count; paidCount += 100) {
            List<Certificate> certificates = IntStream.range(receipts.size(), receipts.size() + 100)
                    .mapToObj(offset -> ledger.certify(ledger.createSpend(lock, offset, 1, merchant)))
                    .toList();
            List<Decision> decisions = ledger.submit(certificates);
            IntStream.range(0, 100)
                    .forEach(index -> receipts.put(certificates.get(index).spend(), decisions.get(index)));
        }
    }

    private void assertReceiptsHoldAfterTheOutage() {
        ledger.start(ledger.getPrimary(1));
        ledger.awaitReady();
        ledger.awaitConfirmed(ledger.getSealedHeight() + 3);
        ledger.restartAll();
        assertThat(new ExportAudit(ledger).certificateDecisions)
                .hasSize(receipts.size())
                .satisfies(exported -> receipts.forEach((spend, decision) ->
                        assertThat(exported.get(spend.id())).isEqualTo(decision)));
        assertThat(ledger.getBalance(merchant)).isEqualTo(receipts.size());
    }

    private static long sumStreamBytes(SimulatedDisk disk) {
        return disk.listFiles().stream()
                .filter(name -> name.endsWith(".v1") || name.endsWith(".log"))
                .mapToLong(disk::getFileSize)
                .sum();
    }
}
