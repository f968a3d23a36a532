package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.signonce.client.dispatch.PaymentDispatcher;
import org.signonce.protocol.api.gateway.AdvisedPayments;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.rpc.Endpoint;

/** Gateway i is in site i mod 3, and the client is in site 1. */
class GatewayRouterTest {
    @Test
    void equallyNearGatewaysDivideTheKeySpace() {
        var fixture = new DispatchFixture(1, 1);

        assertThat(fixture.simulation.<Integer>await(fixture.router::probeAll)).isEqualTo(3);

        assertThat(listSelectedGateways(fixture, 0)).isEqualTo(fixture.endpoints);
    }

    @Test
    void everyWalletUsesTheGatewayInTheClientsSite() {
        DispatchFixture fixture = connectToThreeSites(1, 1);

        assertThat(listSelectedGateways(fixture, 0)).containsExactly(fixture.endpoints.get(1));
    }

    @Test
    void eachPaymentGoesToItsLaneInTheClientsSite() {
        DispatchFixture fixture = connectToThreeSites(1, 8);

        assertThat(listSelectedGateways(fixture, 0))
                .map(fixture.endpoints::indexOf)
                .containsExactly(1, 4, 7, 10, 13, 16, 19, 22);
    }

    @Test
    void findsTheGatewayInItsSiteThatWasSlowWhileItConnected() {
        var fixture = new DispatchFixture(1, 2);
        Endpoint slowGateway = fixture.endpoints.get(1);
        fixture.gateways.delayByGateway.put(slowGateway, Duration.ofMillis(40));
        connectToThreeSites(fixture);
        assertThat(listSelectedGateways(fixture, 0)).doesNotContain(slowGateway);

        fixture.gateways.delayByGateway.clear();
        fixture.runMillis(21_000);

        assertThat(listSelectedGateways(fixture, 0)).containsExactly(slowGateway, fixture.endpoints.get(4));
    }

    @Test
    void eachClientKeepsTwoStandbysInOtherSitesAndTogetherTheyUseAll() {
        Set<Endpoint> usedStandbys = new HashSet<>();
        for (int seed = 0; seed < 60; seed++) {
            DispatchFixture fixture = connectToThreeSites(seed, 4);
            List<Endpoint> kept = listKeptGateways(fixture);

            assertThat(kept)
                    .map(gateway -> fixture.endpoints.indexOf(gateway) % 3)
                    .hasSize(6)
                    .filteredOn(site -> site != 1)
                    .hasSize(2);
            assertThat(fixture.endpoints.indexOf(kept.get(1))).isGreaterThan(2);
            assertThat(fixture.endpoints.indexOf(kept.get(1)) % 3).isNotEqualTo(1);
            assertThat(fixture.endpoints.indexOf(kept.get(2))).isEqualTo(4);
            usedStandbys.addAll(List.of(kept.get(1), kept.get(3)));
        }
        assertThat(usedStandbys).hasSize(8);
    }

