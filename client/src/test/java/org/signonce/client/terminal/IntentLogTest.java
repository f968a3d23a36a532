package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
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

    enum Damage {
        FLIP_LAST_BYTE,
        TRUNCATE,
        DELETE
    }

    IntentLogTest() {
        SigningKey owner = network.createKey();
        SignedSpend spend = new Spend(
                        network.networkId,
                        owner.getPublicKey(),
                        0,
                        List.of(new Input(Hash.ZERO, 0, 280)),
                        new Payee.Account(network.createKey().getPublicKey()),
                        new PaymentId(1, 2, 3))
                .sign(owner);
        long intentId = log.openIntent(spend, () -> {});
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

    private Map<Long, SignedSpend> recoverIntents() {
        return new IntentLog(machine.boot(), 0).recover(network.networkId);
    }
}
