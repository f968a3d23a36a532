package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.NetworkId;

class UndecidedCertificateTest {
    @Test
    void certificateWithoutAFinalDecisionIsKeptAndFillsNoOutbox() {
        GatewayFixture fixture = new GatewayFixture(176, Map.of("max_outbox_bytes", 20_000));
        GatewayFixture.Payer payer = fixture.createPayer();
        Payment undecided = payer.signPayment();
        NetworkId networkId = fixture.keys.networkId;
        fixture.stopLedger();
        fixture.ledgerMachines.forEach(machine -> machine.boot()
                .getNetwork()
                .register(LedgerMethods.SUBMIT_CERTIFICATES, (_, bundle, responder) -> {
                    List<Decision> decisions = CertificateBundle.readSpends(new ByteReader(networkId, bundle)).stream()
                            .map(spend -> new Decision(
                                    spend.id().equals(undecided.id()) ? Outcome.UNKNOWN_LOCK : Outcome.SETTLED, 1))
                            .toList();
                    responder.respond(Receipt.sign(
                            networkId, Receipt.hashSubmission(networkId, bundle), decisions, fixture.keys.ledgerKey));
                }));
        assertThat(fixture.submitPayment(undecided)).isEqualTo(PaymentOutcome.ACCEPTED);

        for (int count = 0; count < 100; count++) {
            assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
            fixture.runBatches(1);
        }

        fixture.stopLedger();
        fixture.restartGateway(0, true);
        fixture.startLedger();
        fixture.runBatches(5);
        assertThat(fixture.getSpendStatus(undecided).certificate()).isNotNull();
    }

    @Test
    void reversalThatCannotCompleteIsKeptAndFillsNoOutbox() {
        GatewayFixture fixture = new GatewayFixture(178, Map.of("max_outbox_bytes", 20_000));
        fixture.submitOperation(
                new Operation.RegisterCommittee(new Committee(1, fixture.keys.committee.operators(), 4)),
                fixture.keys.issuerKey);
        fixture.runBatches(2);
        GatewayFixture.Payer blocked = fixture.createPayer(1, GatewayFixture.LOCK_LIFETIME_MILLIS);
        GatewayFixture.Payer payer = fixture.createPayer();
        fixture.setBehavior(ScriptedGuarantor.Behavior.UNAVAILABLE, 0, 1);

        for (int count = 0; count < 200; count++) {
            Payment payment = (count == 0 ? blocked : payer).signPayment();
            assertThat(fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment))
                            .isReversed())
                    .isTrue();
        }

        fixture.restartGateway(0, true);
        fixture.restartGateway(1, false);
        fixture.setBehavior(ScriptedGuarantor.Behavior.HONEST, 0, 1);
        fixture.runBatches(8);
        assertThat(fixture.getBalance(blocked.key)).isEqualTo(GatewayFixture.PRICE);
    }
}
