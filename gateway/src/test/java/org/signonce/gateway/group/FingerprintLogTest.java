package org.signonce.gateway.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

class FingerprintLogTest {
    private static final int GENERATION_CAPACITY = 64;

    @Test
    void restoresTheNewestEntriesFromABoundedLog() {
        NetworkId networkId = new NetworkId(Hash.ZERO);
        Simulation simulation = new Simulation(1, networkId);
        SimulatedMachine machine = simulation.addClientMachine("gateway");
        FingerprintTable table = new FingerprintTable(GENERATION_CAPACITY);
        new FingerprintLog(machine.boot(), networkId, "test", table).writePeriodically();
        long[] keys = new Random(1).longs(5_000).toArray();
        for (long key : keys) {
            table.putIfAbsent(key, 1, true);
            simulation.runFor(Duration.ofMillis(200));
        }

        machine.losePower();
        FingerprintTable restored = new FingerprintTable(GENERATION_CAPACITY);
        new FingerprintLog(machine.boot(), networkId, "test", restored).writePeriodically();

        assertThat(Arrays.stream(keys).skip(keys.length - GENERATION_CAPACITY)).allMatch(key -> restored.get(key) == 1);
        assertThat(machine.getDisk().listFiles()).hasSizeLessThan(5);
    }
}
