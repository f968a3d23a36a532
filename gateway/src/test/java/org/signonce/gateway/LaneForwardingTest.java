package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.gateway.lane.LaneMethods;
import org.signonce.gateway.payment.PaymentOrigin;
import org.signonce.gateway.replication.HomeMethods;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Message;

/** Three lanes in three sites. Gateway i is in site i mod 3. Clients call gateway 0, and the payer's lane has gateways 3 to 5. */
class LaneForwardingTest {
    private final GatewayFixture fixture = new GatewayFixture(5, Map.of(), 3);
    private final Payer payer = createPayer(1);
    private final List<Message> requests = new ArrayList<>();

    @BeforeEach
    void connectSites() {
        fixture.takesForwards = true;
        fixture.simulation
                .getNetwork()
                .delayMessages(
                        message -> findGateway(message.source()) >= 0
                                && findGateway(message.destination()) >= 0
                                && findGateway(message.source()) % 3 != findGateway(message.destination()) % 3,
                        Duration.ofMillis(8));
        fixture.runBatches(12);
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest()) {
                requests.add(message);
            }
        });
    }

    @Test
    void onlyTheLanesGatewayInTheSameSiteAsksTheGuarantors() {
        for (int gateway : new int[] {0, 3, 6}) {
            assertThat(fixture.submitPayment(gateway, createTap())).isEqualTo(PaymentOutcome.ACCEPTED);
        }
        assertThat(listVoteSources()).containsExactly(3);

        assertThat(fixture.submitPayment(8, createTap())).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(listVoteSources()).containsExactly(3, 5);
    }

    @Test
    void gatewayAppliesItsFloorToThePaymentsOfAnotherLane() {
        fixture.reconfigureGateways(Map.of("min_quorum_overlap", 3), 1);
        fixture.runBatches(12);

        assertThat(fixture.submitPayment(0, createTap()).isAccepted()).isFalse();
        assertThat(listVoteSources()).isEmpty();
        assertThat(fixture.submitPayment(1, createTap())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void paymentsOfSeveralClientsShareACall() {
        List<PaymentOutcome> outcomes = startPayments(20, 300);
        fixture.runBatches(1);

        assertThat(outcomes).hasSize(20).containsOnly(PaymentOutcome.ACCEPTED);
        assertThat(listForwardTargets()).containsExactly(3);
    }

    /** The homes answer after the quorum, and at different times. */
    @Test
    void certificatesOfOneBatchShareABundleAlthoughTheirIdsHaveThreeHomes() {
        fixture.simulation
                .getNetwork()
                .delayMessages(
                        message -> message.isRequest() && message.hasMethod(HomeMethods.DECIDE), Duration.ofMillis(2));
        List<PaymentRequest> taps = IntStream.range(0, 3)
                .mapToObj(home -> fixture.createRequest(payer.signPaymentWithHome(home)))
                .toList();
        List<PaymentOutcome> outcomes = new ArrayList<>();

        fixture.client.submitPayments(fixture.getGateway(3), taps, (_, outcome) -> outcomes.add(outcome));
        fixture.runBatches(1);

        assertThat(outcomes).hasSize(3).containsOnly(PaymentOutcome.ACCEPTED);
        assertThat(requests)
                .filteredOn(message -> message.request().method().name().startsWith("ledger.submit_"))
                .hasSize(1);
    }

    @Test
    void transferIsForwardedAndReturnsItsCertificate() {
        Payment transfer = payer.signPayment(new Payee.Account(payer.key.getPublicKey()));

        PaymentOutcome outcome =
                fixture.submitPayment(0, PaymentRequest.ofWallet(transfer, 300).withCertificate());

        assertThat(outcome.certificate()).isNotNull();
        assertThat(listVoteSources()).containsExactly(3);
    }

    @Test
    void refusalsAndPendingReasonsAreRelayed() {
        Payment paid = payer.signPaymentWithHome(0);
        fixture.submitPayment(paid);
        Payment forged = new Payment(payer.signPayment().spend().sign(fixture.merchant), paid.locks());
        fixture.setBehavior(Behavior.FALSE_REFUSALS, 0, 1, 2);

        assertThat(fixture.submitPayment(forged)).isEqualTo(PaymentOutcome.ofRefusal(RefusalCode.INVALID_SIGNATURE));
        assertThat(fixture.submitPayment(0, createTap())).isEqualTo(PaymentOutcome.ofPending(RefusalCode.CONFLICT));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherSiteTakesOverUntilTheGatewayIsBack(boolean isKilled) {
        if (isKilled) {
            fixture.gatewayMachines.get(3).kill();
        } else {
            fixture.gatewayMachines.get(3).pause();
        }

        assertThat(fixture.submitPayment(0, createTap())).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(fixture.submitPayment(0, createTap())).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(listForwardTargets()).containsExactly(3, 4, 4);

        if (isKilled) {
            fixture.startGateway(3);
        } else {
            fixture.gatewayMachines.get(3).resume();
        }
        fixture.runBatches(3);
        assertThat(fixture.submitPayment(0, createTap())).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(listForwardTargets().getLast()).isEqualTo(3);
    }

    @Test
    void anyGatewayServesALaneThatIsDown() {
        fixture.gatewayMachines.subList(3, 6).forEach(machine -> machine.kill());

        assertThat(fixture.submitPayment(0, createTap())).isEqualTo(PaymentOutcome.ACCEPTED);

        assertThat(listVoteSources()).containsExactly(0);
    }

    /** The first attempt is settled, so neither a later attempt's timeout nor its refusal may be the answer. */
    @ParameterizedTest
    @CsvSource({"SILENT, false", "SILENT, true", "UNAVAILABLE, false", "UNAVAILABLE, true"})
    void forwardWithoutAnAnswerIsPending(Behavior laterBehavior, boolean isKilled) {
        fixture.simulation
                .getNetwork()
                .dropMessages(message -> message.source().equals(fixture.getGateway(3))
                        && message.hasMethod(LaneMethods.FORWARD_PAYMENTS));
        fixture.simulation.schedule(Duration.ofMillis(80), () -> {
            fixture.setBehavior(laterBehavior, 0, 1, 2, 3, 4);
            if (isKilled) {
                fixture.gatewayMachines.get(3).kill();
            }
        });

        List<PaymentOutcome> outcomes = startPayments(1, 300);
        fixture.runBatches(5);

        assertThat(outcomes).map(PaymentOutcome::status).containsExactly(PaymentOutcome.Status.PENDING);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);
    }

    @Test
    void forwardWithoutAnAnswerIsPendingAlsoIfTheNextOneMeetsAReversal() {
        Payment payment = payer.signPaymentWithHome(0);
        assertThat(fixture.submitPayment(0, fixture.createRequest(payment))).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(1);
        fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment), true);
        assertThat(fixture.submitPayment(4, fixture.createRequest(payment)))
                .isEqualTo(PaymentOutcome.ofRefusal(RefusalCode.REVERSED));
        fixture.simulation
                .getNetwork()
                .dropMessages(message -> message.source().equals(fixture.getGateway(3))
                        && message.hasMethod(LaneMethods.FORWARD_PAYMENTS));

        assertThat(fixture.submitPayment(0, fixture.createRequest(payment)))
                .isEqualTo(PaymentOutcome.ofPending(RefusalCode.REVERSED));
    }

    @Test
    void forwardWithoutAnAnswerIsPendingAlsoIfTheKeyIsRevokedBeforeTheNextOne() {
        fixture.simulation
                .getNetwork()
                .dropMessages(message -> message.source().equals(fixture.getGateway(3))
                        && message.hasMethod(LaneMethods.FORWARD_PAYMENTS));
        fixture.gateways[4]
                .getTokenAuthority()
                .setRevocations(List.of(new CredentialScope(fixture.merchant.getPublicKey(), 7L)));

        assertThat(fixture.submitPayment(0, createTap()))
                .isEqualTo(PaymentOutcome.ofPending(RefusalCode.UNAUTHENTICATED));
        fixture.runBatches(5);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);
    }

    @Test
    void forwardedReversalWithoutAnAnswerGetsNoFinalRefusalForARevokedKey() {
        Payment payment = payer.signPayment();
        fixture.simulation
                .getNetwork()
                .dropMessages(message -> !message.isRequest() && message.hasMethod(LaneMethods.FORWARD_REVERSALS));
        fixture.simulation.schedule(
                Duration.ofMillis(200),
                () -> fixture.gateways[0]
                        .getTokenAuthority()
                        .setRevocations(List.of(new CredentialScope(fixture.merchant.getPublicKey(), 7L))));

        assertThat(fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment))
                        .refusal())
                .isEqualTo(RefusalCode.UNAVAILABLE);
        fixture.runBatches(5);
        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }

    @Test
    void slowPaymentCausesNoFurtherAttempt() {
        fixture.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(220));

        assertThat(fixture.submitPayment(0, createTap())).isEqualTo(PaymentOutcome.ACCEPTED);

        assertThat(listForwardTargets()).containsExactly(3);
    }

    @Test
    void refusalForOverloadCausesOneFurtherAttemptUntilTheWholeLaneHasRefused() {
        fixture.reconfigureGateways(Map.of("min_payments_in_flight", 4, "max_payments_in_flight", 4));
        fixture.runBatches(12);

        List<PaymentOutcome> outcomes = startPayments(40, 300);
        for (int round = 0; round < 3; round++) {
            fixture.simulation.runFor(Duration.ofMillis(300));
            startPayments(40, 300);
        }
        fixture.simulation.runFor(Duration.ofMillis(300));

        assertThat(outcomes)
                .hasSize(40)
                .containsOnly(PaymentOutcome.ACCEPTED, PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED));
        assertThat(listForwardTargets()).containsExactly(3, 4, 5, 3, 3);
        assertThat(listVoteSources()).containsExactly(3, 4, 5);
    }

    @Test
    void reversalIsCompletedByItsLane() {
        Payment payment = payer.signPayment();

        SettlementOutcome outcome = fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment), true);

        assertThat(outcome.state()).isEqualTo(SettlementOutcome.State.VOIDED);
        assertThat(listVoteSources()).containsExactly(3);
    }

    @Test
    void reversalIsNotForwardedWhileTheWholeLaneRefusesPayments() {
        fixture.reconfigureGateways(Map.of("min_payments_in_flight", 4, "max_payments_in_flight", 4));
        fixture.runBatches(12);
        for (int round = 0; round < 3; round++) {
            startPayments(40, 300);
            fixture.simulation.runFor(Duration.ofMillis(300));
        }

        SettlementOutcome outcome =
                fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payer.signPayment()), true);

        assertThat(outcome.state()).isEqualTo(SettlementOutcome.State.VOIDED);
        assertThat(requests).noneMatch(message -> message.hasMethod(LaneMethods.FORWARD_REVERSALS));

        fixture.simulation.runFor(Duration.ofSeconds(3));
        fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payer.signPayment()), true);
        assertThat(requests).anyMatch(message -> message.hasMethod(LaneMethods.FORWARD_REVERSALS));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reversalDependsOnNoGatewayOfItsLane(boolean isCutOffFromLedger) {
        for (int gateway = 3; gateway < 6; gateway++) {
            Endpoint endpoint = fixture.getGateway(gateway);
            if (isCutOffFromLedger) {
                fixture.ledgerMachines.forEach(
                        ledger -> fixture.simulation.getNetwork().blockLink(endpoint, ledger.getEndpoint()));
            } else {
                fixture.gatewayMachines.get(gateway).pause();
            }
        }

        SettlementOutcome outcome =
                fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payer.signPayment()), true);
        fixture.runBatches(3);

        assertThat(outcome.state()).isEqualTo(SettlementOutcome.State.VOIDED);
        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }

    @Test
    void paymentBypassesALaneWithoutARouteToTheGuarantors() {
        Payer otherLanePayer = createPayer(0);
        for (int gateway = 3; gateway < 6; gateway++) {
            Endpoint endpoint = fixture.getGateway(gateway);
            fixture.guarantors.forEach(
                    guarantor -> fixture.simulation.getNetwork().blockLink(endpoint, guarantor.endpoint));
        }
        for (int second = 0; second < 30; second++) {
            startPayments(10, 300);
            fixture.runBatches(1);
        }

        PaymentOutcome outcome = fixture.submitPayment(0, createTap());

        assertThat(fixture.submitPayment(otherLanePayer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        expectFailure(
                "gateways keep forwarding payments to a lane that reaches no guarantor",
                () -> assertThat(outcome).isEqualTo(PaymentOutcome.ACCEPTED));
    }

    private Payer createPayer(int lane) {
        return Stream.generate(fixture::createPayer)
                .filter(candidate -> fixture.directory.getGatewayGroupIndex(candidate
                                .signRange(new Payee.Account(fixture.merchant.getPublicKey()), 0, 1)
                                .spend()
                                .partitionKey())
                        == lane)
                .findFirst()
                .orElseThrow();
    }

    private PaymentRequest createTap() {
        return fixture.createRequest(payer.signPaymentWithHome(0));
    }

    /** Calls gateway 0 as its HTTP server does, which shows the outcome without a client's timeout. */
    private List<PaymentOutcome> startPayments(int count, int timeoutMillis) {
        List<PaymentOutcome> outcomes = new ArrayList<>();
        long nowNanos = fixture.environmentsByGateway.get(0).getMonotonicNanos();
        for (int connectionId = 0; connectionId < count; connectionId++) {
            fixture.gateways[0]
                    .getPaymentForwarder()
                    .submitPayment(
                            new PaymentOrigin(connectionId, nowNanos, PaymentOrigin.UNSTATED_PERCENT),
                            createTap().withTimeoutMillis(timeoutMillis),
                            outcomes::add);
        }
        return outcomes;
    }

    private List<Integer> listVoteSources() {
        return requests.stream()
                .filter(message -> message.destination().host().startsWith("operator")
                        && !message.request().method().name().contains("routing"))
                .map(message -> findGateway(message.source()))
                .distinct()
                .toList();
    }

    private List<Integer> listForwardTargets() {
        return requests.stream()
                .filter(message -> message.hasMethod(LaneMethods.FORWARD_PAYMENTS)
                        && !message.decodeRequest(LaneMethods.FORWARD_PAYMENTS).isEmpty())
                .map(message -> findGateway(message.destination()))
                .toList();
    }

    /** Returns -1 for another machine. */
    private int findGateway(Endpoint endpoint) {
        return IntStream.range(0, fixture.gateways.length)
                .filter(index -> fixture.getGateway(index).equals(endpoint))
                .findFirst()
                .orElse(-1);
    }
}
