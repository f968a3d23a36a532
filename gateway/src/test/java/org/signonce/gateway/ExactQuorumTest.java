package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedMachine;

/** A gateway's vote rounds while a site is lost, so that every remaining operator is needed. Times are virtual. */
class ExactQuorumTest {
    private static final int THRESHOLD = 12;
    private static final int COMMITTEE_SIZE = 20;
    private static final int PAYMENT_INTERVAL_MILLIS = 20;

    private final GatewayFixture fixture = new GatewayFixture(
            1, Map.of("ask_all_guarantors", false), 1, new TestNetwork(1, THRESHOLD, COMMITTEE_SIZE));
    private final Payer payer = fixture.createPayer();
    private final ScriptedGuarantor survivor = fixture.guarantors.getFirst();
    private final List<Message> requests = new ArrayList<>();
    private final List<PaymentOutcome> outcomes = new ArrayList<>();

    @BeforeEach
    void loseSite() {
        fixture.guarantors.forEach(guarantor -> guarantor.recordsSpends = false);
        survivor.addBackup(fixture.simulation);
        submitPayments(20);
        IntStream.range(THRESHOLD, COMMITTEE_SIZE)
                .forEach(index -> getMachine(index).pause());
        submitPayments(150);
        outcomes.clear();
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.source().equals(fixture.getGateway(0))) {
                requests.add(message);
            }
        });
    }

    @Test
    void slowOperatorCausesNoVoteRequestsToMostLostOperators() {
        survivor.randomDelay = () -> Duration.ofMillis(150);
        submitPayments(25);
        requests.clear();

        submitPayments(100);

        assertThat(outcomes).hasSizeGreaterThan(100).containsOnly(PaymentOutcome.ACCEPTED);
        assertThat(requests.stream()
                        .filter(message -> message.hasMethod(GuarantorMethods.VOTE))
                        .map(Message::destination)
                        .distinct())
                .hasSizeLessThanOrEqualTo(THRESHOLD + 2);
    }

    @Test
    void operatorsThatResumeReplaceOthersAtOnce() {
        IntStream.range(THRESHOLD, COMMITTEE_SIZE)
                .forEach(index -> getMachine(index).resume());
        fixture.simulation.runFor(Duration.ofMillis(10));
        IntStream.range(0, COMMITTEE_SIZE - THRESHOLD)
                .forEach(index -> getMachine(index).pause());

        submitPayments(50);

        assertThat(outcomes).hasSizeGreaterThan(40).containsOnly(PaymentOutcome.ACCEPTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 140, 180})
    void paymentsThatWaitForAPausedPrimaryGoToItsSuccessor(int failoverMillis) {
        getMachine(0).pause();
        fixture.simulation.schedule(Duration.ofMillis(failoverMillis), survivor::promoteBackup);

        submitPayments(50);

        assertThat(outcomes).hasSizeGreaterThan(40).containsOnly(PaymentOutcome.ACCEPTED);
    }

    private void submitPayments(int paymentCount) {
        for (int index = 0; index < paymentCount; index++) {
            fixture.client.submitPayments(
                    fixture.getGateway(0),
                    List.of(fixture.createRequest(payer.signPayment())),
                    (_, outcome) -> outcomes.add(outcome));
            fixture.simulation.runFor(Duration.ofMillis(PAYMENT_INTERVAL_MILLIS));
        }
    }

    private SimulatedMachine getMachine(int operatorIndex) {
        return fixture.simulation.getMachines().get(fixture.guarantors.get(operatorIndex).endpoint);
    }
}
