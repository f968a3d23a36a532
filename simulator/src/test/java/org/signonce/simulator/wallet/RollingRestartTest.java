package org.signonce.simulator.wallet;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.simulator.network.Host;

/** Simulated time allows the terminals' default timeout, which real processes on a busy machine would miss. */
class RollingRestartTest {
    private static final Duration TAP_INTERVAL = Duration.ofMillis(250);

    private final Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
    private final Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(100_000);

    @Test
    void everyTapIsAcceptedWithinTheDefaultTimeoutWhileEachNodeRestarts() {
        payRepeatedly(4);
        for (Host host : List.copyOf(shop.testbed.hosts)) {
            host.machine.kill();
            host.beginOutage();
            payRepeatedly(8);
            host.endOutage();
            payRepeatedly(20);
        }
    }

    private void payRepeatedly(int tapCount) {
        for (int count = 0; count < tapCount; count++) {
            device.payAccepted(1);
            shop.simulation.runFor(TAP_INTERVAL);
        }
    }
}
