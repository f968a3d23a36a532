package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.wallet.Balance;
import org.signonce.client.wallet.Wait;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.client.wallet.WalletException;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.simulator.network.NetworkScenario;
import org.signonce.simulator.network.NetworkScenario.Behavior;

/** Renewal, reclaim, restore and the reaction to an equivocating operator. */
class WalletLifeCycleTest {
    private static final long SHORT_LIFETIME_MILLIS = 65_000;

    @Test
    void renewsThroughSeveralLifetimesWithHalfOfItsFundsAlwaysSpendable() {
        Shop shop = new Shop(1, NetworkScenario.createScripted(1, Behavior.HONEST, SHORT_LIFETIME_MILLIS));
        Shop.Device device = shop.createWallet(WalletConfig.DEFAULT).fundLocks(10_000);
        long remainingAmount = 10_000;
        for (int step = 0; step < 400; step++) {
            assertThat(device.wallet.getBalance().spendable()).isGreaterThan(remainingAmount * 49 / 100);
            device.payAccepted(1);
            remainingAmount--;
            shop.simulation.runFor(Duration.ofMillis(300));
        }

        Balance balance = device.awaitBalance(current -> current.pending() == 0, Duration.ofSeconds(10));
        assertThat(balance.spendable()).isEqualTo(remainingAmount);
        assertThat(balance.locks()).hasSizeLessThan(6);
    }

    @Test
    void reclaimsByItselfALockThatExpiredWhileNoQuorumWasReachable() {
        Shop shop = new Shop(1, NetworkScenario.createScripted(1, Behavior.HONEST, SHORT_LIFETIME_MILLIS));
        Shop.Device device = shop.createWallet(WalletConfig.DEFAULT).fundLocks(1_000);
        device.payAccepted(100);
        shop.isolate("operator-0", "operator-1", "operator-2");
        shop.simulation.runFor(Duration.ofMillis(SHORT_LIFETIME_MILLIS + 15_000));

        assertThat(device.wallet.getBalance()).isEqualTo(new Balance(0, 0, 0, 0, 900, List.of()));
    }

    @Test
    void restoredWalletDoesNotUndoAReclaim() {
        Shop shop = new Shop(1, NetworkScenario.createScripted(1, Behavior.HONEST, SHORT_LIFETIME_MILLIS));
        Shop.Device lost = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        shop.await(lost.wallet.reclaim());
        shop.restoreWallet(lost.key, WalletConfig.DEFAULT);

        shop.simulation.runFor(Duration.ofMillis(SHORT_LIFETIME_MILLIS + 15_000));

        assertThat(shop.ledger.getAccount(lost.key.getPublicKey()).balance()).isEqualTo(1_000);
    }

    @Test
    void queuedReclaimLeavesTheLockSpendableAndRunsWhileTheWalletIsOff() {
        Shop shop = new Shop(1, NetworkScenario.createScripted(1, Behavior.HONEST, SHORT_LIFETIME_MILLIS));
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        shop.await(device.wallet.reclaim());
        device.payAccepted(100);
        device.machine.losePower();

        shop.simulation.runFor(Duration.ofMillis(SHORT_LIFETIME_MILLIS - 5_000));
        assertThat(shop.ledger.getAccount(device.key.getPublicKey()).balance()).isZero();
        shop.runBatches(6);
        assertThat(shop.ledger.getAccount(device.key.getPublicKey()).balance()).isEqualTo(900);

        device.restartAfterPowerLoss();
        assertThat(device.synchronizeRepeatedly(5, 900).account()).isEqualTo(900);
    }

