package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentLookup;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedMachine;

/** A lookup by payment ID never presents a spend that the shopper has settled under that ID as the tap's. */
class TapLookupTest {
    private static final int OTHER_GROUP = 3;

    private final GatewayFixture fixture = new GatewayFixture(60, Map.of(), 2);
    private final Payer payer = fixture.createPayer();
    private final Payment tap = payer.signPayment();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void voidedTapIsAmbiguousBesideASpendThatItsShopperHasSettled(boolean hasOtherSpend) {
        reverseTap();
        if (hasOtherSpend) {
            settleDirectly(signOneUnit());
        }

        if (hasOtherSpend) {
            assertThat(findTap(OTHER_GROUP)).isInstanceOfSatisfying(CallResult.Failure.class, failure -> {
                assertThat(failure.code()).isEqualTo(ErrorCode.FAILED_PRECONDITION);
                assertThat(failure.message()).contains("2 spends", tap.id().toString());
            });
        } else {
            assertThat(findTap(OTHER_GROUP).getOrThrow()).isEqualTo(tap.spend());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherSpendIsNotFoundWhileTheAcceptedOneIsInAnOutbox(boolean isOtherSpendVoided) {
        Payment other = signOneUnit();
        if (isOtherSpendVoided) {
            fixture.submitOperation(new Operation.Reverse(other.spend()), fixture.merchant, Outcome.VOIDED);
        } else {
            settleDirectly(other);
        }
        Cancellable loss = fixture.dropMethods("ledger.submit_certificates");
        assertThat(fixture.submitPayment(tap)).isEqualTo(PaymentOutcome.ACCEPTED);

        assertFailure(findTap(0), ErrorCode.NOT_FOUND);
        assertFailure(findTap(OTHER_GROUP), ErrorCode.NOT_FOUND);

        loss.cancel();
        fixture.runBatches(15);
        assertFailure(findTap(0), ErrorCode.FAILED_PRECONDITION);
    }

    @Test
    void voidedSpendIsNotShownWhileTheHoldersOfTheAcceptedOneArePaused() {
        Payment voided = payer.signPaymentWithHome(0);
        fixture.reversePayment(0, new ReversalRequest(fixture.terminal, voided));
        fixture.runBatches(2);
        fixture.dropMethods("ledger.submit_certificates");
        assertThat(fixture.submitPayment(payer.signAgain(voided))).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(1);
        fixture.gatewayMachines.subList(0, 2).forEach(SimulatedMachine::pause);

        assertFailure(findTap(2, voided), ErrorCode.UNAVAILABLE);
    }

    @Test
    void acceptedTapIsFoundAlthoughItsShopperHasSettledItFirst() {
        settleDirectly(tap);
        assertThat(fixture.submitPayment(tap)).isEqualTo(PaymentOutcome.ACCEPTED);

        assertThat(findTap(OTHER_GROUP).getOrThrow()).isEqualTo(tap.spend());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lastRunningGatewayFindsAnAcceptedTapButNoVoidedOne(boolean isVoided) {
        if (isVoided) {
            reverseTap();
        } else {
            assertThat(fixture.submitPayment(tap)).isEqualTo(PaymentOutcome.ACCEPTED);
        }
        killAllButFirstGateway();

        if (isVoided) {
            assertFailure(findTap(0), ErrorCode.UNAVAILABLE);
        } else {
            assertThat(findTap(0).getOrThrow()).isEqualTo(tap.spend());
        }
    }

    @Test
    void voidedTapIsFoundWhileAGroupThatIsNotItsHomeIsDown() {
        Payment voided = payer.signPaymentWithHome(0);
        fixture.reversePayment(0, new ReversalRequest(fixture.terminal, voided));
        fixture.runBatches(2);
        fixture.gatewayMachines.stream().skip(OTHER_GROUP).forEach(SimulatedMachine::kill);

        assertThat(findTap(0, voided).getOrThrow()).isEqualTo(voided.spend());
    }

    @Test
    void spendThatItsShopperHasSettledIsNotShownWithoutTheHome() {
        settleDirectly(signOneUnit());
        killAllButFirstGateway();

        assertFailure(findTap(0), ErrorCode.UNAVAILABLE);
    }

    @Test
    void spendThatItsShopperHasSettledIsNotShownBeforeTheTapReachesAGateway() {
        Payment other = signOneUnit();
        settleDirectly(other);

        assertThat(findTap(0)).isInstanceOfSatisfying(CallResult.Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(ErrorCode.FAILED_PRECONDITION);
            assertThat(failure.message()).contains(other.id().toString(), "no gateway settled it");
        });
    }

    /** A home that was never asked answers like one whose idempotency window has passed. */
    @Test
    void tapThatAGatewayHasSettledIsFoundWithoutAnAssignment() {
        LedgerClient gatewayClient = new LedgerClient(
                fixture.simulation
                        .addMachine(new Endpoint(fixture.getGateway(0).organization(), "submitter", 1))
                        .boot(),
                fixture.directory);
        CallResult<List<Decision>> result = fixture.simulation.await(
                callback -> gatewayClient.submitCertificates(List.of(fixture.keys.certify(tap, 0, 1, 2)), callback));
        assertThat(result.getOrThrow().getFirst().outcome()).isEqualTo(Outcome.SETTLED);

        assertThat(findTap(OTHER_GROUP).getOrThrow()).isEqualTo(tap.spend());
    }

    private void killAllButFirstGateway() {
        fixture.runBatches(2);
        fixture.gatewayMachines.stream().skip(1).forEach(SimulatedMachine::kill);
    }

    private Payment signOneUnit() {
        Spend spend = tap.spend();
        List<Input> inputs = List.of(new Input(spend.inputs().getFirst().lockId(), 10 * PRICE, 1));
        Spend other = new Spend(fixture.keys.networkId, spend.owner(), 0, inputs, spend.payee(), spend.paymentId());
        return new Payment(other.sign(payer.key), tap.locks());
    }

    private void reverseTap() {
        assertThat(fixture.reversePayment(0, new ReversalRequest(fixture.terminal, tap))
                        .isReversed())
                .isTrue();
        fixture.runBatches(2);
    }

    private void settleDirectly(Payment payment) {
        CallResult<List<Decision>> result = fixture.simulation.await(callback ->
                fixture.ledger.submitCertificates(List.of(fixture.keys.certify(payment, 0, 1, 2)), callback));
        assertThat(result.getOrThrow().getFirst().outcome()).isEqualTo(Outcome.SETTLED);
    }

    private CallResult<Spend> findTap(int gatewayIndex) {
        return findTap(gatewayIndex, tap);
    }

    private CallResult<Spend> findTap(int gatewayIndex, Payment payment) {
        return fixture.simulation.await(callback -> fixture.client.findPayment(
                fixture.getGateway(gatewayIndex),
                new PaymentLookup(fixture.terminal, payment.spend().paymentId()),
                GatewayFixture.LONG_TIMEOUT,
                callback));
    }

    private static void assertFailure(CallResult<Spend> result, ErrorCode expectedCode) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        CallResult.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}
