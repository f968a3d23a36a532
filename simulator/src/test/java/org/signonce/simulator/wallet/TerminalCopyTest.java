package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.runtime.simulated.SimulatedDisk;

/** A copy of a terminal's directory that was made during a tap. */
class TerminalCopyTest {
    private final Shop shop = new Shop(1);

    /** Without a later payment, the copy is exactly what a crash before the acceptance leaves. */
    @ParameterizedTest
    @CsvSource({"true, 300", "false, 0"})
    void reversesTheTapOnlyIfTheLedgerKnowsNoLaterPayment(boolean hasLaterPayment, long expectedBalance) {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        openTerminal();
        Tap tap = shop.beginTap(100);
        List<SimulatedDisk> copies = new ArrayList<>();
        shop.simulation.getNetwork().addObserver(message -> {
            if (message.hasMethod(GuarantorMethods.VOTE) && copies.isEmpty()) {
                copies.add(shop.terminalMachine.getDisk().copyDurable());
            }
        });
        assertThat(shop.submit(tap, shop.await(device.wallet.pay(tap.getInvoice())))
                        .isAccepted())
                .isTrue();
        shop.beginTap(50);
        if (hasLaterPayment) {
            device.payAccepted(200);
        }
        shop.runBatches(3);

        shop.terminalMachine.losePower();
        shop.terminalMachine.replaceDisk(copies.getFirst());
        openTerminal();
        assertThat(shop.terminal.getPendingReversalCount()).isOne();
        shop.runBatches(6);

        assertThat(shop.terminal.getPendingReversalCount()).isZero();
        assertThat(shop.getMerchantBalance()).isEqualTo(expectedBalance);
        if (!hasLaterPayment) {
            long balance = shop.getMerchantBalance();
            expectFailure(
                    "a copy that was taken during a process's last tap reverses that tap",
                    () -> assertThat(balance).isEqualTo(100));
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 0, 1", "20, 0, 1", "3, 1, 2"})
    void reversesExactlyTheFailedOnesOfOverlappingTaps(int tapCount, int abortedCount, int laterCount) {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        openTerminal();
        List<Tap> taps =
                Stream.generate(() -> shop.beginTap(10)).limit(tapCount).toList();
        List<Payment> payments = taps.stream()
                .map(tap -> shop.await(device.wallet.pay(tap.getInvoice())))
                .toList();
        List<TapResult> results = new ArrayList<>();
        for (int index = 0; index < tapCount; index++) {
            shop.terminal.submit(taps.get(index), payments.get(index), Duration.ofSeconds(3), results::add);
        }
        shop.simulation.awaitCompletion(shop.terminal::awaitDurable);
        SimulatedDisk copy = shop.terminalMachine.getDisk().copyDurable();
        shop.simulation.runFor(Duration.ofMillis(1));
        taps.subList(0, abortedCount).forEach(shop.terminal::abort);
        shop.simulation.runUntil(() -> results.size() == tapCount, Duration.ofSeconds(3));
        for (int index = 0; index < laterCount; index++) {
            device.payAccepted(10);
        }
        shop.terminalMachine.losePower();
        shop.runBatches(3);

        shop.terminalMachine.replaceDisk(copy);
        openTerminal();
        shop.runBatches(6);

        assertThat(shop.terminal.getPendingReversalCount()).isZero();
        assertThat(shop.getMerchantBalance()).isEqualTo(10L * (tapCount - abortedCount + laterCount));
    }

    @Test
    void tapsAfterARestartDoNotProveAnEarlierAcceptance() {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        openTerminal();
        Tap tap = shop.beginTap(100);
        List<TapResult> results = new ArrayList<>();
        shop.terminal.submit(tap, shop.await(device.wallet.pay(tap.getInvoice())), Duration.ofSeconds(3), results::add);
        shop.simulation.awaitCompletion(shop.terminal::awaitDurable);
        SimulatedDisk copy = shop.terminalMachine.getDisk().copyDurable();
        shop.simulation.awaitCompletion(shop.terminal::close);
        assertThat(results.getFirst().isAccepted()).isTrue();
        openTerminal();
        device.payAccepted(200);
        shop.runBatches(3);

        shop.terminalMachine.losePower();
        shop.terminalMachine.replaceDisk(copy);
        openTerminal();
        shop.runBatches(6);

        long balance = shop.getMerchantBalance();
        expectFailure(
                "a copy that was taken during a process's last tap reverses that tap",
                () -> assertThat(balance).isEqualTo(300));
    }

    private void openTerminal() {
        shop.terminalMachine.losePower();
        shop.terminal = TerminalHost.openSingle(
                shop.terminalMachine.boot(), shop.testbed.directory, TerminalConfig.DEFAULT, shop.credential);
    }
}
