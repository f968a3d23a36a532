package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.ledger.LedgerConfig;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payment;
import org.signonce.protocol.SignedHeader;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

/** What a gateway does with the ledger's decisions on its certificates. */
class LedgerReceiptTest {
    private final GatewayFixture fixture = new GatewayFixture(131);

    /** The lock has a valid proof before the ledger holds it, which is how a lagging partition looks to a gateway. */
    @Test
    void certificateIsKeptWhileTheLedgerDoesNotKnowItsLock() {
        SigningKey owner = fixture.keys.createKey();
        LockTerms terms = new LockTerms(
                owner.getPublicKey(), 0, fixture.simulation.getWallMillis() + GatewayFixture.LOCK_LIFETIME_MILLIS);
        SignedOperation funding = fixture.ledger.signOperation(
                new Operation.FundLocks(List.of(new LockOrder(terms, PRICE))), fixture.keys.issuerKey);
        Payer payer = fixture
        .new Payer(
                owner,
                fixture.keys.prove(
                        funding.getFundedLocks(fixture.keys.networkId).getFirst(), SignedHeader.Status.CONFIRMED));
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(3);
        assertThat(fixture.gateways[0].getStatus()).containsEntry("outbox_entries", 1);

        fixture.ledger.submitOperation(funding, CallResult::getOrThrow);
        fixture.runBatches(5);

        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);
        assertThat(fixture.gateways[0].getStatus()).containsEntry("outbox_entries", 0);
    }

    /** The ledger takes one submission of each connection at a time. */
    @Test
    void backlogOfSmallBundlesDrainsThroughAnOverloadedLedgerInFewCalls() {
        int paymentCount = 900;
        Payer payer = fixture.createPayer();
        fixture.stopLedger();
        for (int index = 0; index < paymentCount; index++) {
            assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        }
        AtomicInteger refusedCount = new AtomicInteger();
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.reply() instanceof CallResult.Failure<?> failure && failure.code() == ErrorCode.OVERLOADED) {
                refusedCount.incrementAndGet();
            }
        });

        fixture.ledgerConfig = new LedgerConfig(0, 2 << 10, 0, 0);
        fixture.startLedger();
        fixture.runBatches(3);

        assertThat(fixture.gateways)
                .allSatisfy(gateway -> assertThat(gateway.getStatus()).containsEntry("outbox_entries", 0));
        assertThat(refusedCount.get()).isBetween(1, paymentCount / 2);
        fixture.runBatches(2);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(paymentCount * PRICE);
    }

    @Test
    void backlogDrainsInFewCallsAfterTimeouts() {
        int paymentCount = 300;
        Payer payer = fixture.createPayer();
        var loss = fixture.dropMethods("ledger.submit_certificates");
        for (int index = 0; index < paymentCount; index++) {
            assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        }
        fixture.runBatches(10);
        AtomicInteger callCount = new AtomicInteger();
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.request().method().name().equals("ledger.submit_certificates")) {
                callCount.incrementAndGet();
            }
        });

        loss.cancel();
        fixture.runBatches(10);

        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(paymentCount * PRICE);
        assertThat(callCount.get()).isBetween(1, paymentCount / 4);
    }

    /** Each claim is accepted by two gateways, and the ledger's outage makes the peers submit their copies too. */
    @Test
    void groupCountsEachClaimOnce() {
        Payer payer = fixture.createPayer();
        List<Payment> settled = Stream.generate(payer::signPayment).limit(10).toList();
        List<Certificate> certificates = settled.stream()
                .map(payment -> fixture.keys.certify(payment, 0, 3, 4))
                .toList();
        fixture.simulation.<CallResult<List<Decision>>>await(
                callback -> fixture.ledger.submitCertificates(certificates, callback));
        fixture.stopLedger();
        for (Payment payment : settled) {
            PaymentRequest request = fixture.createRequest(payer.signConflict(payment));
            assertThat(fixture.submitPayment(0, request)).isEqualTo(PaymentOutcome.ACCEPTED);
            assertThat(fixture.submitPayment(1, request)).isEqualTo(PaymentOutcome.ACCEPTED);
        }
        fixture.runBatches(2);

        fixture.startLedger();
        fixture.runBatches(5);

        assertThat(fixture.metricsByGateway.values().stream()
                        .mapToDouble(metrics ->
                                metrics.collectSamples().get("signonce_gateway_settlements_total{outcome=\"claimed\"}"))
                        .sum())
                .isEqualTo(10);
    }
}
