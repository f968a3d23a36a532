package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.SettlementOutcome.State;
import org.signonce.protocol.api.gateway.SettlementOutcomeV1;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Network;

/** The binary reversal method that names the tap, and that of version 1. */
class ReversalMethodsTest {
    @Test
    void onlyTheSpendOfTheNamedTapIsReversed() {
        var fixture = new GatewayFixture(1);
        GatewayFixture.Payer payer = fixture.createPayer();
        Payment purchase = payer.signPayment();
        Payment failed = payer.signPayment();
        assertThat(fixture.submitPayment(purchase).isAccepted()).isTrue();
        List<NamedReversal> reversals = List.of(
                new NamedReversal(failed.spend().paymentId(), new ReversalRequest(fixture.terminal, purchase), false),
                new NamedReversal(failed.spend().paymentId(), new ReversalRequest(fixture.terminal, failed), false));

        assertThat(callGateway(fixture, GatewayMethods.REVERSE_PAYMENTS, reversals)
                        .getOrThrow())
                .containsExactly(
                        SettlementOutcome.ofRefusal(RefusalCode.WRONG_PAYMENT_ID),
                        SettlementOutcome.ofState(State.VOIDED));
        fixture.runBatches(3);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(GatewayFixture.PRICE);
        assertThat(fixture.getBalance(payer.key)).isEqualTo(GatewayFixture.PRICE);
    }

    @Test
    void version1IsServedByDefault() {
        var fixture = new GatewayFixture(2);
        var request =
                new ReversalRequest(fixture.terminal, fixture.createPayer().signPayment());

        assertThat(callGateway(fixture, GatewayMethods.REVERSE_PAYMENTS_V1, List.of(request))
                        .getOrThrow())
                .containsExactly(new SettlementOutcomeV1(State.VOIDED, null, 0));
    }

    @Test
    void version1IsRefusedRetryablyIfNamedReversalsAreRequired() {
        var fixture = new GatewayFixture(3, Map.of("require_named_reversals", true));
        Payment payment = fixture.createPayer().signPayment();
        var request = new ReversalRequest(fixture.terminal, payment);

        assertThat(callGateway(fixture, GatewayMethods.REVERSE_PAYMENTS_V1, List.of(request)))
                .isInstanceOfSatisfying(
                        CallResult.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        assertThat(fixture.getSpendStatus(payment).reversal()).isNull();
        assertThat(fixture.reversePayment(0, request).state()).isEqualTo(State.VOIDED);
    }

    private static <Q, R> CallResult<R> callGateway(GatewayFixture fixture, Method<Q, R> method, Q request) {
        Network network = fixture.simulation.addClientMachine("caller").boot().getNetwork();
        return fixture.simulation.await(callback ->
                network.call(fixture.getGateway(0), method, request, GatewayFixture.LONG_TIMEOUT, callback));
    }
}
