package org.signonce.gateway.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.runtime.storage.RecordLog;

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
            table.putIfAbsent(key, 1);
            simulation.runFor(Duration.ofMillis(200));
        }

        machine.losePower();
        FingerprintTable restored = new FingerprintTable(GENERATION_CAPACITY);
        new FingerprintLog(machine.boot(), networkId, "test", restored).writePeriodically();

        assertThat(Arrays.stream(keys).skip(keys.length - GENERATION_CAPACITY)).allMatch(key -> restored.get(key) == 1);
        assertThat(machine.getDisk().listFiles()).hasSizeLessThan(5);
    }

    @Test
    void restoresRecordsWithoutAnEpochAndAReplacedValue() {
        NetworkId networkId = new NetworkId(Hash.ZERO);
        Simulation simulation = new Simulation(1, networkId);
        SimulatedMachine machine = simulation.addClientMachine("gateway");
        RecordLog released = machine.boot().getStorage().createLog("test");
        long[] keys = new Random(1).longs(1_000).toArray();
        for (long key : keys) {
            released.append(new ByteWriter()
                    .writeByte(1)
                    .writeVarint(1)
                    .writeLong(key)
                    .writeLong(1)
                    .toByteArray());
        }
        simulation.awaitCompletion(released::close);
        machine.kill();
        FingerprintTable table = new FingerprintTable(GENERATION_CAPACITY);
        FingerprintLog log = new FingerprintLog(machine.boot(), networkId, "test", table);
        table.replaceValue(keys[999], 3);
        new Random(2).longs(GENERATION_CAPACITY - 1).forEach(key -> table.putIfAbsent(key, 1));
        simulation.awaitCompletion(log::flushEntries);

        machine.losePower();
        FingerprintTable restored = new FingerprintTable(GENERATION_CAPACITY);
        new FingerprintLog(machine.boot(), networkId, "test", restored).writePeriodically();

        assertThat(Arrays.stream(keys, keys.length - GENERATION_CAPACITY, 999)).allMatch(key -> restored.get(key) == 1);
        assertThat(restored.get(keys[999])).isEqualTo(3);
    }
}