    @Test
    void aTapWithoutAnAnswerCausesThreeProbesAtAnyLaneCount() {
        DispatchFixture fixture = connectToThreeSites(1, 12);
        fixture.runMillis(10);
        fixture.endpoints.forEach(gateway -> fixture.getMachine(gateway).pause());
        List<Endpoint> probed = new ArrayList<>();
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.hasMethod(GatewayMethods.SUBMIT_PAYMENTS)
                    && message.decodeRequest(GatewayMethods.SUBMIT_PAYMENTS).isEmpty()) {
                probed.add(message.destination());
            }
        });

        dispatchPayment(fixture);
        fixture.runMillis(1_000);

        assertThat(probed).hasSize(3);
    }

    @Test
    void aLostSiteNeedsNoNewConnection() {
        DispatchFixture fixture = connectToThreeSites(1, 6);
        List<Endpoint> kept = listKeptGateways(fixture);
        listSelectedGateways(fixture, 0)
                .forEach(gateway -> fixture.getMachine(gateway).pause());

        assertThat(dispatchPayment(fixture)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runMillis(5_000);

        assertThat(fixture.selectGateway()).isEqualTo(kept.get(1));
        assertThat(listKeptGateways(fixture)).hasSameElementsAs(kept);
    }

    @Test
    void connectsWithoutWaitingForASilentGateway() {
        var fixture = new DispatchFixture(1, 1);
        Endpoint silent = fixture.endpoints.getFirst();
        fixture.getMachine(silent).pause();
        long startMillis = fixture.environment.getMonotonicMillis();

        assertThat(fixture.simulation.<Integer>await(fixture.router::probeAll)).isEqualTo(2);

        assertThat(fixture.environment.getMonotonicMillis() - startMillis).isLessThan(3_000);
        assertThat(listSelectedGateways(fixture, 0)).doesNotContain(silent);
        fixture.getMachine(silent).resume();
        fixture.runMillis(1_000);
        assertThat(fixture.simulation.<Integer>await(fixture.router::probeAll)).isEqualTo(3);
    }

    @Test
    void onlyTapsMayBeRepeatedAfterALostConnection() {
        var fixture = new DispatchFixture(1, 1);
        var tap = PaymentRequest.ofTerminal(fixture.credential, fixture.payment, 280, 300);
        var transfer = PaymentRequest.ofWallet(fixture.payment, 300);

        assertThat(GatewayMethods.SUBMIT_PAYMENTS.isRepeatable())
                .accepts(List.of(tap))
                .rejects(List.of(tap, transfer));
        assertThat(GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE.isRepeatable())
                .accepts(new AdvisedPayments(List.of(tap), 100))
                .rejects(new AdvisedPayments(List.of(transfer), 100));
    }

    @Test
    void usesAnotherSiteUntilTheNearGatewayIsBackAndWarm() {
        DispatchFixture fixture = connectToThreeSites(1, 1);
        Endpoint near = fixture.selectGateway();

        fixture.getMachine(near).kill();
        assertThat(fixture.simulation.<Integer>await(fixture.router::probeAll)).isEqualTo(2);
        assertThat(fixture.selectGateway()).isNotEqualTo(near);

        fixture.gateways.coldGateways.add(near);
        fixture.gateways.serve(near, fixture.getMachine(near).boot());
        fixture.runMillis(10_000);
        assertThat(fixture.selectGateway()).isNotEqualTo(near);

        fixture.gateways.coldGateways.clear();
        fixture.runMillis(5_000);
        assertThat(fixture.selectGateway()).isEqualTo(near);
    }

    @Test
    void usesAFurtherGatewayOnlyAfterTheKeptOnesHaveBeenSilentForSeconds() {
        DispatchFixture fixture = connectToThreeSites(1, 3);
        List<Endpoint> kept = listKeptGateways(fixture);
        fixture.runMillis(10);
        kept.forEach(gateway -> fixture.getMachine(gateway).pause());

        dispatchPayment(fixture);
        dispatchPayment(fixture);
        fixture.runMillis(3_000);
        assertThat(fixture.router.selectGateway(0, kept)).isNull();
        assertThat(fixture.router.hasUsableGateway()).isFalse();

        fixture.runMillis(1_000);
        assertThat(fixture.router.hasUsableGateway()).isTrue();
        assertThat(dispatchPayment(fixture)).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void usesAFurtherGatewayAtOnceIfTheKeptOnesRefuseConnections() {
        DispatchFixture fixture = connectToThreeSites(1, 3);
        listKeptGateways(fixture).forEach(gateway -> fixture.getMachine(gateway).kill());

        dispatchPayment(fixture);

        assertThat(dispatchPayment(fixture)).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void idleClientStopsProbingAndTriesAgainAtItsNextTap() {
        var fixture = new DispatchFixture(1, 1);
        fixture.endpoints.forEach(gateway -> fixture.getMachine(gateway).kill());
        fixture.simulation.<Integer>await(fixture.router::probeAll);
        assertThat(fixture.router.hasUsableGateway()).isFalse();

        fixture.runMillis(90_000);
        long eventCount = fixture.simulation.getEventCount();
        fixture.runMillis(90_000);

        assertThat(fixture.simulation.getEventCount()).isEqualTo(eventCount);
        assertThat(fixture.router.hasUsableGateway()).isTrue();
    }

    private static PaymentOutcome dispatchPayment(DispatchFixture fixture) {
        var request = PaymentRequest.ofTerminal(
                fixture.credential, fixture.payment, fixture.payment.spend().amount(), 300);
        return fixture.simulation.await(callback -> new PaymentDispatcher(fixture.environment, fixture.router, 100)
                .dispatch(request, fixture.environment.getMonotonicMillis() + request.timeoutMillis(), callback));
    }

    private static DispatchFixture connectToThreeSites(long seed, int groupCount) {
        return connectToThreeSites(new DispatchFixture(seed, groupCount));
    }

    private static DispatchFixture connectToThreeSites(DispatchFixture fixture) {
        fixture.simulation
                .getNetwork()
                .delayMessages(
                        message -> message.isRequest() && fixture.endpoints.indexOf(message.destination()) % 3 != 1,
                        Duration.ofMillis(20));
        fixture.simulation.<Integer>await(fixture.router::probeAll);
        return fixture;
    }

    /** Returns the gateways in the order of the attempts for key 0. */
    private static List<Endpoint> listKeptGateways(DispatchFixture fixture) {
        List<Endpoint> kept = new ArrayList<>();
        for (Endpoint next = fixture.router.selectGateway(0, kept);
                next != null;
                next = fixture.router.selectGateway(0, kept)) {
            kept.add(next);
        }
        return kept;
    }

    /** Samples the key space of committee 0. */
    private static List<Endpoint> listSelectedGateways(DispatchFixture fixture, int attemptIndex) {
        return LongStream.range(0, 16)
                .mapToObj(index -> fixture.router.selectGateway(index << 28, attemptIndex))
                .distinct()
                .toList();
    }
}
