package org.signonce.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.RepairableLog;
import org.signonce.runtime.storage.Storage;

/** A log of 40 commits, whose first segment holds 33 and spans five sectors. */
class UnreadableSectorTest {
    private static final String FIRST_SEGMENT = "log.0000000000000000.log";
    private static final int SECTOR_BYTES = 4096;
    private static final int RECORD_BYTES = 500;

    private final Simulation simulation = new Simulation(1, new NetworkId(Hash.ZERO));
    private final SimulatedMachine machine = simulation.addClientMachine("node");
    private final List<RecordLog.Entry> entries = new ArrayList<>();

    @BeforeEach
    void createLog() {
        machine.setSegmentBytes(4 * SECTOR_BYTES);
        appendCommits(restart().createLog("log"), 40);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void runningLogSkipsAndRepairsTheSector(int sectorIndex) {
        RepairableLog log = restart().openLogForRepair("log");
        machine.getDisk().makeUnreadable(FIRST_SEGMENT, sectorIndex * SECTOR_BYTES);
        log.restoreHeaders();

        assertThat(listIntactPositions(log))
                .containsExactlyElementsOf(entries.stream()
                        .filter(entry -> (28 + entry.getNextPosition() - 1) / SECTOR_BYTES < sectorIndex
                                || (28 + entry.position()) / SECTOR_BYTES > sectorIndex)
                        .map(RecordLog.Entry::position)
                        .toList());

        simulation.awaitCompletion(onDurable -> log.rewrite(entries, onDurable));
        List<RecordLog.Entry> replayed = new ArrayList<>();
        restart().openLog("log").replay(0, replayed::add);
        assertThat(replayed).hasSameSizeAs(entries);
    }

    @Test
    void sectorBeforeALaterCommitOfTheLastSegmentIsDamage() {
        appendCommits(restart().openLog("log"), 20);
        machine.getDisk().makeUnreadable(getLastSegment(), SECTOR_BYTES);

        assertThatThrownBy(() -> restart().openLog("log")).isInstanceOf(CorruptDataException.class);
        assertThat(restart().openLogForRepair("log").getEndPosition()).isEqualTo(60 * RECORD_BYTES);
    }

    @Test
    void unreadableTailIsNoTornWrite() {
        appendCommits(restart().openLog("log"), 20);
        String segment = getLastSegment();
        int fileBytes = machine.getDisk().getFileSize(segment);
        machine.getDisk().makeUnreadable(segment, fileBytes - 1);

        assertThatThrownBy(() -> restart().openLog("log"))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining(segment);
        assertThatThrownBy(() -> restart().openLogForRepair("log")).isInstanceOf(CorruptDataException.class);
        assertThat(machine.getDisk().getFileSize(segment)).isEqualTo(fileBytes);
    }

    @Test
    void deletedSegmentWithTheSectorIsNotReused() {
        RepairableLog log = restart().openLogForRepair("log");
        machine.getDisk().makeUnreadable(FIRST_SEGMENT, SECTOR_BYTES);
        assertThat(listIntactPositions(log)).hasSizeLessThan(40);

        log.deleteBefore(log.getEndPosition());
        appendCommits(log, 60);

        assertThat(listIntactPositions(log)).hasSize(100 - 33);
    }

    @Test
    void sectorOfASnapshotIsDamage() {
        Storage storage = restart();
        storage.writeSnapshotBlocking("state", createPayload(3 * SECTOR_BYTES));
        machine.getDisk().makeUnreadable("state.snapshot", SECTOR_BYTES);

        assertThatThrownBy(() -> storage.readSnapshot("state")).isInstanceOf(CorruptDataException.class);
    }

    private Storage restart() {
        machine.losePower();
        return machine.boot().getStorage();
    }

    private String getLastSegment() {
        return machine.getDisk().listFiles().getLast();
    }

    private void appendCommits(RecordLog log, int count) {
        for (int index = 0; index < count; index++) {
            byte[] payload = createPayload(RECORD_BYTES - RecordLog.RECORD_OVERHEAD_BYTES);
            entries.add(new RecordLog.Entry(log.append(payload), payload));
            simulation.awaitCompletion(log::awaitDurable);
        }
    }

    private static List<Long> listIntactPositions(RepairableLog log) {
        List<Long> positions = new ArrayList<>();
        log.replayIntact(log.getStartPosition(), entry -> positions.add(entry.position()));
        return positions;
    }

    private static byte[] createPayload(int length) {
        byte[] payload = new byte[length];
        Arrays.fill(payload, (byte) 1);
        return payload;
    }
}
