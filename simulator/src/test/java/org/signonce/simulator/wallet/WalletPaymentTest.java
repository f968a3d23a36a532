package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.Invoice;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.wallet.Futures;
import org.signonce.client.wallet.Transfer;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.storage.CorruptDataException;

/** Payments, transfers and top-ups of an honest wallet, through crashes and timeouts. */
class WalletPaymentTest {
    private final Shop shop = new Shop(1);

    @Test
    void paysAcrossSeveralLocksAfterTopUps() {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(100, 200).fundLocks(400);

        assertThat(device.payAccepted(650).spend().inputs()).hasSize(3);
        assertThatThrownBy(() -> device.signUnusedPayment(51))
                .extracting("code")
                .isEqualTo(WalletException.Code.INSUFFICIENT_FUNDS);
        shop.runBatches(3);
        assertThat(shop.getMerchantBalance()).isEqualTo(650);
        assertThat(shop.await(device.wallet.refresh()).locks()).hasSize(1);
    }

    @Test
    void mergesLocksThatAreTooManyForOneSpend() {
        Shop.Device device = shop.createWallet(Shop.MANUAL)
                .fundLocks(LongStream.generate(() -> 10).limit(20).toArray());
        assertThatThrownBy(() -> device.signUnusedPayment(150))
                .extracting("code")
                .isEqualTo(WalletException.Code.FRAGMENTED_FUNDS);

        assertThat(shop.await(device.wallet.synchronize()).spendable()).isEqualTo(200);
        device.payAccepted(200);
    }

    @Test
    void paysItsWholeBalanceAfterTwelveTopUpsAndMaintenance() {
        Shop.Device device = shop.createWallet(Shop.MANUAL)
                .fundLocks(LongStream.generate(() -> 100).limit(12).toArray());
        device.synchronizeRepeatedly(6, 1_200);

        assertThat(device.payAccepted(1_200).spend().amount()).isEqualTo(1_200);
    }

    @Test
    void concurrentPaymentsGetDisjointRanges() {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        List<Payment> payments = shop.await(Futures.collect(LongStream.range(0, 100)
                .mapToObj(_ -> device.wallet.pay(shop.beginTap(10).getInvoice()))
                .toList()));

        assertNoConflicts(payments);
        assertThat(device.wallet.getBalance().unsettled()).isEqualTo(1_000);
    }

    @Test
    void retryAfterATimeoutAndACrashResendsTheSameBytesAndANewTapTakesTheNextRange() {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Tap tap = shop.beginTap(280);
        Payment first = shop.await(device.wallet.pay(tap.getInvoice()));
        shop.isolate("operator-0", "operator-1", "operator-2");
        assertThat(shop.submit(tap, first).isAccepted()).isFalse();
        shop.simulation.getNetwork().heal();
        device.restartAfterPowerLoss();

        assertThat(shop.await(device.wallet.pay(tap.getInvoice())).encode()).isEqualTo(first.encode());
        Invoice altered =
                new Invoice(shop.credential.merchant(), 281, tap.getInvoice().paymentId());
        assertThatThrownBy(() -> shop.await(device.wallet.pay(altered)))
                .extracting("code")
                .isEqualTo(WalletException.Code.PAYMENT_ID_REUSED);
        shop.runBatches(3);
        assertThat(device.payAccepted(280).spend().inputs())
                .extracting(Input::offset)
                .containsExactly(280L);
    }

    @Test
    void powerLossAtAnyInstantNeverMakesTheWalletSignARangeTwice() {
        Shop.Device device = shop.createWallet(WalletConfig.DEFAULT).fundLocks(50, 10_000);
        List<Payment> returnedPayments = new ArrayList<>();
        for (int round = 0; round < 300; round++) {
            var _ = device.wallet.pay(shop.beginTap(7).getInvoice()).thenAccept(returnedPayments::add);
            shop.simulation.runFor(Duration.ofNanos(shop.testbed.random.nextLong(4_000_000)));
            device.restartAfterPowerLoss();
        }

        assertThat(returnedPayments).hasSizeBetween(20, 280);
        assertNoConflicts(returnedPayments);
    }

