package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.lane.LaneMethods;
import org.signonce.protocol.api.gateway.GatewayWeight;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.guarantor.GuarantorMethods;

/** What a gateway of the second lane forwards to the first one while that is slow. Times are virtual. */
class SlowLaneForwardingTest {
    private static final int FORWARDER_INDEX = 3;

    private final GatewayFixture fixture = new GatewayFixture(1, Map.of(), 2);
    private final Payer payer = Stream.generate(fixture::createPayer)
            .filter(candidate -> fixture.directory.getRangeIndex(
                            candidate.signPayment().spend().partitionKey(), 2)
                    == 0)
            .findFirst()
            .orElseThrow();

    @BeforeEach
    void enableForwards() {
        fixture.takesForwards = true;
        fixture.guarantors.forEach(guarantor -> guarantor.recordsSpends = false);
    }

    @Test
    void paymentThatTerminalsWouldNotSendToAGatewayIsNotForwardedToIt() {
        fixture.simulation
                .getNetwork()
                .delayMessages(
                        message -> message.source().equals(fixture.getGateway(0))
                                && message.hasMethod(GuarantorMethods.VOTE),
                        Duration.ofMillis(200));
        submitPayments(2, 0, 1, 2);
        List<Integer> drawnPercents = new ArrayList<>();
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest()
                    && message.hasMethod(LaneMethods.FORWARD_PAYMENTS)
                    && message.destination().equals(fixture.getGateway(0))) {
                message.decodeRequest(LaneMethods.FORWARD_PAYMENTS)
                        .forEach(forwarded -> drawnPercents.add(GatewayWeight.computeDrawnPercent(
                                forwarded.request().payment().spend().paymentId())));
            }
        });

        submitPayments(4, 0, 1, 2, FORWARDER_INDEX);

        assertThat(drawnPercents).isNotEmpty().allMatch(percent -> percent < 20);
    }

    @Test
    void secondAttemptThatCannotFinishInTimeGetsNoVotes() {
        fixture.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(190));
        submitPayments(2, 0, 1, 2);
        fixture.simulation.runFor(Duration.ofMillis(300));
        PaymentRequest request = fixture.createRequest(payer.signPayment()).withTimeoutMillis(150);
        List<PaymentOutcome> outcomes = new ArrayList<>();
        int previousVoteCount = fixture.countRequestedVotes();

        fixture.client.submitPayments(
                fixture.getGateway(FORWARDER_INDEX), List.of(request), (_, outcome) -> outcomes.add(outcome));
        fixture.simulation.runFor(Duration.ofMillis(200));

        assertThat(outcomes).containsExactly(PaymentOutcome.PENDING);
        assertThat(fixture.countRequestedVotes()).isEqualTo(previousVoteCount);
    }

    /** Sends 100 payments a second to each of {@code gatewayIndexes}. */
    private void submitPayments(int durationSeconds, int... gatewayIndexes) {
        for (int step = 0; step < 100 * durationSeconds; step++) {
            for (int index : gatewayIndexes) {
                fixture.client.submitPayments(
                        fixture.getGateway(index), List.of(fixture.createRequest(payer.signPayment())), (_, _) -> {});
            }
            fixture.simulation.runFor(Duration.ofMillis(10));
        }
    }
}
