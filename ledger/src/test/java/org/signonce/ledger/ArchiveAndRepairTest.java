package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.ledger.history.BlockFile;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;

/** One partition whose first operation, closed lock and payments are old enough to be in the archive. */
class ArchiveAndRepairTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final long MAX_LOCAL_BYTES =
            3 * (SimulatedLedger.LOCAL_HISTORY_BYTES + 3L * SimulatedLedger.ARCHIVE_FILE_BYTES);

    private final SimulatedLedger ledger = new SimulatedLedger(new TestNetwork(1), 1, 1, 1);
    private final SimulatedMachine primary = ledger.getPrimary(0);
    private final SimulatedMachine mirror = ledger.getMirror(0);
    private final SigningKey merchant = ledger.keys.createKey();
    private final SigningKey sender = ledger.createAccount(1000);
    private final SignedOperation transfer = ledger.client.signOperation(
            new Operation.Transfer(ledger.keys.createKey().getPublicKey(), 100), sender);
    private final Decision transferDecision = ledger.submit(transfer);
    private final OwnedLock closedLock = ledger.fundLock(50);
    private final OwnedLock liveLock = ledger.fundLock(1_000_000);
    private final Map<Spend, Decision> receipts = new LinkedHashMap<>();

    @BeforeEach
    void createHistory() {
        pay(closedLock, 5);
        pay(liveLock, 100);
    }

    @Test
    void dataDirectoryStaysBoundedAndArchivedHistoryStaysInUse() {
        pay(liveLock, 600);
        ledger.restartAll();

        for (SimulatedMachine machine : ledger.machines) {
            assertThat(sumHistoryBytes(machine.getDisk())).isLessThan(MAX_LOCAL_BYTES);
            assertThat(sumHistoryBytes(machine.getSecondDisk())).isGreaterThan(5 * MAX_LOCAL_BYTES);
        }
        assertHistoryHolds();
        assertThat(ledger.submit(ledger.certify(ledger.createSpend(closedLock, 0, 7, sender)))
                        .outcome())
                .isEqualTo(Outcome.CLAIMED);
        assertThat(getStatus(primary))
                .containsEntry("evidence", (long) ledger.keys.committee.threshold())
                .containsEntry("blocking_lookups", 0L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failingArchiveIsReportedAndNothingIsDeleted(boolean isAbsent) {
        primary.getSecondDisk().setAbsent(isAbsent);
        primary.getSecondDisk().setFull(!isAbsent);
        ledger.simulation.runFor(Duration.ofSeconds(1));
        List<String> localFiles = listHistoryFiles(primary.getDisk());
        pay(liveLock, 300);

        assertThat(primary.getDisk().listFiles()).containsAll(localFiles);
        assertThat(getStatus(primary).get("storage_errors").toString()).contains("cannot archive");
        assertThat(ledger.isReady(primary)).isEqualTo(!isAbsent);
        assertHistoryHolds();

        primary.getSecondDisk().setAbsent(false);
        primary.getSecondDisk().setFull(false);
        ledger.simulation.runFor(Duration.ofSeconds(10));
        assertThat(getStatus(primary)).containsEntry("storage_errors", List.of());
        assertThat(ledger.isReady(primary)).isTrue();
        assertThat(sumHistoryBytes(primary.getDisk())).isLessThan(MAX_LOCAL_BYTES);
    }

    @Test
    void historyThatNoNodeCanReadGivesRetryableErrorsAndRunsNothingTwice() {
        ledger.machines.forEach(machine -> machine.getSecondDisk().setAbsent(true));
        LedgerClient client = new LedgerClient(ledger.clientEnvironment, ledger.directory, Duration.ZERO);

        CallResult<Decision> repeated = ledger.tryCall(callback -> client.submitOperation(transfer, callback));
        CallResult<SpendStatus> status = ledger.tryCall(
                callback -> client.getSpendStatus(receipts.keySet().iterator().next(), callback));

        assertThat(List.of(repeated, status)).extracting("code").containsOnly(ErrorCode.UNAVAILABLE);
        assertThat(ledger.getBalance(ledger.createAccount(5))).isEqualTo(5);
        ledger.machines.forEach(machine -> machine.getSecondDisk().setAbsent(false));
        assertHistoryHolds();
    }

    /** The log is in the archives too, so nothing can be derived from it. */
    @Test
    void absenceOfBothArchivesAddsNoOldHistoryToTheDataDirectory() {
        List<String> archivedFiles = listHistoryFiles(primary.getSecondDisk());
        ledger.machines.forEach(machine -> machine.getSecondDisk().setAbsent(true));

        ledger.client.getSpendStatus(receipts.keySet().iterator().next(), _ -> {});
        ledger.simulation.runFor(Duration.ofSeconds(30));

        assertThat(primary.getDisk().listFiles())
                .doesNotContainAnyElementsOf(archivedFiles)
                .noneMatch(name -> name.contains("staged"));
    }

    /** Afterward the peer loses everything, so that the repaired copy is the only one. */
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void damageInEveryFileIsRepairedWithoutAnyQuery(int machineIndex, boolean isRestarted) {
        SimulatedMachine damaged = ledger.machines.get(machineIndex);
        for (SimulatedDisk disk : List.of(damaged.getDisk(), damaged.getSecondDisk())) {
            listHistoryFiles(disk).stream()
                    .filter(name -> disk.getFileSize(name) > 200)
                    .forEach(name -> disk.corruptByte(name, 50));
        }
        damaged.getDisk().corruptByte(SimulatedLedger.SNAPSHOT_FILE, 5000);
        damaged.getSecondDisk().delete(listHistoryFiles(damaged.getSecondDisk()).get(1));
        if (isRestarted) {
            damaged.kill();
            ledger.start(damaged);
        }

        ledger.simulation.runFor(Duration.ofSeconds(100));

        assertThat(getStatus(damaged))
                .containsEntry("damaged_files", List.of())
                .containsEntry("history_complete", true);
        replaceBothDisks(ledger.machines.get(1 - machineIndex));
        ledger.awaitReady();
        assertHistoryHolds();
    }

    @Test
    void queryThatMeetsDamageIsAnsweredFromThePeer() {
        listHistoryFiles(primary.getSecondDisk())
                .forEach(name -> primary.getSecondDisk().corruptByte(name, 3000));

        assertHistoryHolds();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageToARecordThatTheMirrorLacksDoesNotStallThePartition(boolean isRestarted) {
        ledger.simulation.getNetwork().isolate(List.of(mirror.getEndpoint()));
        LedgerClient client = new LedgerClient(ledger.clientEnvironment, ledger.directory, Duration.ZERO);
        for (int count = 0; count < 4; count++) {
            client.submitOperation(
                    client.signOperation(
                            new Operation.Issue(ledger.keys.createKey().getPublicKey(), 1), ledger.keys.issuerKey),
                    _ -> {});
            ledger.simulation.runFor(Duration.ofMillis(50));
            if (count == 1) {
                String segment = listHistoryFiles(primary.getDisk()).getLast();
                primary.getDisk().corruptByte(segment, (int)
                        ((long) getStatus(primary).get("log_bytes") - Long.parseLong(segment, 7, 23, 16)));
            }
        }
        if (isRestarted) {
            primary.kill();
            ledger.start(primary);
        }
        ledger.simulation.getNetwork().heal();

        pay(liveLock, 1);

        assertHistoryHolds();
    }

    @Test
    void damageToBothCopiesStaysReportedAndHaltsNoNode() {
        for (SimulatedMachine machine : ledger.machines) {
            machine.getSecondDisk().corruptByte(findFirstLogFile(machine), 4000);
        }

        ledger.simulation.runFor(Duration.ofSeconds(100));

        for (SimulatedMachine machine : ledger.machines) {
            assertThat(getStatus(machine))
                    .containsEntry("damaged_files", List.of(findFirstLogFile(machine) + " in the archive"));
        }
        pay(liveLock, 1);
        // The second flip restores the bit, as a backup would.
        mirror.getSecondDisk().corruptByte(findFirstLogFile(mirror), 4000);
        ledger.simulation.runUntil(() -> getStatus(primary).get("damaged_files").equals(List.of()), TIMEOUT);
        assertHistoryHolds();
    }

    /** A full archive keeps the copy from finishing, so the test does not depend on its speed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void batchesResumeBeforeAReplacedDiskHasTheHistory(int machineIndex) {
        SimulatedMachine replaced = ledger.machines.get(machineIndex);
        replaceBothDisks(replaced);
        replaced.getSecondDisk().setFull(true);

        pay(liveLock, 40);

        assertHistoryHolds();
        assertThat(ledger.isReady(replaced)).isFalse();
        assertThat(listHistoryFiles(replaced.getSecondDisk())).isEmpty();
        replaced.getSecondDisk().setFull(false);
        ledger.awaitReady();
        replaceBothDisks(ledger.machines.get(1 - machineIndex));
        ledger.awaitReady();
        assertHistoryHolds();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void replacedNodeIsNotReadyWhileItsArchiveIsAbsent(int machineIndex) {
        SimulatedMachine replaced = ledger.machines.get(machineIndex);
        replaceBothDisks(replaced);
        replaced.getSecondDisk().setAbsent(true);
        pay(liveLock, 40);

        assertThat(ledger.isReady(replaced)).isFalse();
        assertThat(getStatus(replaced)).containsEntry("history_complete", false);

        replaced.getSecondDisk().setAbsent(false);
        ledger.awaitReady();
        replaceBothDisks(ledger.machines.get(1 - machineIndex));
        ledger.awaitReady();
        assertHistoryHolds();
    }

    @Test
    void stateIsRebuiltFromTheArchivedLogIfBothSnapshotsAreLost() {
        for (SimulatedMachine machine : ledger.machines) {
            machine.kill();
            machine.getDisk().delete(SimulatedLedger.SNAPSHOT_FILE);
        }
        ledger.machines.forEach(ledger::start);
        ledger.awaitReady();

        assertHistoryHolds();
    }

    @Test
    void derivedFileThatBothNodesLackReturnsWithoutARestart() {
        deleteFirstHistoryFiles();
        ledger.simulation.runFor(Duration.ofSeconds(100));

        assertThat(ledger.machines).allMatch(ledger::isReady);
        assertMirrorHoldsHistory();
    }

    /** A simulated restart also empties both indexes, which need the damaged keys. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageToEveryDerivedFileOfBothNodesIsRepaired(boolean isRestarted) {
        for (SimulatedMachine machine : ledger.machines) {
            for (SimulatedDisk disk : List.of(machine.getDisk(), machine.getSecondDisk())) {
                listHistoryFiles(disk).stream()
                        .filter(name -> name.matches("ledger-(history|keys).*") && disk.getFileSize(name) > 200)
                        .forEach(name -> disk.corruptByte(name, 50));
            }
        }
        if (isRestarted) {
            ledger.restartAll();
        }
        pay(liveLock, 40);
        ledger.simulation.runFor(Duration.ofSeconds(100));

        assertThat(ledger.machines)
                .allSatisfy(machine -> assertThat(getStatus(machine)).containsEntry("damaged_files", List.of()));
        assertThat(primary.getDisk().listFiles()).noneMatch(name -> name.contains("staged"));
        assertMirrorHoldsHistory();
    }

    /** The start of the log is unreadable meanwhile, so only a replay from the mirror's snapshot can succeed. */
    @Test
    void damageBeforeTheMirrorHasItsCopyIsRepairedFromTheMirrorsSnapshot() {
        ledger.simulation.runUntil(
                () -> !getStatus(primary)
                        .get("snapshot_position")
                        .equals(getStatus(mirror).get("snapshot_position")),
                TIMEOUT);
        Object snapshotPosition = getStatus(primary).get("snapshot_position");
        // A restart empties the memory that holds a second copy.
        primary.kill();
        ledger.start(primary);
        ledger.simulation.runUntil(
                () -> getStatus(primary).get("snapshot_position").equals(snapshotPosition), TIMEOUT);
        String newestFile = listHistoryFiles(primary.getDisk()).stream()
                .filter(name -> name.startsWith("ledger-history"))
                .toList()
                .getLast();
        primary.getDisk().corruptByte(newestFile, primary.getDisk().getFileSize(newestFile) - 1000);
        ledger.machines.forEach(machine -> machine.getSecondDisk().corruptByte(findFirstLogFile(machine), 50));
        assertThat(getStatus(mirror).get("snapshot_position")).isNotEqualTo(snapshotPosition);

        ledger.simulation.runUntil(
                () -> (long) getStatus(mirror).get("snapshot_position") >= (long) snapshotPosition, TIMEOUT);

        ledger.machines.forEach(machine -> machine.getSecondDisk().corruptByte(findFirstLogFile(machine), 50));
        assertMirrorHoldsHistory();
    }

    @Test
    void restartOfThePrimaryDerivesWhatTheMirrorCannotCopy() {
        // A running primary derives nothing while its disk is low.
        primary.getDisk().setReportedCapacityBytes(200 << 20);
        deleteFirstHistoryFiles();
        ledger.simulation.runUntil(
                () -> getStatus(mirror).get("storage_errors").toString().contains("cannot copy"), TIMEOUT);
        ledger.simulation.runFor(Duration.ofSeconds(100));
        assertThat(ledger.isReady(mirror)).isFalse();

        // With this interval, no snapshot is due by itself.
        ledger.config = new LedgerConfig(
                0,
                0,
                1 << 30,
                0,
                0,
                0L,
                null,
                "archive",
                SimulatedLedger.LOCAL_HISTORY_BYTES,
                SimulatedLedger.ARCHIVE_FILE_BYTES,
                0);
        primary.kill();
        ledger.start(primary);

        ledger.simulation.runUntil(() -> ledger.isReady(mirror), Duration.ofSeconds(30));
        primary.getDisk().setReportedCapacityBytes(Long.MAX_VALUE);
        assertHistoryHolds();
    }

    @Test
    void damageToAnotherSnapshotIsRepairedFromMemory() {
        primary.kill();
        Environment environment = primary.boot();
        environment.getStorage().writeSnapshotBlocking("other", new byte[100]);
        new LedgerNode(environment, ledger.config, ledger.directory, ledger.keys.ledgerKey, primary.getEndpoint())
                .start();

        primary.getDisk().corruptByte("other.snapshot", 50);
        ledger.simulation.runFor(Duration.ofSeconds(100));

        assertThat(environment.getStorage().readSnapshotChunks("other", _ -> {}))
                .isTrue();
    }

    @Test
    void filesWithLocalizedNamesStayInUse() throws IOException {
        for (SimulatedMachine machine : ledger.machines) {
            machine.kill();
            localizeFiles(machine.getDisk());
            localizeFiles(machine.getSecondDisk());
        }

        ledger.machines.forEach(ledger::start);

        ledger.awaitReady();
        assertHistoryHolds();
    }

    /** Rewrites the block files as release 0.3.0 wrote them in a Persian locale. */
    private static void localizeFiles(SimulatedDisk disk) throws IOException {
        for (BlockFile file : disk.listFiles().stream()
                .map(BlockFile::parseName)
                .filter(Objects::nonNull)
                .toList()) {
            var localized = new BlockFile(
                    file.streamName().replace("-0-", "-\u06f0-"), file.start(), file.end(), file.replica());
            localized.write(
                    disk.open(localized.getName()),
                    file.start(),
                    file.read(disk.open(file.getName()), file.start(), SimulatedLedger.ARCHIVE_FILE_BYTES));
            disk.delete(file.getName());
        }
    }

    private void deleteFirstHistoryFiles() {
        for (SimulatedMachine machine : ledger.machines) {
            machine.getSecondDisk().delete(findFirstFile(machine, "ledger-history"));
        }
    }

    private void assertMirrorHoldsHistory() {
        replaceBothDisks(primary);
        ledger.awaitReady();
        assertHistoryHolds();
    }

    private void replaceBothDisks(SimulatedMachine machine) {
        ledger.destroyDisk(machine);
        machine.getSecondDisk().listFiles().forEach(machine.getSecondDisk()::delete);
        machine.getSecondDisk().syncDirectory();
        ledger.start(machine);
    }

    private void pay(OwnedLock lock, int count) {
        for (int index = 0; index < count; index++) {
            Certificate certificate = ledger.certify(ledger.createSpend(lock, receipts.size() * 10L, 10, merchant));
            receipts.put(certificate.spend(), ledger.submit(certificate));
        }
        ledger.simulation.runFor(Duration.ofSeconds(6));
    }

    private void assertHistoryHolds() {
        ExportAudit audit = new ExportAudit(ledger);
        receipts.forEach((spend, decision) -> {
            assertThat(ledger.getSpendStatus(spend).certificate()).isEqualTo(decision);
            assertThat(audit.certificateDecisions).containsEntry(spend.id(), decision);
        });
        assertThat(ledger.getMovements(merchant)).hasSize(receipts.size());
        assertThat(ledger.getLock(closedLock.lock()).state()).isEqualTo(LockStatus.State.FULLY_SPENT);
        assertThat(ledger.submit(transfer)).isEqualTo(transferDecision);
        assertThat(ledger.getBalance(sender)).isEqualTo(900);
    }

    private Map<String, Object> getStatus(SimulatedMachine machine) {
        return ledger.getNode(machine).getStatus();
    }

    private static String findFirstLogFile(SimulatedMachine machine) {
        return findFirstFile(machine, "ledger-log");
    }

    private static String findFirstFile(SimulatedMachine machine, String streamPrefix) {
        return listHistoryFiles(machine.getSecondDisk()).stream()
                .filter(name -> name.startsWith(streamPrefix))
                .findFirst()
                .orElseThrow();
    }

    private static List<String> listHistoryFiles(SimulatedDisk disk) {
        return disk.listFiles().stream()
                .filter(name -> name.endsWith(".v1") || name.endsWith(".log"))
                .toList();
    }

    private static long sumHistoryBytes(SimulatedDisk disk) {
        return listHistoryFiles(disk).stream().mapToLong(disk::getFileSize).sum();
    }
}
