package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;

/** Batching and outbox copies with default settings, when round trips take tens of milliseconds. */
class DistantSitesTest {
    private final GatewayFixture fixture = new GatewayFixture(1);
    private final Payer payer = fixture.createPayer();
    private final List<PaymentOutcome> outcomes = new ArrayList<>();

    private void submitPayments(int count) {
        fixture.client.submitPayments(
                fixture.getGateway(0),
                Stream.generate(() -> fixture.createRequest(payer.signPayment()))
                        .limit(count)
                        .toList(),
                (_, outcome) -> outcomes.add(outcome));
    }

    private void paySteadily(int paymentCount) {
        for (int index = 0; index < paymentCount; index++) {
            submitPayments(1);
            fixture.simulation.runFor(Duration.ofMillis(10));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void copiesCertificatesOnlyToTheNearerPeer(int distantIndex) {
        Endpoint distant = fixture.getGateway(distantIndex);
        Endpoint near = fixture.getGateway(3 - distantIndex);
        fixture.simulation
                .getNetwork()
                .delayMessages(message -> message.source().equals(distant), Duration.ofMillis(15));
        fixture.simulation.runFor(Duration.ofSeconds(10));
        List<Endpoint> destinations = new ArrayList<>();
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.request().method().name().equals("gateway.replicate_certificates")) {
                destinations.add(message.destination());
            }
        });

        paySteadily(50);

        assertThat(destinations).containsOnly(near);
    }

    @Test
    void keepsTheBatchIntervalWhenOperatorsAreDistant() {
        fixture.simulation
                .getNetwork()
                .delayMessages(
                        message -> message.isRequest() && message.hasMethod(GuarantorMethods.VOTE),
                        Duration.ofMillis(40));
        paySteadily(3_000);
        List<Integer> requestSizes = new ArrayList<>();
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.hasMethod(GuarantorMethods.VOTE)) {
                requestSizes.add(
                        message.decodeRequest(GuarantorMethods.VOTE).payments().size());
            }
        });

        paySteadily(100);

        assertThat(requestSizes.stream().mapToInt(Integer::intValue).average().orElseThrow())
                .isLessThan(1.1);
    }

    @Test
    void acceptsABatchThatIsEncodedOffTheEventLoop() {
        submitPayments(Environment.MIN_OFFLOADED_ITEMS);
        fixture.simulation.runUntil(
                () -> outcomes.size() == Environment.MIN_OFFLOADED_ITEMS, GatewayFixture.LONG_TIMEOUT);

        assertThat(outcomes).allMatch(PaymentOutcome::isAccepted);
    }
}