    /** The wallet comes online inside the accept margin, or after the fallback time. */
    @ParameterizedTest
    @ValueSource(longs = {-20_000, 20_000})
    void walletThatWasOfflineTooLongSaysWhatItWaitsForAndPaysAgainByItself(long offsetMillis) {
        Shop shop = new Shop(1, NetworkScenario.createScripted(1, Behavior.HONEST, SHORT_LIFETIME_MILLIS));
        Shop.Device device = shop.createWallet(WalletConfig.DEFAULT).fundLocks(1_000);
        shop.ledger.issueFunds(device.key.getPublicKey(), 77);
        device.payAccepted(100);
        device.machine.losePower();
        shop.simulation.runFor(Duration.ofMillis(SHORT_LIFETIME_MILLIS + offsetMillis));
        device.restartAfterPowerLoss();

        Wait wait = shop.await(device.wallet.refresh()).waits().getFirst();

        assertThat(wait).extracting(Wait::reason, Wait::amount).containsExactly(Wait.Reason.FALLBACK_TIME, 900L);
        assertThatThrownBy(() -> device.signUnusedPayment(10))
                .hasMessageContaining("900 is in an expired lock")
                .extracting("code")
                .isEqualTo(WalletException.Code.AWAITING_RECLAIM);
        shop.simulation.runFor(Duration.ofMillis(wait.remainingMillis() + 2_000));
        assertThat(device.wallet.getBalance())
                .extracting("spendable", "account")
                .containsExactly(900L, 77L);
        device.payAccepted(900);
    }

    /** Operator 0 reports offset 0 or the maximum, by seed. The last payment is known to the guarantors alone. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void restoresFromItsKeyDespiteALyingGuarantor(long seed) {
        Shop shop = new Shop(seed, NetworkScenario.createScripted(2, Behavior.EQUIVOCATING, Shop.LONG_LIFETIME_MILLIS));
        Shop.Device lost =
                shop.createWallet(Shop.MANUAL.withPreferredCommitteeId(0)).fundLocks(1_000);
        lost.payAccepted(100);
        lost.signUnusedPayment(50);
        lost.payAccepted(100);
        shop.runBatches(1);
        var submissionLoss = shop.simulation
                .getNetwork()
                .dropMessages(message -> message.source().organization().equals("acquirer")
                        && message.destination().organization().equals("ledger"));
        lost.payAccepted(200);
        lost.machine.losePower();

        Shop.Device restored = shop.restoreWallet(lost.key, WalletConfig.DEFAULT);
        assertThat(shop.await(restored.wallet.refresh()).spendable()).isEqualTo(550);
        assertThat(restored.payAccepted(10).spend().inputs())
                .extracting(Input::offset)
                .containsExactly(450L);
        submissionLoss.cancel();
        shop.runBatches(30);
        assertThat(restored.wallet.getBalance())
                .extracting("spendable", "account", "awaitingReclaim")
                .containsExactly(590L, 0L, 0L);
        assertThat(shop.getMerchantBalance()).isEqualTo(410);
    }

    @Test
    void restoredLockStaysPendingUntilAQuorumReportsItsOffset() {
        Shop shop = new Shop(1);
        Shop.Device lost = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Shop.Device restored = shop.restoreWallet(lost.key, Shop.MANUAL);
        shop.isolate("operator-0", "operator-1", "operator-2");

        assertThat(shop.await(restored.wallet.refresh()))
                .extracting("spendable", "pending")
                .containsExactly(0L, 1_000L);
        shop.simulation.getNetwork().heal();
        restored.awaitBalance(balance -> balance.spendable() == 1_000, Duration.ofSeconds(10));
    }

    /** The watchtowers restart after the first certificate, so the evidence needs the ledger's copy. */
    @Test
    void movesToAHealthyCommitteeAfterAVoteAgainstALongSettledCertificateConvictsAnOperator() {
        Shop shop = new Shop(1, NetworkScenario.createScripted(2, Behavior.EQUIVOCATING, 400_000));
        WalletConfig config = WalletConfig.DEFAULT.withPreferredCommitteeId(0);
        Shop.Device honest = shop.createWallet(config).fundLocks(1_000);
        Shop.Device cheat =
                shop.createWallet(config.withAutomaticMaintenance(false)).fundLocks(1_000);
        List<Evidence> feed = new ArrayList<>();
        new WatchtowerClient(shop.simulation.addClientMachine("subscriber").boot(), shop.testbed.directory)
                .subscribeToEvidence(feed::add);
        shop.isolate("operator-3", "operator-4");
        Payment settled = cheat.payAccepted(100);
        shop.simulation.getNetwork().heal();
        shop.runBatches(10);
        shop.testbed
                .directory
                .watchtowerGroups()
                .getFirst()
                .members()
                .forEach(member -> shop.testbed.getMachine(member).kill());
        shop.runBatches(20);

        // Operator 0 votes, and operators 1 and 2 refuse.
        shop.isolate("operator-3", "operator-4");
        assertThat(cheat.spendAgain(settled).isAccepted()).isFalse();
        shop.simulation.runUntil(() -> !feed.isEmpty(), Duration.ofSeconds(5));
        assertThat(feed)
                .extracting(Evidence::operator)
                .containsExactly(shop.testbed.operatorKeys.getFirst().getPublicKey());
        shop.simulation.getNetwork().heal();

        for (int step = 0; step < 100; step++) {
            assertThat(honest.wallet.getBalance().spendable()).isGreaterThanOrEqualTo(500);
            shop.simulation.runFor(Duration.ofMillis(300));
        }
        assertThat(honest.wallet.getBalance().locks())
                .extracting(Balance.LockSummary::committeeId)
                .containsOnly(1);
        assertThat(honest.payAccepted(1_000).spend().committeeId()).isEqualTo(1);
    }

