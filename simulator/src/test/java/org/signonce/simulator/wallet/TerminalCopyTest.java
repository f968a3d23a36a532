package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentLookup;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.simulated.SimulatedDisk;

/** A copy of a terminal's directory that was made during a tap. */
class TerminalCopyTest {
    private Shop shop = new Shop(1);

    @Test
    void notesAcceptancesInANetworkWithSeveralCommittees() {
        shop = Shop.createWithCommittees(1, 3, 4, 2, 1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        openTerminal();

        for (int count = 0; count < 20; count++) {
            device.payAccepted(10);
            shop.simulation.runFor(Duration.ofSeconds(3));
        }

        assertThat(shop.getMerchantBalance()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"true, 300", "false, 100"})
    void keepsAnAcceptedTapPaid(boolean hasLaterPayment, long expectedBalance) {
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
    void keepsTheLastTapBeforeARestartPaid() {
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

        assertThat(shop.getMerchantBalance()).isEqualTo(300);
    }

    @ParameterizedTest
    @CsvSource({"true, 100", "false, 0"})
    void agreesWithAnOriginalThatLostPowerAndRestarted(boolean wasAccepted, long expectedBalance) {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        openTerminal();
        Tap tap = shop.beginTap(100);
        List<TapResult> results = new ArrayList<>();
        shop.terminal.submit(tap, shop.await(device.wallet.pay(tap.getInvoice())), Duration.ofSeconds(3), results::add);
        shop.simulation.awaitCompletion(shop.terminal::awaitDurable);
        SimulatedDisk copy = shop.terminalMachine.getDisk().copyDurable();
        shop.simulation.runUntil(() -> !wasAccepted || !results.isEmpty(), Duration.ofSeconds(3));
        shop.isolate("ledger");
        openTerminal();
        shop.runBatches(5);
        shop.simulation.getNetwork().heal();
        shop.runBatches(20);

        shop.terminalMachine.losePower();
        shop.terminalMachine.replaceDisk(copy);
        openTerminal();
        shop.runBatches(6);

        assertThat(shop.terminal.getPendingReversalCount()).isZero();
        assertThat(shop.getMerchantBalance()).isEqualTo(expectedBalance);
    }

    @Test
    void notesOnlyTheLastTapOfABusyTerminal() {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        openTerminal();
        List<Payment> payments =
                Stream.generate(() -> device.payAccepted(10)).limit(3).toList();
        shop.runBatches(3);

        assertThat(payments)
                .map(payment -> callGateway(GatewayMethods.FIND_ACCEPTANCE, shop.credential, payment))
                .containsExactly("NOT_FOUND", "NOT_FOUND", "success");
    }

    @Test
    void onlyItsOwnTerminalNotesATap() {
        Payment payment = shop.createWallet(Shop.MANUAL).fundLocks(1_000).payAccepted(10);
        GatewayCredential other = new TokenAuthority(shop.testbed.acquirerSecrets.tokenSecret())
                .issueTerminalCredential(shop.credential.merchant(), 2);
        var forged = new GatewayCredential(shop.credential.merchant(), 1, Hash.ZERO);

        assertThat(callGateway(GatewayMethods.RECORD_ACCEPTANCE, other, payment))
                .isEqualTo("FORBIDDEN");
        assertThat(callGateway(GatewayMethods.RECORD_ACCEPTANCE, forged, payment))
                .isEqualTo("UNAUTHENTICATED");
        assertThat(callGateway(GatewayMethods.FIND_ACCEPTANCE, shop.credential, payment))
                .isEqualTo("NOT_FOUND");
    }

    private String callGateway(Method<PaymentLookup, Empty> method, GatewayCredential credential, Payment payment) {
        CallResult<Empty> result = shop.simulation.await(callback -> shop.simulation
                .addClientMachine("client-" + shop.simulation.getMachines().size())
                .boot()
                .getNetwork()
                .call(
                        shop.testbed
                                .directory
                                .gatewayGroups()
                                .getFirst()
                                .members()
                                .getFirst(),
                        method,
                        new PaymentLookup(credential, payment.spend().paymentId()),
                        Duration.ofSeconds(3),
                        callback));
        return result instanceof CallResult.Failure<Empty> failure
                ? failure.code().name()
                : "success";
    }

    private void openTerminal() {
        shop.terminalMachine.losePower();
        shop.terminal = TerminalHost.openSingle(
                shop.terminalMachine.boot(), shop.testbed.directory, TerminalConfig.DEFAULT, shop.credential);
    }
}
