package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.dispatch.PaymentDispatcher;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.rpc.Endpoint;

class PaymentDispatcherTest {
    private static final int TIMEOUT_MILLIS = 300;
    private static final PaymentOutcome OVERLOADED = PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED);

    private final DispatchFixture fixture = new DispatchFixture(1, 1);
    private final ScriptedGateways gateways = fixture.gateways;
    private final PaymentDispatcher dispatcher = new PaymentDispatcher(fixture.environment, fixture.router, 100);

    @Test
    void repeatsElsewhereWhatOnlyOneGatewayRefusesForOverload() {
        gateways.outcomeByGateway.put(fixture.selectGateway(), OVERLOADED);

        assertThat(dispatchPayment()).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(gateways.submissions).hasSize(2);
    }

    @Test
    void doesNotRepeatARefusalForOverloadAfterAFailedTap() {
        gateways.paymentOutcome = OVERLOADED;
        assertThat(dispatchPayment()).isEqualTo(OVERLOADED);
        assertThat(gateways.submissions).hasSize(2);
        gateways.submissions.clear();

        assertThat(dispatchPayment()).isEqualTo(OVERLOADED);
        assertThat(gateways.submissions).hasSize(1);
    }

    @Test
    void repeatsElsewhereWhatAGatewayRefusesAsUnavailable() {
        gateways.outcomeByGateway.put(fixture.selectGateway(), PaymentOutcome.ofRefusal(RefusalCode.UNAVAILABLE));

        assertThat(dispatchPayment()).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(gateways.submissions).hasSize(2);
    }

    @Test
    void hedgesOnceHoweverLongTheGatewaysAreSilent() {
        delayAllGateways(5_000);

        assertThat(dispatchPayment()).isEqualTo(PaymentOutcome.TIMED_OUT);
        assertThat(gateways.submissions).hasSize(2);
    }

    @Test
    void stopsHedgingWhenEveryGatewayIsSlow() {
        delayAllGateways(180);
        dispatchPayment();
        gateways.submissions.clear();

        assertThat(Stream.generate(this::dispatchPayment).limit(5)).containsOnly(PaymentOutcome.ACCEPTED);
        assertThat(gateways.submissions).hasSize(5);
    }

    @Test
    void keepsHedgingPastAGatewayThatIsSlowerThanTheOthers() {
        gateways.delayByGateway.put(fixture.selectGateway(), Duration.ofMillis(140));
        fixture.endpoints.forEach(gateway -> gateways.delayByGateway.putIfAbsent(gateway, Duration.ofMillis(60)));
        dispatchPayment();
        fixture.getMachine(fixture.selectGateway()).pause();

        assertThat(dispatchPayment()).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void leavesAGatewayThatAloneStaysOverloadedAfterAFailedTap() {
        Endpoint slowGateway = fixture.selectGateway();
        gateways.weightPercentByGateway = Map.of(slowGateway, 3);
        gateways.admitPercentByGateway.put(slowGateway, 20);
        gateways.outcomeByGateway.put(slowGateway, OVERLOADED);
        gateways.paymentOutcome = OVERLOADED;
        dispatchPayment();
        gateways.paymentOutcome = PaymentOutcome.ACCEPTED;

        assertThat(dispatchPayment()).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(countAdmittedOfThousand()).isEqualTo(1_000);
    }

    @Test
    void staysAtItsGatewayIfAllAdviseAgainstTaps() {
        Endpoint ownGateway = fixture.selectGateway();
        gateways.admitPercent = 20;
        gateways.paymentOutcome = OVERLOADED;

        for (int index = 0; index < 5; index++) {
            dispatchPayment();
            assertThat(fixture.selectGateway()).isEqualTo(ownGateway);
        }
    }

    /** A gateway with a slow disk, or without a path to the guarantors, answers probes at once and payments at their timeout. */
    @Test
    void keepsHedgingPastAGatewayAtWhichEveryPaymentTimesOut() {
        Endpoint faultyGateway = fixture.selectGateway();
        gateways.admitPercentByGateway.put(faultyGateway, 5);
        gateways.paymentOutcome = OVERLOADED;
        dispatchPayment();
        gateways.paymentOutcome = PaymentOutcome.ACCEPTED;
        gateways.outcomeByGateway.put(faultyGateway, PaymentOutcome.TIMED_OUT);
        gateways.delayByGateway.put(faultyGateway, Duration.ofMillis(TIMEOUT_MILLIS - 10));

        assertThat(Stream.generate(this::dispatchPayment).limit(5)).containsOnly(PaymentOutcome.ACCEPTED);
        assertThat(countAdmittedOfThousand()).isEqualTo(1_000);
    }

    @Test
    void admitsNoTapWhileAllGatewaysArePausedAndResumesWithThem() {
        fixture.endpoints.forEach(gateway -> fixture.getMachine(gateway).pause());
        dispatchPayment();
        dispatchPayment();
        assertThat(dispatcher.tryAdmitTap()).isFalse();

        fixture.endpoints.forEach(gateway -> fixture.getMachine(gateway).resume());
        fixture.runMillis(10);

        assertThat(dispatcher.tryAdmitTap()).isTrue();
    }

    @Test
    void followsTheAdviceThatCameWithItsFirstFailure() {
        gateways.admitPercent = 20;
        gateways.paymentOutcome = OVERLOADED;

        dispatchPayment();

        assertThat(countAdmittedOfThousand()).isBetween(150L, 250L);
    }

    @Test
    void oneGatewayCannotKeepATerminalThrottled() {
        gateways.paymentOutcome = OVERLOADED;
        dispatchPayment();
        gateways.admitPercentByGateway.put(gateways.submissions.getFirst().gateway(), 5);
        // The terminal avoids that gateway until then.
        fixture.runMillis(1_000);
        dispatchPayment();
        assertThat(countAdmittedOfThousand()).isLessThan(100);

        fixture.runMillis(700);

        assertThat(countAdmittedOfThousand()).isEqualTo(1_000);
    }

    @Test
    void followsAdviceOnlyAfterItsOwnFailureAndRenewsItWithoutAPayment() {
        gateways.admitPercent = 20;
        dispatchPayment();
        assertThat(countAdmittedOfThousand()).isEqualTo(1_000);

        gateways.paymentOutcome = OVERLOADED;
        dispatchPayment();
        dispatchPayment();
        for (int index = 0; index < 10; index++) {
            assertThat(countAdmittedOfThousand()).isBetween(150L, 250L);
            fixture.runMillis(600);
        }

        // Without further taps the renewals end too.
        fixture.runMillis(2 * AdvisedOutcomes.VALIDITY_MILLIS);
        assertThat(countAdmittedOfThousand()).isEqualTo(1_000);
    }

    @Test
    void admitsTapsOnceAGatewayAcceptsAlthoughAllProbesAreUnanswered() {
        delayAllGateways(9_000);
        dispatchPayment();
        fixture.runMillis(4_500);
        assertThat(dispatcher.tryAdmitTap()).isFalse();

        delayAllGateways(0);
        assertThat(dispatchPayment()).isEqualTo(PaymentOutcome.ACCEPTED);

        assertThat(dispatcher.tryAdmitTap()).isTrue();
    }

    @Test
    void admitsTapsUntilOneFailsHoweverLongTheProbesAreUnanswered() {
        delayAllGateways(9_000);
        dispatchPayment();
        fixture.runMillis(4_500);
        delayAllGateways(0);
        dispatchPayment();

        fixture.runMillis(1_500);
        assertThat(dispatcher.tryAdmitTap()).isTrue();

        delayAllGateways(9_000);
        dispatchPayment();
        assertThat(dispatcher.tryAdmitTap()).isFalse();
    }

    @Test
    void doesNotHedgeAfterRepeatedRefusalsForOverload() {
        gateways.paymentOutcome = OVERLOADED;
        dispatchPayment();
        dispatchPayment();
        gateways.paymentOutcome = PaymentOutcome.ACCEPTED;
        gateways.submissions.clear();
        delayAllGateways(180);

        assertThat(dispatchPayment()).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(gateways.submissions).hasSize(1);
    }

    @Test
    void hedgesAgainOnceAnOverloadHasEnded() {
        gateways.paymentOutcome = OVERLOADED;
        dispatchPayment();
        dispatchPayment();
        gateways.paymentOutcome = PaymentOutcome.ACCEPTED;
        fixture.runMillis(2 * AdvisedOutcomes.VALIDITY_MILLIS);

        fixture.getMachine(fixture.selectGateway()).pause();

        assertThat(dispatchPayment()).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void keepsHedgingAfterTheLateAnswerOfAnOvertakenGateway() {
        gateways.delayByGateway.put(fixture.selectGateway(), Duration.ofMillis(200));
        dispatchPayment();

        fixture.getMachine(fixture.selectGateway()).pause();

        assertThat(dispatchPayment()).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    /** A gateway answers {@code PENDING} if the reversal of an aborted tap overtakes its payment. */
    @Test
    void abortedTapDoesNotStartThrottling() {
        gateways.admitPercent = 20;
        gateways.paymentOutcome = PaymentOutcome.PENDING;
        delayAllGateways(50);
        PaymentDispatcher.Dispatch aborted = startPayment(_ -> {});
        fixture.runMillis(20);
        aborted.cancel();
        fixture.runMillis(100);
        gateways.paymentOutcome = PaymentOutcome.ACCEPTED;

        dispatchPayment();

        assertThat(countAdmittedOfThousand()).isEqualTo(1_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 100})
    void failedHedgeOfAnAcceptedTapDoesNotStartThrottling(long hedgeLatencyMillis) {
        gateways.admitPercent = 20;
        gateways.paymentOutcome = PaymentOutcome.ofRefusal(RefusalCode.QUORUM_UNAVAILABLE);
        delayAllGateways(hedgeLatencyMillis);
        gateways.outcomeByGateway.put(fixture.selectGateway(), PaymentOutcome.ACCEPTED);
        gateways.delayByGateway.put(fixture.selectGateway(), Duration.ofMillis(150));
        assertThat(dispatchPayment()).isEqualTo(PaymentOutcome.ACCEPTED);
        gateways.paymentOutcome = PaymentOutcome.ACCEPTED;
        delayAllGateways(0);

        dispatchPayment();

        assertThat(countAdmittedOfThousand()).isEqualTo(1_000);
    }

    private long countAdmittedOfThousand() {
        return IntStream.range(0, 1_000).filter(_ -> dispatcher.tryAdmitTap()).count();
    }

    private void delayAllGateways(long delayMillis) {
        fixture.endpoints.forEach(gateway -> gateways.delayByGateway.put(gateway, Duration.ofMillis(delayMillis)));
    }

    /** Also waits for late answers. */
    private PaymentOutcome dispatchPayment() {
        PaymentOutcome outcome = fixture.simulation.await(this::startPayment);
        fixture.runMillis(2 * TIMEOUT_MILLIS);
        return outcome;
    }

    private PaymentDispatcher.Dispatch startPayment(Consumer<PaymentOutcome> callback) {
        var request = PaymentRequest.ofTerminal(
                fixture.credential, fixture.payment, fixture.payment.spend().amount(), TIMEOUT_MILLIS);
        return dispatcher.dispatch(request, fixture.environment.getMonotonicMillis() + TIMEOUT_MILLIS, callback);
    }
}
