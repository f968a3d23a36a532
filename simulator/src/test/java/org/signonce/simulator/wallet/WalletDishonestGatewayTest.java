package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.wallet.Transfer;
import org.signonce.client.wallet.WalletAgent;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;

/** A wallet reports the outcome of a transfer only with a certificate or from the ledger. */
class WalletDishonestGatewayTest {
    private final Shop shop = new Shop(1);
    private final Shop.Device sender = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
    private final List<PaymentRequest> receivedRequests = new ArrayList<>();

    @Test
    void transferThatAGatewayRefusesAndSubmitsLaterIsNeverReportedAsRefused() {
        restartWithGateway(_ -> PaymentOutcome.ofRefusal(RefusalCode.CONFLICT));
        assertThat(sendOrder().isAccepted()).isFalse();

        var client =
                new GatewayClient(shop.simulation.addClientMachine("forwarder").boot());
        shop.simulation.<PaymentOutcome>await(callback -> client.submitPayments(
                shop.testbed.directory.gatewayGroups().getFirst().members().getFirst(),
                List.of(receivedRequests.getFirst()),
                (_, outcome) -> callback.accept(outcome)));
        shop.runBatches(2);

        assertThat(sendOrder().isAccepted()).isTrue();
    }

    @Test
    void refusalIsFinalOnceTheLedgerHasReleasedTheCoins() {
        restartWithGateway(_ -> PaymentOutcome.ofRefusal(RefusalCode.CONFLICT));
        assertThat(sendOrder().isAccepted()).isFalse();
        sender.restartAfterPowerLoss();

        assertThat(sender.synchronizeRepeatedly(15, 1_000).spendable()).isEqualTo(1_000);
        assertThatThrownBy(this::sendOrder).extracting("code").isEqualTo(WalletException.Code.REFUSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptanceWithoutAValidCertificateLeavesATransferPending(boolean hasCertificate) {
        restartWithGateway(payment -> hasCertificate
                ? PaymentOutcome.ofCertificate(new Certificate(payment.signedSpend(), List.of()))
                : PaymentOutcome.ACCEPTED);
        assertThat(sendOrder().isAccepted()).isFalse();
        sender.restartAfterPowerLoss();

        assertThat(sendOrder().isAccepted()).isTrue();
    }

    private Transfer sendOrder() {
        return shop.await(sender.wallet.send(shop.credential.merchant(), 400, "order-1"));
    }

    /** Reopens the wallet with a network file whose only gateway answers with {@code createOutcome}. */
    private void restartWithGateway(Function<Payment, PaymentOutcome> createOutcome) {
        NetworkDirectory original = shop.testbed.directory;
        var gateway = new Endpoint(
                original.gatewayGroups().getFirst().members().getFirst().organization(), "dishonest-gateway", 1);
        shop.simulation
                .addMachine(gateway)
                .boot()
                .getNetwork()
                .register(GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE, (_, payments, responder) -> {
                    receivedRequests.addAll(payments.requests());
                    responder.respond(new AdvisedOutcomes(
                            payments.requests().stream()
                                    .map(PaymentRequest::payment)
                                    .map(createOutcome)
                                    .toList(),
                            AdvisedOutcomes.ADMIT_ALL));
                });
        var directory = new NetworkDirectory(
                original.parameters(),
                original.organizations(),
                original.operators(),
                original.committees(),
                original.ledgerPartitions(),
                List.of(new NetworkDirectory.GatewayGroup(List.of(gateway))),
                List.of());
        shop.await(sender.wallet.awaitDurable());
        sender.machine.losePower();
        sender.wallet = WalletAgent.open(sender.machine.boot(), directory, sender.key, Shop.MANUAL);
    }
}
