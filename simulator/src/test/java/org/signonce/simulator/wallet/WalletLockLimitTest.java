package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.signonce.client.wallet.Balance;
import org.signonce.client.wallet.HistoryEntry;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.protocol.Lock;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.simulator.network.NetworkScenario;

class WalletLockLimitTest {
    private static final long LIMIT = 100;

    private Shop shop = new Shop(1);

    @Test
    void fundingIsSplitAndOneTapTakesEightLocks() {
        setLimit(LIMIT);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_250);

        assertThat(device.synchronizeRepeatedly(2, 1_250).locks()).hasSize(13);
        assertThat(shop.await(device.wallet.getHistory(100)))
                .extracting(HistoryEntry::amount)
                .containsExactly(1_250L);
        assertThatThrownBy(() -> device.signUnusedPayment(801)).hasMessageContaining("largest lock is 100");
        device.payAccepted(800);
    }

    @Test
    void repeatedFundingCreatesItsLocksOnceOnAnyDeviceAndUnderAnotherLimit() {
        setLimit(LIMIT);
        Shop.Device device = shop.createWallet(Shop.MANUAL);
        shop.ledger.issueFunds(device.key.getPublicKey(), 1_000);
        Lock first = shop.await(device.wallet.fund(250, "order-1"));
        setLimit(70);
        device.restartAfterPowerLoss();
        Shop.Device restored = shop.restoreWallet(device.key, Shop.MANUAL);

        assertThat(shop.await(device.wallet.fund(250, "order-1"))).isEqualTo(first);
        assertThat(shop.await(restored.wallet.fund(250, "order-1"))).isEqualTo(first);
        assertThat(device.synchronizeRepeatedly(2, 1_000).account()).isEqualTo(750);
    }

    @Test
    void fundingOfTooManyLocksIsRefused() {
        setLimit(1);
        Shop.Device device = shop.createWallet(Shop.MANUAL);
        shop.ledger.issueFunds(device.key.getPublicKey(), 2_000);

        assertThatThrownBy(() -> shop.await(device.wallet.fund(1_025))).hasMessageContaining("at most 1024");
    }

    @Test
    void recipientCanPayASplitTransferAtOnce() {
        setLimit(LIMIT);
        Shop.Device sender = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Shop.Device recipient = shop.createWallet(WalletConfig.DEFAULT);
        shop.runBatches(1);

        assertThat(shop.await(sender.wallet.send(recipient.key.getPublicKey(), 750, "rent"))
                        .isAccepted())
                .isTrue();

        recipient.expectSpendable(750, Duration.ofMillis(500));
        recipient.payAccepted(750);
        sender.synchronizeRepeatedly(2, 250);
    }

    @Test
    void returnOfALargerTapIsSplit() {
        setLimit(LIMIT);
        Shop.Device device = shop.createWallet(WalletConfig.DEFAULT).fundLocks(500);
        device.signUnusedPayment(450);

        device.expectSpendable(500, Duration.ofSeconds(20));

        assertThat(device.synchronizeRepeatedly(2, 500).spendable()).isEqualTo(500);
    }

    @Test
    void mergesEndWithoutExceedingTheLimit() {
        setLimit(LIMIT);
        Shop.Device device = shop.createWallet(Shop.MANUAL)
                .fundLocks(LongStream.rangeClosed(31, 60).toArray());
        device.synchronizeRepeatedly(4, 1_365);

        Balance merged = device.wallet.getBalance();
        assertThat(device.synchronizeRepeatedly(2, 1_365)).isEqualTo(merged);
        assertThat(merged.spendable()).isEqualTo(1_365);
        assertThat(merged.locks()).hasSizeLessThan(24);
    }

    @Test
    void renewalDividesALockThatPrecedesTheLimit() {
        shop = new Shop(1, NetworkScenario.createScripted(1, NetworkScenario.Behavior.HONEST, 120_000));
        Shop.Device device = shop.createWallet(WalletConfig.DEFAULT).fundLocks(950);
        setLimit(LIMIT);

        shop.simulation.runFor(Duration.ofSeconds(130));

        Balance balance = device.awaitBalance(current -> current.spendable() == 950, Duration.ofSeconds(5));
        assertThat(balance.locks()).allMatch(lock -> lock.amount() <= LIMIT);
    }

    private void setLimit(long maxAmount) {
        shop.ledger.awaitConfirmed(shop.ledger
                .tryOperation(new Operation.SetLockLimit(new LockLimit(maxAmount)), shop.testbed.issuerKey)
                .height());
    }
}
