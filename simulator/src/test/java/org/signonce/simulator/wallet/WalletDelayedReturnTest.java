package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.PaymentHistory;
import org.signonce.client.wallet.Balance;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.simulator.network.NetworkScenario;

/** Money that a wallet gets back late, or only through a release. */
class WalletDelayedReturnTest {
    private static final int WINDOW_BATCHES =
            (int) (NetworkScenario.ACCEPT_MARGIN_MILLIS / NetworkScenario.BATCH_INTERVAL_MILLIS);

    @Test
    void reportsAMerchantsDebtAsOwedUntilItIsPaid() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Spend spend = device.payAccepted(300).spend();
        shop.runBatches(WINDOW_BATCHES + 5);
        shop.ledger.submitOperation(
                new Operation.Transfer(shop.testbed.issuerKey.getPublicKey(), 300), shop.merchantKey);
        shop.ledger.submitOperation(new Operation.Reverse(spend), shop.merchantKey);

        assertThat(device.synchronizeRepeatedly(4, 700).owed()).isEqualTo(300);
        device.restartAfterPowerLoss();
        assertThat(device.wallet.getBalance().owed()).isEqualTo(300);

        shop.ledger.issueFunds(shop.credential.merchant(), 100);
        device.awaitBalance(balance -> balance.owed() == 200 && balance.account() == 100, Duration.ofSeconds(5));
        shop.ledger.issueFunds(shop.credential.merchant(), 200);
        device.awaitBalance(balance -> balance.owed() == 0 && balance.account() == 300, Duration.ofSeconds(5));
    }

    @Test
    void reversalAfterTheWindowOfAForgottenPaymentIsShownAsOwedUntilItIsPaid() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Spend spend = device.payAccepted(300).spend();
        shop.runBatches(WINDOW_BATCHES + 5);
        device.synchronizeRepeatedly(1, 700);
        shop.ledger.submitOperation(
                new Operation.Transfer(shop.testbed.issuerKey.getPublicKey(), 300), shop.merchantKey);
        shop.ledger.submitOperation(new Operation.Reverse(spend), shop.merchantKey);

        Balance balance = device.synchronizeRepeatedly(4, 700);

        assertThat(balance.owed()).isEqualTo(300);
        assertThat(shop.restoreWallet(device.key, Shop.MANUAL)
                        .synchronizeRepeatedly(4, 700)
                        .owed())
                .isEqualTo(300);

        shop.ledger.issueFunds(shop.credential.merchant(), 300);
        device.awaitBalance(paid -> paid.owed() == 0 && paid.account() == 300, Duration.ofSeconds(5));
    }

    @Test
    void tapWhoseCoinsWereReleasedHasAReturnedEvent() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        SignedSpend spend = device.signUnusedPayment(300).signedSpend();
        shop.simulation.runFor(Duration.ofSeconds(8));
        assertThat(device.synchronizeRepeatedly(10, 1_000).spendable()).isEqualTo(1_000);
        SigningKey reversalKey = shop.testbed.reversalKey;
        shop.ledger.submitOperation(
                new Operation.RegisterAcquirer(
                        SigningKey.generate(shop.testbed.random).getPublicKey(), reversalKey.getPublicKey()),
                shop.testbed.issuerKey);
        // The registration reaches the spend's partition with the coordinator's batch.
        shop.runBatches(3);
        shop.ledger.submitOperation(new Operation.ReverseSigned(spend), reversalKey);
        shop.runBatches(3);

        var ledger = new LedgerClient(
                shop.simulation.addClientMachine("office").boot(), shop.testbed.directory, Duration.ofMinutes(1));
        CallResult<List<PaymentHistory>> found = shop.simulation.await(callback -> ledger.getMerchantQueries()
                .findPayments(PaymentQuery.parseId(null, spend.id().toString()), callback));
        List<PaymentEvent> events = found.getOrThrow().getFirst().events();

        assertThat(events).map(PaymentEvent::kind).contains(PaymentEvent.Kind.RETURNED);
    }

    /** A release needs only the spend's ID, which the operators report. */
    @Test
    void restoredWalletReleasesAVoidedTapThatNoGatewayCompletes() {
        Shop shop = new Shop(
                1,
                NetworkScenario.createScripted(1, NetworkScenario.Behavior.HONEST, 120_000)
                        .withQuorum(5, 7));
        Shop.Device lost = shop.createWallet(Shop.MANUAL).fundLocks(700);
        Payment payment = lost.signUnusedPayment(700);
        shop.recordAt(payment, 0, 1, 2, 3);
        shop.ledger.submitOperation(new Operation.Reverse(payment.spend()), shop.merchantKey);
        lost.machine.losePower();

        Shop.Device restored = shop.restoreWallet(lost.key, Shop.MANUAL);
        assertThat(restored.synchronizeRepeatedly(10, 700).spendable()).isEqualTo(700);
    }

    /** Four of seven operators hold the transfer, so no other spend of its coins can be certified. */
    @Test
    void pendingTransferSettlesAfterTheFloorRisesAboveItsCommittee() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device sender = shop.createWallet(Shop.MANUAL).fundLocks(400);
        Shop.Device recipient = shop.createWallet(Shop.MANUAL);
        List<String> unreachable = List.of("operator-0", "operator-1", "operator-2");
        Cancellable loss = shop.simulation
                .getNetwork()
                .dropMessages(
                        message -> unreachable.contains(message.destination().organization()));
        assertThat(shop.await(sender.wallet.send(recipient.key.getPublicKey(), 400, "gift"))
                        .isAccepted())
                .isFalse();
        List<PublicKey> operators =
                shop.testbed.directory.committees().getFirst().operators();
        shop.ledger.submitOperation(
                new Operation.RegisterCommittee(new Committee(1, operators, 6)), shop.testbed.issuerKey);
        shop.ledger.submitOperation(new Operation.SetMinQuorumOverlap(5), shop.testbed.issuerKey);
        shop.runBatches(10);
        loss.cancel();

        for (int count = 0; count < 15; count++) {
            shop.runBatches(1);
            shop.await(sender.wallet.synchronize());
        }
        assertThat(sender.getTotalFunds()).isZero();
        Balance received = shop.await(recipient.wallet.refresh());
        assertThat(received.spendable() + received.account()).isEqualTo(400);
    }
}
