package org.signonce.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.disk.StorageScrubber;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.DiskFile;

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
        expectFailure(
                "a scrub reads the page cache instead of the disk",
                () -> assertThat(damageCount).isPositive());
    }
}
