package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.gateway.CoinUseRequest;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.ReleaseOutcome;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.api.ledger.CoinUse;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Network;

/** A terminal learns the cause of a conflict from the ledger, however old that cause is. */
class CoinUseTest {
    private final GatewayFixture fixture = new GatewayFixture(66, Map.of(), 1);
    private final GatewayFixture.Payer payer = fixture.createPayer();
    private final Network network =
            fixture.simulation.addClientMachine("till").boot().getNetwork();
    private final Payment tap = payer.signPayment();

    @ParameterizedTest
    @EnumSource
    void causeOutlastsTheGuarantorsRecordsAndTheReversal(CoinUse expectedUse) {
        switch (expectedUse) {
            case SPENT ->
                assertThat(fixture.submitPayment(payer.signConflict(tap))).isEqualTo(PaymentOutcome.ACCEPTED);
            case RELEASED -> releaseCoins();
            case NONE -> {}
        }
        fixture.simulation.runFor(Duration.ofSeconds(90));
        assertThat(getCoinUse(tap.signedSpend()).getOrThrow()).isEqualTo(expectedUse);

        fixture.reversePayment(0, new ReversalRequest(fixture.terminal, tap));
        fixture.runBatches(3);
        assertThat(getCoinUse(tap.signedSpend()).getOrThrow()).isEqualTo(expectedUse);
    }

    @Test
    void spendThatTheOwnerHasNotSignedRevealsNothing() {
        releaseCoins();

        assertThat(getCoinUse(new SignedSpend(
                        tap.spend(), payer.signPayment().signedSpend().signature())))
                .extracting("code")
                .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }

    private void releaseCoins() {
        Input input = tap.spend().inputs().getFirst();
        ReleaseOrder order = ReleaseOrder.sign(
                fixture.keys.networkId, tap.locks().getFirst(), input.offset(), input.amount(), payer.key);
        assertThat(callGateway(GatewayMethods.RELEASE_COINS, List.of(order)).getOrThrow())
                .containsExactly(ReleaseOutcome.CONSUMED);
    }

    private CallResult<CoinUse> getCoinUse(SignedSpend signedSpend) {
        return callGateway(GatewayMethods.GET_COIN_USE, new CoinUseRequest(fixture.terminal, signedSpend));
    }

    private <Q, R> CallResult<R> callGateway(Method<Q, R> method, Q request) {
        return fixture.simulation.await(callback ->
                network.call(fixture.getGateway(0), method, request, GatewayFixture.LONG_TIMEOUT, callback));
    }
}
