package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.signonce.client.dispatch.PaymentDispatcher;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayWeight;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.rpc.Endpoint;

/** A terminal follows the weights in the gateways' replies. */
class GatewayWeightTest {
    private static final int HEDGE_DELAY_MILLIS = 150;

    private final DispatchFixture fixture = new DispatchFixture(1, 3);
    private final ScriptedGateways gateways = fixture.gateways;
    private final PaymentDispatcher dispatcher =
            new PaymentDispatcher(fixture.environment, fixture.router, HEDGE_DELAY_MILLIS);
    private Endpoint ownGateway;

    @BeforeEach
    void enableWeights() {
        gateways.weightPercentByGateway = new HashMap<>();
        fixture.simulation.<Integer>await(fixture.router::probeAll);
        ownGateway = fixture.selectGateway();
        fixture.endpoints.forEach(gateway -> gateways.delayByGateway.put(gateway, Duration.ofMillis(90)));
        dispatchPayment();
        fixture.runMillis(10);
    }

    @Test
    void sendsAGatewayTheShareThatItsWeightStates() {
        gateways.weightPercentByGateway.put(ownGateway, 30);
        dispatchPayment();
        assertThat(countOwnSelectionsOfThousand()).isBetween(250L, 350L);

        gateways.weightPercentByGateway.clear();
        dispatchPayment();

        assertThat(countOwnSelectionsOfThousand()).isEqualTo(1_000);
    }

    @Test
    void hedgesAsSoonAsAnotherReplyReportsTheGatewaySilent() {
        startPayment(_ -> {});
        fixture.runMillis(80);
        List<PaymentOutcome> outcomes = new ArrayList<>();
        gateways.delayByGateway.put(ownGateway, Duration.ofSeconds(5));
        gateways.weightPercentByGateway.put(ownGateway, GatewayWeight.SILENT_PERCENT);

        startPayment(outcomes::add);
        fixture.runMillis(HEDGE_DELAY_MILLIS - 30);

        assertThat(outcomes).containsExactly(PaymentOutcome.ACCEPTED);
    }

    @Test
    void leavesASilentGatewayAloneAndReturnsOnlyAfterItHasWarmedUp() {
        gateways.weightPercentByGateway.put(ownGateway, GatewayWeight.SILENT_PERCENT);
        dispatchPayment();
        List<Endpoint> destinations = new ArrayList<>();
        fixture.simulation.getNetwork().addObserver(message -> destinations.add(message.destination()));
        dispatchForSeconds(8);
        assertThat(destinations).isNotEmpty().doesNotContain(ownGateway);

        gateways.weightPercentByGateway.put(ownGateway, 3);
        gateways.coldGateways.add(ownGateway);
        dispatchForSeconds(120);
        assertThat(destinations).containsOnlyOnce(ownGateway);

        gateways.weightPercentByGateway.clear();
        gateways.coldGateways.clear();
        dispatchForSeconds(5);
        assertThat(countOwnSelectionsOfThousand()).isEqualTo(1_000);
    }

    @Test
    void rarelyConnectsInTheFirstSecondsOfAWarmUp() {
        List<Endpoint> destinations = new ArrayList<>();
        fixture.simulation.getNetwork().addObserver(message -> destinations.add(message.destination()));
        int earlyProbeCount = 0;
        for (int restart = 0; restart < 10; restart++) {
            gateways.weightPercentByGateway.put(ownGateway, GatewayWeight.SILENT_PERCENT);
            dispatchForSeconds(8);
            gateways.weightPercentByGateway.put(ownGateway, 3);
            gateways.coldGateways.add(ownGateway);
            destinations.clear();
            dispatchForSeconds(5);
            earlyProbeCount += destinations.contains(ownGateway) ? 1 : 0;
            gateways.weightPercentByGateway.clear();
            gateways.coldGateways.clear();
            dispatchForSeconds(5);
        }

        assertThat(earlyProbeCount).isLessThan(8);
    }

    @Test
    void paysAlthoughAReplyReportsEveryGatewaySilent() {
        fixture.endpoints.forEach(
                gateway -> gateways.weightPercentByGateway.put(gateway, GatewayWeight.SILENT_PERCENT));

        dispatchForSeconds(8);
    }

    /** Each slow payment follows a fast one, so the last latency never postpones its hedge. */
    @Test
    void wastesFewHedgesOnAGatewayThatIsOftenSlowAndHedgesAgainLater() {
        gateways.submissions.clear();
        for (int index = 0; index < 200; index++) {
            gateways.delayByGateway.put(ownGateway, Duration.ofMillis(index % 2 == 0 ? 170 : 90));
            dispatchPayment();
        }
        assertThat(gateways.submissions).hasSizeLessThan(215);

        fixture.runMillis(5_000);
        fixture.getMachine(ownGateway).pause();

        dispatchPayment();
    }

    @Test
    void sendsEachTapOnceAndToItsOwnGatewayWhileHedgesAreNotAllowed() {
        gateways.allowsHedges = false;
        dispatchPayment();
        gateways.submissions.clear();

        for (PaymentOutcome outcome : List.of(
                PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED), PaymentOutcome.PENDING, PaymentOutcome.ACCEPTED)) {
            gateways.paymentOutcome = outcome;
            gateways.delayByGateway.put(ownGateway, Duration.ofMillis(outcome.isAccepted() ? 250 : 20));
            assertThat(fixture.simulation.<PaymentOutcome>await(this::startPayment))
                    .isEqualTo(outcome);
        }

        assertThat(gateways.submissions)
                .map(ScriptedGateways.Submission::gateway)
                .containsExactly(ownGateway, ownGateway, ownGateway);
    }

    private long countOwnSelectionsOfThousand() {
        return Stream.generate(fixture::selectGateway)
                .limit(1_000)
                .filter(ownGateway::equals)
                .count();
    }

    private void dispatchForSeconds(int durationSeconds) {
        for (int index = 0; index < 4 * durationSeconds; index++) {
            assertThat(dispatcher.tryAdmitTap()).isTrue();
            dispatchPayment();
            fixture.runMillis(160);
        }
    }

    private void dispatchPayment() {
        assertThat(fixture.simulation.<PaymentOutcome>await(this::startPayment)).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    private void startPayment(Consumer<PaymentOutcome> callback) {
        var request = PaymentRequest.ofTerminal(
                fixture.credential, fixture.payment, fixture.payment.spend().amount(), 300);
        dispatcher.dispatch(request, fixture.environment.getMonotonicMillis() + request.timeoutMillis(), callback);
    }
}
