package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;
import static org.signonce.gateway.GatewayFixture.TIMEOUT_MILLIS;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.signonce.client.receiver.CertificateRequest;
import org.signonce.client.receiver.CollectionResult;
import org.signonce.client.receiver.PaymentTerms;
import org.signonce.client.receiver.Receiver;
import org.signonce.client.receiver.ReceiverOptions;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedHeader;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** What a gateway accepts and refuses. Times are virtual. */
class PaymentTest {
    private final GatewayFixture fixture = new GatewayFixture(1);
    private final Payer payer = fixture.createPayer();

    @Test
    void acceptedPaymentIsSettledOnceHoweverOftenItIsSent() {
        PaymentRequest request = fixture.createRequest(payer.signPayment());

        for (int gatewayIndex : new int[] {0, 0, 1, 2}) {
            assertThat(fixture.submitPayment(gatewayIndex, request)).isEqualTo(PaymentOutcome.ACCEPTED);
        }

        fixture.runBatches(2);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);
        assertThat(fixture.gateways)
                .allMatch(node -> node.getStatus().get("outbox_entries").equals(0));
    }

    @Test
    void returnedCertificateHasAQuorum() {
        Payment payment = payer.signPayment();

        Certificate certificate = fixture.submitPayment(
                        0, fixture.createRequest(payment).withCertificate())
                .certificate();

        assertThat(certificate.id()).isEqualTo(payment.id());
        assertThat(SpendValidator.countVotes(certificate, fixture.keys.committee))
                .isEqualTo(3);
    }

    @Test
    void unauthorizedRequestsAreRefusedBeforeAnyOperatorIsAsked() {
        Payment payment = payer.signPayment();
        PublicKey merchant = fixture.merchant.getPublicKey();
        PublicKey otherMerchant = fixture.keys.createKey().getPublicKey();

        assertRefused(PaymentRequest.ofWallet(payment, TIMEOUT_MILLIS), RefusalCode.UNAUTHENTICATED);
        assertRefused(new GatewayCredential(merchant, 7, Hash.ZERO), payment, RefusalCode.UNAUTHENTICATED);
        assertRefused(
                new GatewayCredential(merchant, -1, fixture.terminal.token()), payment, RefusalCode.UNAUTHENTICATED);
        assertRefused(fixture.tokens.issueTerminalCredential(merchant, 8), payment, RefusalCode.WRONG_PAYMENT_ID);
        assertRefused(fixture.tokens.issueTerminalCredential(otherMerchant, 7), payment, RefusalCode.WRONG_PAYEE);
        assertRefused(
                PaymentRequest.ofTerminal(fixture.terminal, payment, PRICE + 1, TIMEOUT_MILLIS),
                RefusalCode.WRONG_AMOUNT);
        assertThat(fixture.countRequestedVotes()).isZero();
    }

    @Test
    void invalidPaymentsAreRefusedBeforeAnyOperatorIsAsked() {
        Payment payment = payer.signPayment();
        ProvenLock unconfirmed = fixture.keys.prove(payer.lock.lock(), SignedHeader.Status.SEALED);

        assertRefused(fixture.terminal, forgeSignature(payment), RefusalCode.INVALID_SIGNATURE);
        assertRefused(
                fixture.terminal,
                new Payment(payment.signedSpend(), List.of(unconfirmed)),
                RefusalCode.INVALID_LOCK_PROOF);
        assertRefused(
                fixture.terminal,
                payer.signRange(payment.spend().payee(), GatewayFixture.LOCK_AMOUNT - 1, 2),
                RefusalCode.RANGE_OUT_OF_BOUNDS);
        assertThat(fixture.countRequestedVotes()).isZero();
    }

    @Test
    void forgedCopyDoesNotDecideTheValidPayment() {
        Payment payment = payer.signPayment();

        assertThat(submitTogether(forgeSignature(payment), payment))
                .containsExactly(PaymentOutcome.ofRefusal(RefusalCode.INVALID_SIGNATURE), PaymentOutcome.ACCEPTED);
    }

    @Test
    void onlyOneOfTwoConflictingSpendsIsAccepted() {
        Payment payment = payer.signPayment();

        assertThat(submitTogether(payment, payer.signConflict(payment), payer.signPayment()))
                .containsExactly(
                        PaymentOutcome.ACCEPTED,
                        PaymentOutcome.ofRefusal(RefusalCode.CONFLICT),
                        PaymentOutcome.ACCEPTED);
    }

    @Test
    void impossibleQuorumIsRefusedWithoutWaitingForSilentOperators() {
        fixture.setBehavior(Behavior.UNAVAILABLE, 0, 1, 2);
        fixture.setBehavior(Behavior.SILENT, 3, 4);
        long startMillis = fixture.getNowMillis();

        assertRefused(fixture.terminal, payer.signPayment(), RefusalCode.QUORUM_UNAVAILABLE);

        assertThat(fixture.getNowMillis() - startMillis).isLessThan(15);
    }

    @Test
    void lateQuorumIsNeverSubmitted() {
        fixture.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(400));
        Payment payment = payer.signPayment();

        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.TIMED_OUT);

        fixture.runBatches(3);
        assertThat(fixture.watchtowers.getFirst().getVoters(payment.id())).hasSize(5);
        assertThat(fixture.getSpendStatus(payment).certificate()).isNull();
    }

    @Test
    void slowPaymentDoesNotHoldBackItsNeighbourAndIsStillAccepted() {
        Payment slow = payer.signPayment();
        Payment fast = payer.signPayment();
        fixture.guarantors.get(4).delay = Duration.ofMillis(200);
        List<PaymentRequest> requests = List.of(
                new PaymentRequest(fixture.terminal, slow, PRICE, TIMEOUT_MILLIS, 2, false),
                fixture.createRequest(fast));
        long startMillis = fixture.getNowMillis();
        long[] acceptMillis = new long[2];

        fixture.client.submitPayments(fixture.getGateway(0), requests, (index, outcome) -> {
            assertThat(outcome).isEqualTo(PaymentOutcome.ACCEPTED);
            acceptMillis[index] = fixture.getNowMillis() - startMillis;
        });
        fixture.runBatches(1);

        assertThat(acceptMillis[0]).isBetween(200L, 240L);
        assertThat(acceptMillis[1]).isBetween(1L, 60L);
        assertThat(fixture.countRequestedVotes()).isEqualTo(10);
    }

    @Test
    void spendToANewLockIsPendingUntilARetrySucceeds() {
        LockTerms terms = payer.lock.lock().terms();
        PaymentRequest request = PaymentRequest.ofWallet(payer.signPayment(new Payee.NewLock(terms)), TIMEOUT_MILLIS);
        fixture.setBehavior(Behavior.SILENT, 0, 1, 2);
        assertThat(fixture.submitPayment(0, request)).isEqualTo(PaymentOutcome.PENDING);

        fixture.setBehavior(Behavior.HONEST, 0);
        fixture.runBatches(1);

        assertThat(fixture.submitPayment(0, request)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(2);
        assertThat(fixture.getSpendStatus(request.payment()).certificate().outcome())
                .isEqualTo(Outcome.SETTLED);
    }

    @Test
    void paymentsContinueWithoutTheLedgerAndSettleWhenItReturns() {
        fixture.stopLedger();
        for (int count = 0; count < 20; count++) {
            assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
            fixture.runBatches(1);
        }

        fixture.startLedger();

        fixture.runBatches(4);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(20 * PRICE);
    }

    @Test
    void receiverLibraryChecksTheTermsAndCollectsACertificateWithoutAGateway() {
        Receiver receiver = new Receiver(
                fixture.simulation.addClientMachine("shop").boot(), fixture.directory, ReceiverOptions.DEFAULTS);
        Payment payment = payer.signPayment();
        Payee payee = payment.spend().payee();
        PaymentId paymentId = payment.spend().paymentId();
        Function<PaymentTerms, CollectionResult<CertificateRequest>> receive = asked -> fixture.simulation.await(
                callback -> receiver.receivePayment(payment, asked, () -> 0, GatewayFixture.LONG_TIMEOUT, callback));
        Function<PaymentTerms, RefusalCode> getRefusal =
                receive.andThen(result -> ((CollectionResult.Refused<?>) result).code());
        PaymentTerms terms = new PaymentTerms(payee, PRICE, paymentId);
        assertThat(getRefusal.apply(terms)).isEqualTo(RefusalCode.NO_TIME_BOUND);
        receiver.start();
        fixture.runBatches(1);

        assertThat(getRefusal.apply(new PaymentTerms(new Payee.Account(payer.key.getPublicKey()), PRICE, paymentId)))
                .isEqualTo(RefusalCode.WRONG_PAYEE);
        assertThat(getRefusal.apply(new PaymentTerms(payee, PRICE - 1, paymentId)))
                .isEqualTo(RefusalCode.WRONG_AMOUNT);
        assertThat(getRefusal.apply(new PaymentTerms(payee, PRICE, new PaymentId(7, 0, 0))))
                .isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
        Certificate certificate = ((CollectionResult.Certified<?>) receive.apply(terms)).certificate();
        assertThat(SpendValidator.countVotes(certificate, fixture.keys.committee))
                .isEqualTo(3);
    }

    private Payment forgeSignature(Payment payment) {
        return new Payment(payment.spend().sign(fixture.merchant), payment.locks());
    }

    private PaymentOutcome[] submitTogether(Payment... payments) {
        PaymentOutcome[] outcomes = new PaymentOutcome[payments.length];
        List<PaymentRequest> requests =
                Arrays.stream(payments).map(fixture::createRequest).toList();
        fixture.client.submitPayments(fixture.getGateway(0), requests, (index, outcome) -> outcomes[index] = outcome);
        fixture.runBatches(1);
        return outcomes;
    }

    private void assertRefused(GatewayCredential credential, Payment payment, RefusalCode expected) {
        assertRefused(
                PaymentRequest.ofTerminal(credential, payment, payment.spend().amount(), TIMEOUT_MILLIS), expected);
    }

    private void assertRefused(PaymentRequest request, RefusalCode expected) {
        assertThat(fixture.submitPayment(0, request)).isEqualTo(PaymentOutcome.ofRefusal(expected));
    }
}
