package org.signonce.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;

/** A log of 60 commits, whose last segment holds 27 and spans four sectors. */
class UnreadableSectorTest {
    private static final int SECTOR_BYTES = 4096;
    private static final int RECORD_BYTES = 500;

    private final Simulation simulation = new Simulation(1, new NetworkId(Hash.ZERO));
    private final SimulatedMachine machine = simulation.addClientMachine("node");

    @BeforeEach
    void createLog() {
        machine.setSegmentBytes(4 * SECTOR_BYTES);
        appendCommits(restart().createLog("log"), 60);
    }

    @Test
    void sectorBeforeALaterCommitOfTheLastSegmentIsDamage() {
        machine.getDisk().makeUnreadable(getLastSegment(), SECTOR_BYTES);

        Throwable failure = catchThrowable(() -> restart().openLogForRepair("log"));

        expectFailure(
                "an unreadable sector stops a node whose peer has the data",
                () -> assertThat(failure).isNull());
    }

    @Test
    void unreadableTailIsNoTornWrite() {
        String segment = getLastSegment();
        int fileBytes = machine.getDisk().getFileSize(segment);
        machine.getDisk().makeUnreadable(segment, fileBytes - 1);

        assertThatThrownBy(() -> restart().openLog("log")).hasRootCauseInstanceOf(IOException.class);
        assertThat(machine.getDisk().getFileSize(segment)).isEqualTo(fileBytes);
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
            log.append(payload);
            simulation.awaitCompletion(log::awaitDurable);
        }
    }

    private static byte[] createPayload(int length) {
        byte[] payload = new byte[length];
        Arrays.fill(payload, (byte) 1);
        return payload;
    }
}
