package org.signonce.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.MissingDataException;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.SnapshotWriter;
import org.signonce.runtime.storage.Storage;

class StorageTest {
    private static final String FIRST_SEGMENT = "log.0000000000000000.log";
    private static final int SEGMENT_HEADER_BYTES = 28;
    private static final int RECORD_BYTES = 500;

    private final Simulation simulation = new Simulation(1, new NetworkId(Hash.ZERO));
    private final SimulatedMachine machine = simulation.addClientMachine("node");
    private Storage storage = machine.boot().getStorage();
    private RecordLog log = storage.createLog("log");

    @Test
    void shouldCommitTheAppendsOfOneEventWithOneFsync() {
        long syncCountBefore = machine.getDisk().getSyncCount();
        for (int index = 0; index < 50; index++) {
            log.append(createPayload(index));
        }
        simulation.awaitCompletion(log::awaitDurable);
        assertThat(machine.getDisk().getSyncCount() - syncCountBefore).isEqualTo(1);
    }

    @Test
    void shouldReportDamageToAnyByteBeforeTheLastCommit() {
        appendCommits(3);
        machine.kill();
        SimulatedDisk backup = machine.getDisk().copyDurable();
        for (int offset = 0; offset < SEGMENT_HEADER_BYTES + 2 * RECORD_BYTES; offset++) {
            machine.kill();
            machine.replaceDisk(backup.copyDurable());
            machine.getDisk().corruptByte(FIRST_SEGMENT, offset);
            assertThatThrownBy(this::restart).as("offset %d", offset).isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void shouldTreatDamageInTheLastCommitAsATornTail() {
        appendCommits(3);
        machine.getDisk().corruptByte(FIRST_SEGMENT, SEGMENT_HEADER_BYTES + 2 * RECORD_BYTES + 100);
        restart();
        assertThat(replayTags(0)).containsExactly(0, 1);
    }

    @Test
    void shouldReportAMissingSegmentOrLog() {
        appendCommits(30);
        machine.getDisk().delete(machine.getDisk().listFiles().get(1));
        machine.getDisk().syncDirectory();
        restart();
        assertThatThrownBy(() -> replayTags(0)).isInstanceOf(CorruptDataException.class);
        assertThatThrownBy(() -> storage.openLog("other")).isInstanceOf(MissingDataException.class);
    }

    @Test
    void shouldReadAndScanAcrossSegments() {
        appendCommits(30);
        long position = log.append(createPayload(30));
        assertThat(simulation.<byte[]>await(callback -> log.read(position, callback)))
                .isEqualTo(createPayload(30));
        assertThat(log.readBlocking(9L * RECORD_BYTES)).isEqualTo(createPayload(9));
        List<RecordLog.Entry> page = simulation.await(callback -> log.scan(7L * RECORD_BYTES, 2100, callback));
        assertThat(page).map(entry -> (int) entry.payload()[0]).containsExactly(7, 8, 9, 10, 11);
        for (long invalidPosition : new long[] {-1, 1, log.getEndPosition(), Long.MAX_VALUE}) {
            assertThat(simulation.<List<RecordLog.Entry>>await(callback -> log.scan(invalidPosition, 1, callback)))
                    .isEmpty();
        }
    }

    @Test
    void shouldReuseDeletedSegmentsWithoutRevivingTheirRecords() {
        appendCommits(30);
        log.deleteBefore(log.getEndPosition());
        simulation.runFor(Duration.ofSeconds(1));
        int fileCount = machine.getDisk().listFiles().size();
        long position = log.getEndPosition();
        appendCommits(10);
        assertThat(machine.getDisk().listFiles()).hasSize(fileCount);
        restart();
        assertThat(replayTags(position)).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
        assertThatThrownBy(() -> replayTags(0)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void shouldTruncateASuffixDurably() {
        appendCommits(30);
        log.truncateFrom(2L * RECORD_BYTES);
        appendCommits(1);
        restart();
        assertThat(replayTags(0)).containsExactly(0, 1, 0);
    }

    @Test
    void shouldDeleteAClosedLog() {
        appendCommits(30);
        simulation.awaitCompletion(log::close);
        assertThat(storage.listLogs()).containsExactly("log");
        storage.deleteLog("log");
        assertThat(machine.getDisk().listFiles()).isEmpty();
    }

    @Test
    void shouldKeepTheOldSnapshotUntilTheCommit() {
        storage.writeSnapshotBlocking("state", createPayload(1));
        SnapshotWriter abandoned = storage.beginSnapshot("state");
        simulation.awaitCompletion(done -> abandoned.write(createPayload(2), done));
        restart();
        assertThat(storage.readSnapshot("state")).contains(createPayload(1));

        SnapshotWriter writer = storage.beginSnapshot("state");
        writer.write(createPayload(3), () -> {});
        writer.write(new byte[0], () -> {});
        simulation.awaitCompletion(writer::commit);
        restart();
        List<byte[]> chunks = new ArrayList<>();
        assertThat(storage.readSnapshotChunks("state", chunks::add)).isTrue();
        assertThat(chunks).containsExactly(createPayload(3), new byte[0]);
        assertThat(machine.getDisk().listFiles()).containsExactly(FIRST_SEGMENT, "state.snapshot");
    }

    @Test
    void shouldReportDamageToAnyByteOfASnapshot() {
        storage.writeSnapshotBlocking("state", new byte[10]);
        for (int offset = 0; offset < 34; offset++) {
            machine.getDisk().corruptByte("state.snapshot", offset);
            assertThatThrownBy(() -> storage.readSnapshot("state")).isInstanceOf(CorruptDataException.class);
            machine.getDisk().corruptByte("state.snapshot", offset);
        }
    }

    private void restart() {
        machine.losePower();
        storage = machine.boot().getStorage();
        log = storage.openLog("log");
    }

    private void appendCommits(int count) {
        for (int index = 0; index < count; index++) {
            log.append(createPayload(index));
            simulation.awaitCompletion(log::awaitDurable);
        }
    }

    private List<Integer> replayTags(long fromPosition) {
        List<Integer> tags = new ArrayList<>();
        log.replay(fromPosition, entry -> tags.add((int) entry.payload()[0]));
        return tags;
    }

    private static byte[] createPayload(int tag) {
        byte[] payload = new byte[RECORD_BYTES - RecordLog.RECORD_OVERHEAD_BYTES];
        Arrays.fill(payload, (byte) tag);
        return payload;
    }
}
