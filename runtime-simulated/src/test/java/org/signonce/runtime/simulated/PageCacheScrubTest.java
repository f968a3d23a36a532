package org.signonce.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.disk.StorageScrubber;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.RecordLog;

class PageCacheScrubTest {
    private static final String FILE_NAME = "state.snapshot";
    private static final int DAMAGED_OFFSET = 20;

    @Test
    void findsDamageUnderAnIntactCachedPage() throws IOException {
        var simulation = new Simulation(1, new NetworkId(Hash.ZERO));
        SimulatedMachine machine = simulation.addMachine(new Endpoint("operator", "node", 1));
        SimulatedEnvironment environment = machine.boot();
        environment.getStorage().writeSnapshotBlocking("state", new byte[64]);
        try (DiskFile file = machine.getDisk().open(FILE_NAME)) {
            file.write(DAMAGED_OFFSET, ByteBuffer.wrap(new byte[] {1}));
            file.sync();
            file.write(DAMAGED_OFFSET, ByteBuffer.wrap(new byte[] {0}));
        }

        new StorageScrubber(environment, (_, _) -> {}).start();
        simulation.runFor(StorageScrubber.PASS_DELAY.multipliedBy(3));

        long damageCount =
                StorageScrubber.getDamageCounter(environment.getMetrics()).getValue();
        assertThat(damageCount).isPositive();
    }

    /** The offsets are in the segment's header and in the record. */
    @ParameterizedTest
    @ValueSource(ints = {20, 60})
    void repairsALogUnderAnIntactCachedPage(int offset) throws IOException {
        var simulation = new Simulation(1, new NetworkId(Hash.ZERO));
        SimulatedMachine machine = simulation.addMachine(new Endpoint("operator", "node", 1));
        SimulatedEnvironment environment = machine.boot();
        RecordLog log = environment.getStorage().createLog("log");
        var entry = new RecordLog.Entry(log.append(new byte[64]), new byte[64]);
        simulation.awaitCompletion(log::awaitDurable);
        String segmentName = machine.getDisk().listFiles().getFirst();
        ByteBuffer intactByte = ByteBuffer.allocate(1);
        try (DiskFile file = machine.getDisk().open(segmentName)) {
            file.read(offset, intactByte);
            machine.getDisk().corruptByte(segmentName, offset);
            file.write(offset, intactByte.flip());
        }

        new StorageScrubber(
                        environment,
                        (name, _) ->
                                environment.getStorage().getOpenLogs().get(name).rewrite(List.of(entry), () -> {}))
                .start();
        simulation.runFor(StorageScrubber.PASS_DELAY.multipliedBy(3));

        ByteBuffer durableByte = ByteBuffer.allocate(1);
        machine.getDisk().copyDurable().open(segmentName).read(offset, durableByte);
        assertThat(durableByte.array()).isEqualTo(intactByte.array());
    }
}
