package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.disk.LogSeal;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.StorageException;

/** The last commit of each log is an acceptance, whose loss would reverse a finished purchase. */
class IntentLogTest {
    private final TestNetwork network = new TestNetwork(1);
    private final Simulation simulation = new Simulation(1, network.networkId);
    private final SimulatedMachine machine = simulation.addClientMachine("terminal");
    private final IntentLog log = new IntentLog(machine.boot(), 0);

    private final SignedSpend spend;

    enum Damage {
        FLIP_LAST_BYTE,
        TRUNCATE,
        DELETE
    }

    IntentLogTest() {
        SigningKey owner = network.createKey();
        spend = new Spend(
                        network.networkId,
                        owner.getPublicKey(),
                        0,
                        List.of(new Input(Hash.ZERO, 0, 280)),
                        new Payee.Account(network.createKey().getPublicKey()),
                        new PaymentId(1, 2, 3))
                .sign(owner);
        long intentId = log.openIntent(network.networkId, spend, List.of(), () -> {});
        simulation.runFor(LogSeal.UPDATE_DELAY.dividedBy(2));
        simulation.awaitCompletion(onDurable -> log.closeIntent(intentId, onDurable));
    }

    @Test
    void intactLogOpensWithoutIntents() {
        simulation.awaitCompletion(log::awaitDurable);
        machine.losePower();

        assertThat(recoverIntents()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void damagedLogIsRefusedAfterAClose(Damage damage) throws IOException {
        simulation.awaitCompletion(log::awaitDurable);
        assertRefused(damage);
    }

    @ParameterizedTest
    @EnumSource
    void damagedLogIsRefusedAfterAnIdleTerminalIsKilled(Damage damage) throws IOException {
        simulation.runFor(LogSeal.UPDATE_DELAY);
        assertRefused(damage);
    }

    @ParameterizedTest
    @EnumSource
    void damagedLogIsRefusedAfterACrashRightAfterTheAcceptance(Damage damage) throws IOException {
        assertRefused(damage);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskFailureAtAnyInstantLeavesOpenExactlyTheIntentsWhoseAcceptanceWasNotReported(boolean failsSync) {
        for (int delayMicros = 0; delayMicros < 10_000; delayMicros += 100) {
            SimulatedMachine terminal = simulation.addClientMachine("terminal-" + delayMicros);
            var intents = new IntentLog(terminal.boot(), 0);
            List<Long> unreportedIds = new ArrayList<>();
            for (int index = 0; index < 20; index++) {
                unreportedIds.add(intents.openIntent(network.networkId, spend, List.of(), () -> {}));
            }
            simulation.awaitCompletion(intents::awaitDurable);
            List<Long> intentIds = List.copyOf(unreportedIds);
            for (int micros = 0; micros < 10_000; micros += 100) {
                if (micros == delayMicros && failsSync) {
                    terminal.getDisk().failNextSync();
                } else if (micros == delayMicros) {
                    terminal.getDisk().setFull(true);
                }
                if (micros % 500 == 0) {
                    Long intentId = intentIds.get(micros / 500);
                    intents.closeIntent(intentId, () -> unreportedIds.remove(intentId));
                }
                simulation.runFor(Duration.ofNanos(100_000));
            }
            simulation.runFor(Duration.ofSeconds(1));
            terminal.kill();
            terminal.getDisk().setFull(false);

            assertThat(new IntentLog(terminal.boot(), 0)
                            .recover(network.networkId)
                            .keySet())
                    .containsExactlyElementsOf(unreportedIds);
        }
    }

    @Test
    void acceptanceIsReportedAsSoonAsItIsDurable() {
        long intentId = log.openIntent(network.networkId, spend, List.of(), () -> {});
        simulation.awaitCompletion(log::awaitDurable);
        List<Long> unreportedIds = new ArrayList<>(List.of(intentId));

        log.closeIntent(intentId, unreportedIds::clear);

        for (int micros = 0; micros < 10_000; micros += 100) {
            simulation.runFor(Duration.ofNanos(100_000));
            SimulatedMachine restarted = simulation.addClientMachine("terminal-" + micros);
            restarted.replaceDisk(machine.getDisk().copyDurable());
            assertThat(new IntentLog(restarted.boot(), 0)
                            .recover(network.networkId)
                            .keySet())
                    .containsExactlyElementsOf(unreportedIds);
        }
        assertThat(unreportedIds).isEmpty();
    }

    @Test
    void logIsRefusedWithoutTheSegmentOfItsOldestOpenIntent() throws IOException {
        machine.kill();
        machine.setSegmentBytes(1_000);
        var reopened = new IntentLog(machine.boot(), 0);
        for (int index = 0; index < 20; index++) {
            simulation.awaitCompletion(
                    onDurable -> reopened.openIntent(network.networkId, spend, List.of(), onDurable));
        }
        assertRefused(Damage.DELETE);
    }

    private void assertRefused(Damage damage) throws IOException {
        machine.kill();
        SimulatedDisk disk = machine.getDisk();
        String fileName = disk.listFiles().stream()
                .filter(name -> name.endsWith(".log"))
                .findFirst()
                .orElseThrow();
        try (DiskFile file = disk.open(fileName)) {
            switch (damage) {
                case FLIP_LAST_BYTE -> disk.corruptByte(fileName, (int) file.getSize() - 1);
                case TRUNCATE -> file.truncate(file.getSize() - 1);
                case DELETE -> disk.delete(fileName);
            }
        }

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(this::recoverIntents).isInstanceOf(StorageException.class);
            machine.kill();
        }
    }

    private Map<Long, IntentLog.Intent> recoverIntents() {
        return new IntentLog(machine.boot(), 0).recover(network.networkId);
    }
}
