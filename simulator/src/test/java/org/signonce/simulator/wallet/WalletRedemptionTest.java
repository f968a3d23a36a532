package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.wallet.HistoryEntry;
import org.signonce.client.wallet.Redemption;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.rpc.ErrorCode;

class WalletRedemptionTest {
    private static final BankReference REFERENCE = new BankReference("out-1");

    private final Shop shop = new Shop(1);

    @Test
    void redeemsFromTheAccountAndThenFromMoreLocksThanOneSpendTakes() {
        Shop.Device device = shop.createWallet(Shop.MANUAL)
                .fundLocks(LongStream.generate(() -> 100).limit(12).toArray());
        shop.ledger.issueFunds(device.key.getPublicKey(), 50);

        Redemption redemption = shop.await(device.wallet.redeem(REFERENCE, 1_200));

        assertThat(redemption.isRepeated()).isFalse();
        assertThat(device.synchronizeRepeatedly(3, 50).spendable()).isEqualTo(50);
        assertThat(shop.await(device.wallet.getHistory(100)))
                .filteredOn(entry -> entry.kind() != HistoryEntry.Kind.TOP_UP)
                .singleElement()
                .matches(entry -> entry.kind() == HistoryEntry.Kind.REDEMPTION
                        && entry.id().equals(redemption.id()));
    }

    @ParameterizedTest
    @ValueSource(longs = {300, 600})
    void outageOfTheGatewaysIsRetryableAndBlocksOnlyTheAmount(long amount) {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        shop.isolate("acquirer");

        assertThatThrownBy(() -> shop.await(device.wallet.redeem(REFERENCE, amount)))
                .extracting("code")
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(device.wallet.getBalance().spendable()).isEqualTo(1_000 - amount);

        shop.simulation.getNetwork().heal();
        assertThat(shop.await(device.wallet.redeem(REFERENCE, amount)).isRepeated())
                .isFalse();
        device.synchronizeRepeatedly(3, 1_000 - amount);
    }

    @Test
    void refusalMovesNothingAndLeavesTheReferenceFree() {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);

        assertRefused(device, 1_001, WalletException.Code.INSUFFICIENT_FUNDS);
        assertThat(device.synchronizeRepeatedly(2, 1_000).spendable()).isEqualTo(1_000);

        shop.await(device.wallet.redeem(REFERENCE, 400));
        assertRefused(device, 401, WalletException.Code.REFERENCE_REUSED);
        assertThat(device.synchronizeRepeatedly(2, 600).spendable()).isEqualTo(600);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 100, 300, 1_000, 2_000, 2_100, 2_300, 5_000})
    void repetitionAfterAPowerLossRedeemsOnce(int delayMillis) {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        var _ = device.wallet.redeem(REFERENCE, 400);
        shop.simulation.runFor(Duration.ofMillis(delayMillis));

        device.restartAfterPowerLoss();
        Redemption redemption = shop.await(device.wallet.redeem(REFERENCE, 400));

        assertThat(shop.await(device.wallet.redeem(REFERENCE, 400)))
                .isEqualTo(new Redemption(redemption.id(), redemption.height(), /* isRepeated= */ true));
        assertThat(device.synchronizeRepeatedly(3, 600).spendable()).isEqualTo(600);
    }

    @Test
    void automaticTopUpLeavesTheAmountInTheAccount() {
        Shop.Device device = shop.createWallet(WalletConfig.DEFAULT.withTopUpThreshold(5_000));
        shop.ledger.issueFunds(device.key.getPublicKey(), 1_000);
        shop.await(device.wallet.synchronize());
        device.expectSpendable(1_000, Duration.ofSeconds(10));

        var other = device.wallet.redeem(new BankReference("out-2"), 300);
        shop.await(device.wallet.redeem(REFERENCE, 600));

        assertThat(other).isCompleted();
        device.synchronizeRepeatedly(3, 100);
    }

    @Test
    void ledgerOfThePreviousVersionGivesARetryableError() {
        var old = new Shop(new OldLedgerFixture(/* isUpgraded= */ false).createTestbed());

        assertThatThrownBy(() -> old.ledger.tryOperation(new Operation.Redeem(REFERENCE, 1), old.merchantKey))
                .hasMessageContainingAll("UNAVAILABLE", "rules version 5");
    }

    private void assertRefused(Shop.Device device, long amount, WalletException.Code code) {
        assertThatThrownBy(() -> shop.await(device.wallet.redeem(REFERENCE, amount)))
                .isInstanceOfSatisfying(
                        WalletException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(code));
    }
}
