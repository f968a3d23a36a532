package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.SettlementOutcome.State;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Network;

/** A binary reversal must name its tap. */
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
    void retiredMethod401ReversesNothing() {
        var fixture = new GatewayFixture(3);
        Payment purchase = fixture.createPayer().signPayment();
        assertThat(fixture.submitPayment(purchase).isAccepted()).isTrue();
        var unnamedReversal = new Method<>(
                401,
                "gateway.reverse_payments",
                Access.PUBLIC,
                Codec.of(ReversalRequest::readFrom).toListCodec("batch size", 1),
                Empty.CODEC);

        assertThat(callGateway(fixture, unnamedReversal, List.of(new ReversalRequest(fixture.terminal, purchase))))
                .isInstanceOfSatisfying(
                        CallResult.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNKNOWN_METHOD));
        fixture.runBatches(3);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(GatewayFixture.PRICE);
    }

    private static <Q, R> CallResult<R> callGateway(GatewayFixture fixture, Method<Q, R> method, Q request) {
        Network network = fixture.simulation.addClientMachine("caller").boot().getNetwork();
        return fixture.simulation.await(callback ->
                network.call(fixture.getGateway(0), method, request, GatewayFixture.LONG_TIMEOUT, callback));
    }
}
