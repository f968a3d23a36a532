package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.client.wallet.Transfer;
import org.signonce.simulator.network.NetworkScenario;

/** Steps of a wallet's wall clock, while it runs and while it is off. */
class WalletClockTest {
    private final Shop shop = new Shop(1);
    private final Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);

    @ParameterizedTest
    @CsvSource({"-10,false", "-10,true", "10,false", "10,true"})
    void abandonedTapIsRecoveredAfterTheReleaseDelayAndNotBefore(long offsetDays, boolean restarts) {
        stepWallClock(offsetDays, restarts);
        device.signUnusedPayment(300);
        device.machine.setWallClockOffset(Duration.ZERO);

        assertThat(device.synchronizeRepeatedly(5, 1_000).unsettled()).isEqualTo(300);
        assertThat(device.synchronizeRepeatedly(4, 1_000).spendable()).isEqualTo(1_000);
    }

    @ParameterizedTest
    @CsvSource({"-10,false", "-10,true", "10,false", "10,true"})
    void transferCreatesALockOfOneLifetime(long offsetDays, boolean restarts) {
        stepWallClock(offsetDays, restarts);
        long expectedMillis = shop.simulation.getWallMillis() + Shop.LONG_LIFETIME_MILLIS;

        Transfer transfer = shop.await(device.wallet.send(shop.credential.merchant(), 400, "gift"));

        assertThat(transfer.spend().getPayeeLock().fallbackTimeMillis())
                .isBetween(expectedMillis - 3 * NetworkScenario.BATCH_INTERVAL_MILLIS, expectedMillis);
    }

    @ParameterizedTest
    @CsvSource({"-10,false", "-10,true", "10,false", "10,true"})
    void transferWithoutTheLedgerCreatesALockOfOneLifetimeFromTheLastRefresh(long offsetDays, boolean restarts) {
        long refreshMillis = shop.simulation.getWallMillis();
        if (restarts) {
            // Each opening needs the ledger once before it sends.
            device.restartAfterPowerLoss();
            shop.await(device.wallet.refresh());
        }
        stepWallClock(offsetDays, /* restarts= */ false);
        shop.isolate("ledger");

        Transfer transfer = shop.await(device.wallet.send(shop.credential.merchant(), 400, "gift"));

        assertThat(transfer.spend().getPayeeLock().fallbackTimeMillis() - Shop.LONG_LIFETIME_MILLIS)
                .isBetween(refreshMillis - 3 * NetworkScenario.BATCH_INTERVAL_MILLIS, shop.simulation.getWallMillis());
    }

    @Test
    void restartWithASlowClockReleasesNoTapInProgress() {
        shop.runBatches(60);
        device.machine.setWallClockOffset(Duration.ofSeconds(-40));
        device.restartAfterPowerLoss();
        device.signUnusedPayment(300);
        device.restartAfterPowerLoss();

        assertThat(device.synchronizeRepeatedly(3, 1_000).unsettled()).isEqualTo(300);
    }

    private void stepWallClock(long offsetDays, boolean restarts) {
        shop.runBatches(20);
        device.machine.setWallClockOffset(Duration.ofDays(offsetDays));
        if (restarts) {
            device.restartAfterPowerLoss();
        }
    }
}
