package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;

class RecoveryTest {
    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey merchant = ledger.keys.createKey();
    private final OwnedLock lock = ledger.fundLock(5000);
    private final SimulatedMachine primary = ledger.getPrimary(ledger.getPartition(lock));
    private final SimulatedMachine mirror = ledger.getMirror(ledger.getPartition(lock));
    private final Map<Spend, Decision> receipts = new LinkedHashMap<>();

    @Test
    void receiptsSurviveTheDestructionOfEachDiskInTurn() {
        for (SimulatedMachine machine : List.of(primary, mirror, primary)) {
            pay(20);
            ledger.destroyDisk(machine);
            ledger.start(machine);
            ledger.awaitReady();
        }

        assertReceiptsHold();
    }

    @Test
    void primaryWithAnOldDiskAnswersNothingUntilItHasReconciled() {
        pay(20);
        SimulatedDisk backup = primary.getDisk().copyDurable();
        pay(20);
        mirror.kill();
        primary.kill();
        primary.replaceDisk(backup);
        ledger.start(primary);

        CallResult<LockStatus> early =
                ledger.tryCall(callback -> ledger.client.getLock(0, lock.owner(), lock.id(), callback));
        ledger.start(mirror);

        assertThat(early).extracting("code").isEqualTo(ErrorCode.UNAVAILABLE);
        assertReceiptsHold();
    }

    @Test
    void noReceiptIsIssuedWhileTheMirrorIsCutOff() {
        ledger.simulation.getNetwork().isolate(List.of(mirror.getEndpoint()));
        Certificate certificate = ledger.certify(ledger.createSpend(lock, 0, 10, merchant));

        CallResult<List<Decision>> result =
                ledger.tryCall(callback -> ledger.client.submitCertificates(List.of(certificate), callback));
        ledger.simulation.getNetwork().heal();

        assertThat(result).extracting("code").isEqualTo(ErrorCode.UNAVAILABLE);
        receipts.put(certificate.spend(), ledger.submit(certificate));
        assertReceiptsHold();
    }

    @Test
    void receiptSurvivesAPowerLossOfTheMirrorTogetherWithTheLossOfThePrimarysDisk() {
        mirror.setDiskLatency(DelayRange.ofMillis(50, 50));
        // A power loss sometimes lets the write in progress complete, so one round would prove little.
        for (int round = 0; round < 10; round++) {
            pay(1);
            mirror.losePower();
            ledger.destroyDisk(primary);
            ledger.start(mirror);
            ledger.start(primary);
            ledger.awaitReady();
        }

        assertReceiptsHold();
    }

    @Test
    void delayedAppendFromADestroyedPrimaryDoesNotExtendTheMirror() {
        pay(1);
        Cancellable delay = ledger.simulation
                .getNetwork()
                .delayMessages(message -> message.destination().equals(mirror.getEndpoint()), Duration.ofMillis(400));
        Certificate unacknowledged = ledger.certify(ledger.createSpend(lock, 4000, 10, merchant));
        new LedgerClient(ledger.clientEnvironment, ledger.directory, Duration.ZERO)
                .submitCertificates(List.of(unacknowledged), _ -> {});
        ledger.simulation.runFor(Duration.ofMillis(50));
        delay.cancel();

        ledger.destroyDisk(primary);
        ledger.start(primary);
        ledger.simulation.runFor(Duration.ofMillis(500));
        pay(1);

        assertReceiptsHold();
    }

    @Test
    void primaryHaltsIfBothDisksAreLost() {
        ledger.destroyDisk(primary);
        ledger.destroyDisk(mirror);
        primary.setHaltAllowed(true);
        ledger.start(primary);
        ledger.start(mirror);

        ledger.simulation.runUntil(() -> !primary.isRunning(), Duration.ofMinutes(1));

        assertThat(primary.getHaltReason().orElseThrow()).contains("no copy of the log");
    }

    @Test
    void primaryHaltsIfTheLogsHaveDiverged() {
        SimulatedDisk commonPrefix = primary.getDisk().copyDurable();
        SimulatedDisk mirrorPrefix = mirror.getDisk().copyDurable();
        pay(3);
        SimulatedDisk abandonedBranch = primary.getDisk().copyDurable();
        restartWithDisk(mirror, mirrorPrefix);
        restartWithDisk(primary, commonPrefix);
        pay(5);

        primary.setHaltAllowed(true);
        restartWithDisk(primary, abandonedBranch);
        ledger.simulation.runUntil(() -> !primary.isRunning(), Duration.ofMinutes(1));

        assertThat(primary.getHaltReason().orElseThrow()).contains("diverged");
    }

