package org.signonce.client.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

/** A sweep counts the holds that {@link HistoryLog#readHolds} returns. */
class HistoryLogTest {
    private final TestNetwork keys = new TestNetwork(1);
    private final Simulation simulation = new Simulation(1, keys.networkId);

    @Test
    void holdIsFoundBehindMoreRecordsThanAListReturns() {
        assertThat(readHoldsAfterLaterRecords(WalletHistory.MAX_LIMIT + 1)).hasSize(1);
    }

    @Test
    void holdIsFoundBehindMoreRecordsThanTheLogKeeps() {
        List<HistoryRecord> holds = readHoldsAfterLaterRecords(HistoryLog.MAX_RECORDS);
        expectFailure("the history evicts an open hold", () -> assertThat(holds).hasSize(1));
    }

    private List<HistoryRecord> readHoldsAfterLaterRecords(int laterCount) {
        SimulatedMachine machine = simulation.addClientMachine("wallet");
        machine.setSegmentBytes(16 << 20);
        var log = new HistoryLog(machine.boot(), keys.networkId);
        for (int index = 0; index <= laterCount; index++) {
            HistoryEntry.State state = index == 0 ? HistoryEntry.State.HELD : HistoryEntry.State.COMPLETED;
            log.appendRecord(new HistoryRecord(
                    new HistoryEntry(HistoryEntry.Kind.PAYMENT, new Hash(index, 0, 0, 0), 1, 500, null, state, 0),
                    null));
        }
        CompletableFuture<List<HistoryRecord>> holds = log.commitRecords().thenCompose(_ -> log.readHolds());
        simulation.runUntil(holds::isDone, Duration.ofHours(1));
        return holds.join();
    }
}
