package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.client.wallet.HistoryEntry;
import org.signonce.client.wallet.Sweep;
import org.signonce.client.wallet.Wait;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.protocol.Capture;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.CaptureRequest;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.simulated.SimulatedDisk;

/** Holds through the Java SDK's terminal and wallet. */
class WalletHoldTest {
    private static final Duration LONG_HOLD = Duration.ofMinutes(10);

    private Shop shop = new Shop(1);

    @Test
    void historyAndBalanceShowEachEndOfAHoldAfterARestart() {
        Shop.Device device = shop.createWallet(WalletConfig.DEFAULT).fundLocks(10_000);
        Spend partial = placeHold(device, 500, LONG_HOLD);
        Spend whole = placeHold(device, 400, LONG_HOLD);
        Spend canceled = placeHold(device, 300, LONG_HOLD);
        Spend expired = placeHold(device, 200, Duration.ofSeconds(1));
        Spend open = placeHold(device, 100, LONG_HOLD);

        capture(Capture.of(partial, "exit", 280));
        capture(Capture.of(whole, "exit", 400));
        capture(Capture.ofCancellation(List.of(canceled)));
        shop.runBatches(4);
        device.synchronizeRepeatedly(4, 10_000 - 280 - 400 - 100);
        device.restartAfterPowerLoss();
        shop.await(device.wallet.synchronize());

        assertThat(shop.await(device.wallet.getHistory(10)))
                .filteredOn(entry -> entry.kind() == HistoryEntry.Kind.HOLD)
                .extracting(HistoryEntry::id, HistoryEntry::state, HistoryEntry::refundedAmount)
                .containsExactlyInAnyOrder(
                        tuple(partial.id(), HistoryEntry.State.COMPLETED, 220L),
                        tuple(whole.id(), HistoryEntry.State.COMPLETED, 0L),
                        tuple(canceled.id(), HistoryEntry.State.CANCELED, 300L),
                        tuple(expired.id(), HistoryEntry.State.EXPIRED, 200L),
                        tuple(open.id(), HistoryEntry.State.HELD, 0L));
        assertThat(shop.getMerchantBalance()).isEqualTo(680);
    }

    @Test
    void onlyTheWalletOfAHoldPaysItsIncrement() {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Shop.Device otherDevice = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Spend hold = placeHold(device, 400, LONG_HOLD);

        Tap tap = shop.terminal.beginIncrement(shop.credential, hold, 300);
        TapResult result = shop.submit(tap, shop.await(otherDevice.wallet.pay(tap.getInvoice())));
        Spend increment = payAccepted(device, shop.terminal.beginIncrement(shop.credential, hold, 300));

        assertThat(result.refusal()).isEqualTo(RefusalCode.WRONG_WALLET);
        assertThat(capture(new Capture(List.of(hold, increment), "exit", 600)).paidAmount())
                .isEqualTo(600);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sweepIsNotFinishedWhileAHoldIsOpen(boolean isRestored) {
        Shop.Device original = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Spend hold = placeHold(original, 500, LONG_HOLD);
        shop.runBatches(3);
        Shop.Device device = isRestored ? shop.restoreWallet(original.key, Shop.MANUAL) : original;
        PublicKey recipient = shop.createWallet(Shop.MANUAL).key.getPublicKey();

        assertThat(shop.await(device.wallet.sweep(recipient)))
                .isEqualTo(new Sweep(500, 500, List.of(new Wait(Wait.Reason.OPEN_HOLD, 500, null, null))));
        capture(Capture.of(hold, "exit", 280));
        shop.runBatches(3);
        assertThat(shop.await(device.wallet.sweep(recipient))).isEqualTo(new Sweep(220, 0, List.of()));
    }

    @Test
    void sweepOfARestoredWalletIsNotFinishedBeforeItHasReadTheHolds() {
        Shop.Device original = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        placeHold(original, 500, LONG_HOLD);
        shop.runBatches(3);
        Cancellable outage =
                shop.simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.READ_TRANSFERS));
        Shop.Device restored = shop.restoreWallet(original.key, Shop.MANUAL);
        PublicKey recipient = shop.createWallet(Shop.MANUAL).key.getPublicKey();