    @Test
    void forgetsAPendingTransferWhoseCoinsAnotherDeviceHasSpent() {
        Shop shop = new Shop(1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Shop.Device copy = shop.restoreWallet(device.key, Shop.MANUAL);
        shop.await(copy.wallet.refresh());
        shop.simulation.getNetwork().isolate(List.of(device.machine.getEndpoint()));
        assertThat(shop.await(device.wallet.send(device.key.getPublicKey(), 300, "gift"))
                        .isAccepted())
                .isFalse();
        copy.payAccepted(300);
        shop.simulation.getNetwork().heal();

        assertThat(device.awaitBalance(balance -> balance.pending() == 0, Duration.ofSeconds(30))
                        .spendable())
                .isEqualTo(700);
    }

    /** The lock stops being acceptable between the first attempt, whose replies are lost, and a later one. */
    @Test
    void neverReportsARefusalForATransferThatAnEarlierAttemptSettled() {
        Shop shop = new Shop(1, NetworkScenario.createScripted(1, Behavior.HONEST, SHORT_LIFETIME_MILLIS));
        Shop.Device sender = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Shop.Device recipient = shop.createWallet(Shop.MANUAL);
        long expiryMillis = sender.wallet.getBalance().locks().getFirst().fallbackTimeMillis()
                - NetworkScenario.ACCEPT_MARGIN_MILLIS;
        shop.simulation.runFor(Duration.ofMillis(expiryMillis - 5_000 - shop.simulation.getWallMillis()));
        shop.simulation
                .getNetwork()
                .dropMessages(message -> !message.isRequest()
                        && message.hasMethod(GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE)
                        && shop.simulation.getWallMillis() < expiryMillis);

        assertThat(shop.await(sender.wallet.send(recipient.key.getPublicKey(), 400, "gift"))
                        .spend()
                        .amount())
                .isEqualTo(400);
        recipient.awaitBalance(balance -> balance.spendable() == 400, Duration.ofSeconds(5));
        sender.awaitBalance(balance -> balance.unsettled() == 0, Duration.ofSeconds(5));
    }

    @Test
    void rangeThatAnotherDeviceSpentIsRefusedAndTheWalletContinuesAfterIt() {
        Shop shop = new Shop(1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Shop.Device copy = shop.restoreWallet(device.key, Shop.MANUAL);
        shop.await(copy.wallet.refresh());
        copy.payAccepted(300);

        var tap = shop.beginTap(100);
        assertThat(shop.submit(tap, shop.await(device.wallet.pay(tap.getInvoice())))
                        .refusal())
                .isEqualTo(RefusalCode.CONFLICT);
        assertThat(shop.await(device.wallet.refresh()).spendable()).isEqualTo(700);
        device.payAccepted(700);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void maintenanceDoesNotUndoAReclaim(int lockCount) {
        Shop shop = new Shop(1, NetworkScenario.createScripted(1, Behavior.HONEST, 2 * SHORT_LIFETIME_MILLIS));
        Shop.Device device = shop.createWallet(Shop.MANUAL)
                .fundLocks(LongStream.generate(() -> 100).limit(lockCount).toArray());
        shop.await(device.wallet.reclaim());

        for (long elapsedMillis = 0; elapsedMillis < 2 * SHORT_LIFETIME_MILLIS + 5_000; elapsedMillis += 1_000) {
            shop.simulation.runFor(Duration.ofSeconds(1));
            shop.await(device.wallet.synchronize());
        }

        assertThat(device.wallet.getBalance().account()).isEqualTo(100L * lockCount);
    }

    @Test
    void lockThatTheLedgerHasShownAsExpiredSignsNothingAlsoAfterARestart() {
        Shop shop = new Shop(1, NetworkScenario.createScripted(1, Behavior.HONEST, SHORT_LIFETIME_MILLIS));
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        shop.simulation.runFor(Duration.ofMillis(SHORT_LIFETIME_MILLIS));

        assertThatThrownBy(() -> shop.await(device.wallet.send(shop.credential.merchant(), 10, "gift")))
                .extracting("code")
                .isEqualTo(WalletException.Code.AWAITING_RECLAIM);
        shop.await(device.wallet.awaitDurable());
        device.restartAfterPowerLoss();
        assertThatThrownBy(() -> device.signUnusedPayment(10))
                .extracting("code")
                .isEqualTo(WalletException.Code.AWAITING_RECLAIM);
    }

    @Test
    void reclaimAfterTheFallbackTimeIsPendingUntilItsCreditArrives() {
        Shop shop = new Shop(1, NetworkScenario.createScripted(1, Behavior.HONEST, SHORT_LIFETIME_MILLIS));
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        shop.simulation.runFor(Duration.ofMillis(SHORT_LIFETIME_MILLIS + 5_000));
        shop.await(device.wallet.reclaim());
        shop.simulation
                .getNetwork()
                .delayMessages(
                        message -> message.source().organization().equals("ledger")
                                && message.destination().organization().equals("ledger"),
                        Duration.ofMillis(50));

        for (int count = 0; count < 300; count++) {
            shop.await(device.wallet.refresh());
            assertThat(device.getTotalFunds()).isEqualTo(1_000);
            shop.simulation.runFor(Duration.ofMillis(10));
        }
        assertThat(device.wallet.getBalance().account()).isEqualTo(1_000);
    }

    @Test
    void sendsFromANewerLockWhenAnotherExpiresWhileTheLedgerIsUnreachable() {
        Shop shop = new Shop(
                1, NetworkScenario.createScripted(1, Behavior.HONEST, NetworkScenario.ACCEPT_MARGIN_MILLIS + 60_000));
        Shop.Device device = shop.createWallet(Shop.MANUAL.withOnlyCopy(true)).fundLocks(10);
        shop.simulation.runFor(Duration.ofSeconds(40));
        device.fundLocks(1_000);
        shop.simulation
                .getNetwork()
                .dropMessages(message -> message.source().equals(device.machine.getEndpoint())
                        && message.destination().organization().equals("ledger"));
        shop.simulation.runFor(Duration.ofSeconds(25));

        assertThat(shop.await(device.wallet.send(shop.credential.merchant(), 400, "gift"))
                        .isAccepted())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"9, 0", "6, 6", "3, 6", "20, 3"})
    void paysItsBalanceFromMoreReclaimedLocksThanOneSpendTakes(int reclaimedCount, int otherCount) {
        Shop.Device device = mergeAfterReclaim(new Shop(1), reclaimedCount, otherCount);

        device.payAccepted(100L * (reclaimedCount + otherCount));
    }

    @Test
    void mergedReclaimedLocksReturnByTheirFallbackTimeWhileTheWalletIsOff() {
        Shop shop = new Shop(1, NetworkScenario.createScripted(1, Behavior.HONEST, 2 * SHORT_LIFETIME_MILLIS));
        long startNanos = shop.simulation.getNowNanos();
        Shop.Device device = mergeAfterReclaim(shop, 6, 5);

        shop.simulation.runFor(Duration.ofMillis(2 * SHORT_LIFETIME_MILLIS + 3_000)
                .minusNanos(shop.simulation.getNowNanos() - startNanos));

        assertThat(shop.ledger.getAccount(device.key.getPublicKey()).balance()).isEqualTo(600);
    }

    private static Shop.Device mergeAfterReclaim(Shop shop, int reclaimedCount, int otherCount) {
        Shop.Device device = shop.createWallet(Shop.MANUAL)
                .fundLocks(LongStream.generate(() -> 100).limit(reclaimedCount).toArray());
        shop.await(device.wallet.reclaim());
        device.fundLocks(LongStream.generate(() -> 100).limit(otherCount).toArray());
        shop.runBatches(10);
        assertThat(shop.await(device.wallet.synchronize()).locks()).hasSizeLessThanOrEqualTo(6);
        return device;
    }
}