    /** With many payments, the mirror has a newer snapshot than the returned disk. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 200})
    void returnedDiskOfThePrimaryDropsItsUncommittedTail(int laterPaymentCount) {
        pay(3);
        mirror.kill();
        Certificate uncommitted = ledger.certify(ledger.createSpend(lock, 4000, 10, merchant));
        new LedgerClient(ledger.clientEnvironment, ledger.directory, Duration.ZERO)
                .submitCertificates(List.of(uncommitted), _ -> {});
        ledger.simulation.runFor(Duration.ofSeconds(3));
        SimulatedDisk firstDisk = primary.getDisk().copyDurable();
        ledger.destroyDisk(primary);
        ledger.start(mirror);
        ledger.start(primary);
        ledger.awaitReady();
        pay(laterPaymentCount);
        ledger.simulation.runFor(Duration.ofSeconds(3));

        restartWithDisk(primary, firstDisk);
        ledger.awaitReady();
        pay(3);

        assertReceiptsHold();
        ledger.restartAll();
        assertReceiptsHold();
    }

    @Test
    void primaryKeepsCommittedBatchesThatARolledBackMirrorLacks() {
        ledger.config = new LedgerConfig(0, 0, 0, 0);
        ledger.restartAll();
        SimulatedDisk mirrorPrefix = mirror.getDisk().copyDurable();
        pay(3);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 2);
        SimulatedDisk abandonedBranch = primary.getDisk().copyDurable();
        ledger.machines.forEach(SimulatedMachine::kill);
        ledger.destroyDisk(primary);
        restartWithDisk(mirror, mirrorPrefix);
        ledger.start(primary);
        ledger.simulation.runUntil(() -> ledger.isReady(primary), Duration.ofMinutes(1));
        ledger.simulation.runFor(Duration.ofSeconds(1));

        primary.setHaltAllowed(true);
        restartWithDisk(primary, abandonedBranch);
        ledger.simulation.runUntil(() -> !primary.isRunning(), Duration.ofMinutes(1));

        assertThat(primary.getHaltReason().orElseThrow()).contains("diverged");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ledger-history", "ledger-state"})
    void lostDerivedFileIsRebuiltFromTheLog(String filePrefix) {
        pay(40);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 2);
        primary.kill();
        List<String> files = primary.getDisk().listFiles().stream()
                .filter(name -> name.startsWith(filePrefix))
                .toList();
        assertThat(files).isNotEmpty();
        files.forEach(primary.getDisk()::delete);

        ledger.start(primary);

        assertReceiptsHold();
    }

    @Test
    void historyThatWasDamagedBeforeTheMirrorsFirstCopyIsDerivedAgain() {
        Cancellable drop = ledger.simulation
                .getNetwork()
                .dropMessages(message -> message.request().method().name().equals("ledger.read_snapshot"));
        mirror.kill();
        mirror.getDisk().delete(SimulatedLedger.SNAPSHOT_FILE);
        ledger.start(mirror);
        pay(300);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 5);
        SimulatedDisk archive = primary.getSecondDisk();
        assertThat(archive.listFiles().getFirst()).startsWith("ledger-history");
        archive.corruptByte(archive.listFiles().getFirst(), 0);

        primary.kill();
        drop.cancel();
        ledger.start(primary);

        ledger.awaitReady();
        assertReceiptsHold();
    }

    @Test
    void mirrorStartsWithADamagedRecordBeforeItsEmptyLastSegment() throws IOException {
        pay(20);
        mirror.kill();
        SimulatedDisk disk = mirror.getDisk();
        List<String> segments =
                disk.listFiles().stream().filter(name -> name.endsWith(".log")).toList();
        String previous = segments.get(segments.size() - 2);
        long previousBytes = Long.parseLong(segments.getLast(), 7, 23, 16) - Long.parseLong(previous, 7, 23, 16);
        disk.open(segments.getLast()).truncate(disk.getFileSize(previous) - previousBytes);
        disk.corruptByte(previous, disk.getFileSize(previous) - 1);

        ledger.start(mirror);
        pay(20);
        ledger.simulation.runFor(Duration.ofSeconds(100));

        ledger.destroyDisk(primary);
        ledger.start(primary);
        ledger.awaitReady();
        assertReceiptsHold();
    }

    private void restartWithDisk(SimulatedMachine machine, SimulatedDisk disk) {
        machine.kill();
        machine.replaceDisk(disk);
        ledger.start(machine);
    }

    private void pay(int count) {
        for (int index = 0; index < count; index++) {
            Certificate certificate = ledger.certify(ledger.createSpend(lock, receipts.size() * 10L, 10, merchant));
            receipts.put(certificate.spend(), ledger.submit(certificate));
        }
    }

    private void assertReceiptsHold() {
        // While a batch is closed but not sealed, a receipt is beyond the batch that the audit awaits.
        ledger.awaitConfirmed(
                receipts.values().stream().mapToLong(Decision::height).max().orElse(0));
        ExportAudit audit = new ExportAudit(ledger);
        receipts.forEach((spend, decision) -> {
            assertThat(ledger.getSpendStatus(spend).certificate()).isEqualTo(decision);
            assertThat(audit.certificateDecisions).containsEntry(spend.id(), decision);
        });
        assertThat(ledger.getBalance(merchant)).isEqualTo(10L * receipts.size());
    }
}