        assertThatThrownBy(() -> shop.await(restored.wallet.sweep(recipient))).hasMessageContaining("moved 500,");
        outage.cancel();
        assertThat(shop.await(restored.wallet.sweep(recipient)).remainingAmount())
                .isEqualTo(500);
    }

    @Test
    void holdIsRefusedUntilTheLedgerIsUpgraded() {
        var ledger = new OldLedgerFixture(/* isUpgraded= */ false);
        shop = new Shop(ledger.createTestbed());
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);

        Tap tap = shop.terminal.beginHold(shop.credential, 500, LONG_HOLD);
        assertThat(shop.submit(tap, shop.await(device.wallet.pay(tap.getInvoice())))
                        .isAccepted())
                .isFalse();
        device.payAccepted(100);
        ledger.isUpgraded = true;
        shop.simulation.runFor(Duration.ofMinutes(1));

        assertThat(capture(Capture.of(placeHold(device, 300, LONG_HOLD), "exit", 280))
                        .paidAmount())
                .isEqualTo(280);
    }

    @Test
    void copyOfATerminalKeepsAHoldThatALaterHoldProves() {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        openSingleTerminal();
        Tap tap = shop.terminal.beginHold(shop.credential, 500, LONG_HOLD);
        Payment payment = shop.await(device.wallet.pay(tap.getInvoice()));
        List<TapResult> results = new ArrayList<>();
        shop.terminal.submit(tap, payment, Duration.ofSeconds(3), results::add);
        shop.simulation.awaitCompletion(shop.terminal::awaitDurable);
        SimulatedDisk copy = shop.terminalMachine.getDisk().copyDurable();
        shop.simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(3));
        device.payAccepted(10);
        placeHold(device, 100, LONG_HOLD);
        shop.terminalMachine.losePower();
        shop.runBatches(3);

        shop.terminalMachine.replaceDisk(copy);
        openSingleTerminal();
        shop.runBatches(6);

        assertThat(shop.terminal.getPendingReversalCount()).isZero();
        assertThat(capture(Capture.of(payment.spend(), "exit", 280)).paidAmount())
                .isEqualTo(280);
    }

    @Test
    void requestWhoseFlagsContradictItsPaymentIdIsMalformed() {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        for (Tap tap : List.of(shop.beginTap(100), shop.terminal.beginHold(shop.credential, 100, LONG_HOLD))) {
            Payment payment = shop.await(device.wallet.pay(tap.getInvoice()));
            byte[] bytes = PaymentRequest.ofTerminal(shop.credential, payment, 100, 300)
                    .encode();
            bytes[bytes.length - 1] ^= 2;

            assertThatThrownBy(() -> Codec.of(PaymentRequest::readFrom).decode(shop.testbed.networkId, bytes))
                    .isInstanceOf(DecodeException.class)
                    .hasMessageContaining("do not fit paymentId");
        }
    }

    private Spend placeHold(Shop.Device device, long amount, Duration duration) {
        return payAccepted(device, shop.terminal.beginHold(shop.credential, amount, duration));
    }

    private Spend payAccepted(Shop.Device device, Tap tap) {
        Payment payment = shop.await(device.wallet.pay(tap.getInvoice()));
        assertThat(shop.submit(tap, payment).status()).isEqualTo(TapResult.Status.ACCEPTED);
        return payment.spend();
    }

    private SettlementOutcome capture(Capture capture) {
        return shop.simulation.await(callback -> shop.terminal
                .getCaptureSender()
                .captureHold(new CaptureRequest(shop.credential, capture), Duration.ofSeconds(10), callback));
    }

    private void openSingleTerminal() {
        shop.terminalMachine.losePower();
        shop.terminal = TerminalHost.openSingle(
                shop.terminalMachine.boot(), shop.testbed.directory, TerminalConfig.DEFAULT, shop.credential);
    }
}
