package org.signonce.client.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

/** A sweep counts the holds that {@link HistoryLog#listHolds} returns. */
class HistoryLogTest {
    private static final HistoryRecord HOLD = createRecord(0, HistoryEntry.State.HELD);

    private final TestNetwork keys = new TestNetwork(1);
    private final Simulation simulation = new Simulation(1, keys.networkId);
    private final SimulatedMachine machine = simulation.addClientMachine("wallet");
    private HistoryLog log;
    private int recordCount;

    @BeforeEach
    void appendHold() {
        machine.setSegmentBytes(1 << 20);
        log = new HistoryLog(machine.boot(), keys.networkId);
        log.appendRecord(HOLD);
    }

    @ParameterizedTest
    @ValueSource(ints = {WalletHistory.MAX_LIMIT + 1, HistoryLog.MAX_RECORDS - 1, HistoryLog.MAX_RECORDS, 450_000})
    void holdIsFoundBehindLaterRecordsAndAfterAPowerLoss(int laterCount) {
        appendRecords(laterCount);
        assertThat(log.listHolds()).containsExactly(HOLD);

        restartWallet();

        assertThat(log.listHolds()).containsExactly(HOLD);
        assertThat(log.listEvictedHolds()).hasSize(laterCount < HistoryLog.MAX_RECORDS ? 0 : 1);
        assertThat(awaitResult(log.readNewest(WalletHistory.MAX_LIMIT))).doesNotContain(HOLD);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, HistoryLog.MAX_RECORDS})
    void updateClosesAHold(int laterCount) {
        appendRecords(laterCount);

        log.appendRecord(createRecord(0, HistoryEntry.State.EXPIRED), /* isUpdate= */ true);
        appendRecords(1);
        restartWallet();

        assertThat(log.listHolds()).isEmpty();
    }

    @Test
    void forgottenHoldLeavesTheDisk() {
        appendRecords(HistoryLog.MAX_RECORDS);

        log.forgetHold(HOLD);
        appendRecords(HistoryLog.MAX_RECORDS + 50_000);
        restartWallet();

        assertThat(log.listHolds()).isEmpty();
    }

    @Test
    void holdThatAnEarlierReleaseStoredAsAPurchaseIsFound() {
        var spend = new Spend(
                keys.networkId,
                keys.createKey().getPublicKey(),
                0,
                List.of(new Input(Hash.ZERO, 0, 500)),
                new Payee.Account(keys.issuerKey.getPublicKey()),
                PaymentId.createRandom(1, simulation.getRandom()).toHoldId(3_600));
        var purchase =
                new HistoryRecord(createRecord(-1, HistoryEntry.State.COMPLETED).entry(), spend);
        log.appendRecord(purchase);
        appendRecords(1);

        restartWallet();

        assertThat(log.listHolds()).containsExactlyInAnyOrder(HOLD, purchase);
    }

    private void appendRecords(int count) {
        for (int index = 1; index <= count; index++) {
            log.appendRecord(createRecord(++recordCount, HistoryEntry.State.COMPLETED));
            if (index % 10_000 == 0 || index == count) {
                awaitResult(log.commitRecords());
            }
        }
    }

    private void restartWallet() {
        machine.losePower();
        log = new HistoryLog(machine.boot(), keys.networkId);
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        simulation.runUntil(future::isDone, Duration.ofHours(1));
        return future.join();
    }

    private static HistoryRecord createRecord(int index, HistoryEntry.State state) {
        return new HistoryRecord(
                new HistoryEntry(HistoryEntry.Kind.PAYMENT, new Hash(index, 0, 0, 0), 1, 500, null, state, 0), null);
    }
}
