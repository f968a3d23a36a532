package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.client.Invoice;
import org.signonce.client.terminal.Tap;
import org.signonce.client.wallet.Futures;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.storage.CorruptDataException;

/** An invoice is paid once, however long ago its spend was forgotten. */
class WalletInvoiceTest {
    private final Shop shop = new Shop(1);
    private final Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(100_000);

    @Test
    void refusesASettledInvoiceAfterPruningAndARestartWhateverItsAmount() {
        Tap tap = shop.beginTap(280);
        Invoice invoice = tap.getInvoice();
        Payment payment = shop.await(device.wallet.pay(invoice));
        assertThat(shop.submit(tap, payment).isAccepted()).isTrue();
        device.synchronizeRepeatedly(3, 99_720);
        assertThat(shop.await(device.wallet.pay(invoice)).encode()).isEqualTo(payment.encode());

        device.synchronizeRepeatedly(12, 99_720);
        assertRefused(invoice);
        device.restartAfterPowerLoss();
        assertRefused(invoice);
        assertRefused(new Invoice(invoice.merchant(), 281, invoice.paymentId()));
        assertThat(device.wallet.getBalance().spendable()).isEqualTo(99_720);

        Invoice ofAnotherMerchant = new Invoice(shop.testbed.issuerKey.getPublicKey(), 280, invoice.paymentId());
        assertThat(shop.await(device.wallet.pay(ofAnotherMerchant)).id()).isNotEqualTo(payment.id());
    }

    @Test
    void restoredWalletPaysNothingUntilItHasReadThePaidInvoices() {
        Spend paid = device.payAccepted(280).spend();
        var invoice = new Invoice(paid.payee().key(), 280, paid.paymentId());
        Cancellable outage =
                shop.simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.READ_TRANSFERS));
        Shop.Device restored = shop.restoreWallet(device.key, Shop.MANUAL);
        restored.synchronizeRepeatedly(3, 99_720);
        shop.await(restored.wallet.awaitDurable());
        restored.restartAfterPowerLoss();

        assertThatThrownBy(() -> shop.await(restored.wallet.pay(invoice)))
                .extracting("code")
                .isEqualTo(ErrorCode.UNAVAILABLE);
        outage.cancel();
        assertThatThrownBy(() -> shop.await(restored.wallet.pay(invoice)))
                .extracting("code")
                .isEqualTo(WalletException.Code.PAYMENT_ID_REUSED);
        shop.await(restored.wallet.awaitDurable());
        restored.restartAfterPowerLoss();
        shop.isolate("ledger");
        restored.payAccepted(100);
    }

    /** An older copy that cannot read the later payments does not know the invoice. */
    @Test
    void gatewayRefusesAnInvoiceThatAnOlderCopySignsAgain() {
        Shop.Device restored = shop.copyWallet(device);
        Spend paid = device.payAccepted(280).spend();
        device.machine.losePower();
        shop.simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.READ_TRANSFERS));
        restored.synchronizeRepeatedly(3, 99_720);
        Payment repeated =
                shop.await(restored.wallet.pay(new Invoice(paid.payee().key(), 280, paid.paymentId())));

        assertThat(shop.submitToGateway(repeated).refusal()).isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
        // The guarantors vote while the home decides, so the coins return through the reversal that every refusal
        // requires.
        shop.reverseAtGateway(repeated);
        assertThat(restored.synchronizeRepeatedly(15, 99_720).spendable()).isEqualTo(99_720);
        assertThat(shop.getMerchantBalance()).isEqualTo(280);
    }

    @Test
    void refusesArchivedInvoicesAndDoesNotOpenWithoutTheArchive() {
        List<Invoice> invoices = Stream.generate(() ->
                        new Invoice(shop.credential.merchant(), 1, PaymentId.createRandom(1, shop.testbed.random)))
                .limit(1_100)
                .toList();
        shop.await(Futures.collect(invoices.stream().map(device.wallet::pay).toList()));
        shop.runBatches(12);
        shop.await(device.wallet.synchronize());
        device.awaitBalance(balance -> balance.spendable() == 100_000, Duration.ofSeconds(10));
        shop.await(device.wallet.awaitDurable());

        device.restartAfterPowerLoss();
        invoices.forEach(this::assertRefused);

        device.machine.losePower();
        shop.simulation.awaitCompletion(
                onDurable -> device.machine.boot().getStorage().deleteSnapshot("paid-invoices", onDurable));
        assertThatThrownBy(device::restartAfterPowerLoss).isInstanceOf(CorruptDataException.class);
    }

    private void assertRefused(Invoice invoice) {
        assertThatThrownBy(() -> shop.await(device.wallet.pay(invoice)))
                .extracting("code")
                .isEqualTo(WalletException.Code.PAYMENT_ID_REUSED);
    }
}
