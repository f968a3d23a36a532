package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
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
    }

    private void openTerminal() {
        shop.terminalMachine.losePower();
        shop.terminal = TerminalHost.openSingle(
                shop.terminalMachine.boot(), shop.testbed.directory, TerminalConfig.DEFAULT, shop.credential);
    }
}