    @Test
    void doesNotOpenALogThatHasLostItsLastSpend() {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        shop.await(device.wallet.awaitDurable());
        device.machine.losePower();
        long position = device.machine.boot().getStorage().openLog("wallet").getEndPosition();
        device.restartAfterPowerLoss();
        device.payAccepted(100);
        shop.await(device.wallet.awaitDurable());

        device.machine.losePower();
        device.machine.boot().getStorage().openLog("wallet").truncateFrom(position);
        assertThatThrownBy(device::restartAfterPowerLoss).isInstanceOf(CorruptDataException.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {-24, 24})
    void paysAndRecoversAnUnusedRangeWithAWrongWallClock(long offsetHours) {
        Shop.Device device = shop.createWallet(WalletConfig.DEFAULT).fundLocks(1_000);
        shop.runBatches(2);
        device.machine.setWallClockOffset(Duration.ofHours(offsetHours));

        device.signUnusedPayment(300);
        device.payAccepted(200);
        shop.runBatches(40);
        assertThat(device.wallet.getBalance())
                .extracting("spendable", "account", "unsettled", "pending", "awaitingReclaim")
                .containsExactly(800L, 0L, 0L, 0L, 0L);
        assertThat(shop.getMerchantBalance()).isEqualTo(200);
    }

    @Test
    void pendingTransferSurvivesACrashAndPaysTheRecipientOnce() {
        Shop.Device sender = shop.createWallet(WalletConfig.DEFAULT).fundLocks(1_000);
        Shop.Device recipient = shop.createWallet(Shop.MANUAL);
        shop.isolate("operator-0", "operator-1", "operator-2");
        Transfer transfer = shop.await(sender.wallet.send(recipient.key.getPublicKey(), 400, "gift"));
        assertThat(transfer.isAccepted()).isFalse();
        sender.restartAfterPowerLoss();
        shop.simulation.getNetwork().heal();

        recipient.awaitBalance(balance -> balance.spendable() == 400, Duration.ofSeconds(20));
        recipient.payAccepted(400);
        assertThat(shop.await(sender.wallet.refresh()))
                .extracting("spendable", "unsettled")
                .containsExactly(600L, 0L);
    }

    @Test
    void fundingWhoseReplyIsLostCreatesOneLock() {
        Shop.Device device = shop.createWallet(Shop.MANUAL);
        shop.ledger.issueFunds(device.key.getPublicKey(), 1_000);
        Cancellable loss = shop.simulation
                .getNetwork()
                .dropMessages(message -> !message.isRequest() && message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS));
        assertThatThrownBy(() -> shop.await(device.wallet.fund(300))).isInstanceOf(CallFailedException.class);
        loss.cancel();
        device.restartAfterPowerLoss();

        assertThat(device.awaitBalance(balance -> balance.pending() == 0, Duration.ofSeconds(5)))
                .extracting("spendable", "account")
                .containsExactly(300L, 700L);
        assertThatThrownBy(() -> shop.await(device.wallet.fund(701)))
                .extracting("code")
                .isEqualTo(WalletException.Code.INSUFFICIENT_FUNDS);
    }

    @Test
    void topsUpFromItsAccountOnlyBelowTheThreshold() {
        Shop.Device device = shop.createWallet(WalletConfig.DEFAULT.withTopUpThreshold(500));
        shop.ledger.issueFunds(device.key.getPublicKey(), 600);
        shop.await(device.wallet.synchronize());
        device.awaitBalance(balance -> balance.spendable() == 600, Duration.ofSeconds(5));
        shop.ledger.issueFunds(device.key.getPublicKey(), 2_000);
        assertThat(shop.await(device.wallet.synchronize()).account()).isEqualTo(2_000);

        device.payAccepted(200);
        shop.runBatches(4);
        assertThat(device.wallet.getBalance().spendable()).isEqualTo(2_400);
    }

    @Test
    void abortedTapCostsTheShopperNothingWithinTwoConfirmedBatches() {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(10_000);
        shop.runBatches(1);
        long abortedAmount = 0;
        long acceptedAmount = 0;
        for (int delayMillis = 0; delayMillis < 60; delayMillis++) {
            Tap tap = shop.beginTap(100);
            List<TapResult> results = new ArrayList<>();
            shop.terminal.submit(tap, shop.await(device.wallet.pay(tap.getInvoice())), Shop.TAP_TIMEOUT, results::add);
            shop.simulation.runFor(Duration.ofMillis(delayMillis));
            boolean aborted = shop.terminal.abort(tap);
            shop.simulation.runUntil(() -> !results.isEmpty(), Shop.TAP_TIMEOUT);
            assertThat(results.getFirst().isAccepted()).isNotEqualTo(aborted);
            abortedAmount += aborted ? 100 : 0;
            acceptedAmount += aborted ? 0 : 100;
        }
        shop.simulation.runFor(Duration.ofMillis(2_500));

        assertThat(List.of(abortedAmount, acceptedAmount)).doesNotContain(0L);
        assertThat(shop.await(device.wallet.refresh()).spendable()).isEqualTo(10_000 - acceptedAmount);
        assertThat(shop.getMerchantBalance()).isEqualTo(acceptedAmount);
    }

    /** The terminal's log has no lock proofs, so this passes only if the gateway fetches them. */
    @Test
    void tapThatNoGatewaySawBeforeTheTerminalCrashedReturnsWithoutTheWallet() {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        shop.runBatches(1);
        shop.simulation.getNetwork().isolate(List.of(shop.terminalMachine.getEndpoint()));
        Tap tap = shop.beginTap(280);
        assertThat(shop.submit(tap, shop.await(device.wallet.pay(tap.getInvoice())))
                        .isAccepted())
                .isFalse();
        shop.terminalMachine.losePower();
        shop.runBatches(1);
        shop.simulation.getNetwork().heal();
        shop.restartTerminalAfterPowerLoss();
        shop.runBatches(2);

        assertThat(shop.await(device.wallet.refresh()).spendable()).isEqualTo(1_000);
        assertThat(shop.getMerchantBalance()).isZero();
    }

    private static void assertNoConflicts(List<Payment> payments) {
        for (Payment payment : payments) {
            assertThat(payments).noneMatch(other -> other.spend().conflictsWith(payment.spend()));
        }
    }
}
