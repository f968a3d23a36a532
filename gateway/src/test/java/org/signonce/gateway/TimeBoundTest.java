package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.ACCEPT_MARGIN_MILLIS;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.runtime.simulated.SimulatedMachine;

/** A gateway stops accepting a lock before its fallback time, whatever its wall clock says. */
class TimeBoundTest {
    private static final PaymentOutcome EXPIRED = PaymentOutcome.ofPending(RefusalCode.LOCK_EXPIRED);

    private final GatewayFixture fixture = new GatewayFixture(11);
    private final Payer payer = fixture.createPayer(0, ACCEPT_MARGIN_MILLIS + 30_000);

    @ParameterizedTest
    @ValueSource(ints = {-24, 0, 24})
    void acceptanceEndsAtTheMarginWhateverTheWallClock(int offsetHours) {
        fixture.gatewayMachines.getFirst().setWallClockOffset(Duration.ofHours(offsetHours));

        runUntilMarginIsAway(2_500);
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        runUntilMarginIsAway(0);
        assertExpiredWithoutTheLedger();
        fixture.runBatches(2);
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(EXPIRED);
    }

    @Test
    void forwardStepOfTheWallClockIsRetryableAndRepairedAtOnce() {
        fixture.gatewayMachines.getFirst().setWallClockOffset(Duration.ofDays(1));
        Payment payment = payer.signPayment();

        assertThat(fixture.submitPayment(payment).refusal()).isEqualTo(RefusalCode.NO_TIME_BOUND);
        fixture.simulation.runFor(Duration.ofMillis(20));
        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void boundKeepsGrowingWithoutTheLedgerAndDespiteABackwardStep() {
        fixture.stopLedger();
        fixture.gatewayMachines.forEach(machine -> machine.setWallClockOffset(Duration.ofDays(-1)));

        runUntilMarginIsAway(0);

        assertExpiredWithoutTheLedger();
    }

    @Test
    void backlogAgeShortensTheAcceptancePeriodAcrossARestart() {
        fixture.stopLedger();
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        runUntilMarginIsAway(10_000);
        assertExpiredWithoutTheLedger();

        restartFirstGateway();

        assertExpiredWithoutTheLedger();
    }

    /** The payment may be the retry of an accepted one, so its refusal is not final. */
    private void assertExpiredWithoutTheLedger() {
        int voteCount = fixture.countRequestedVotes();
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(EXPIRED);
        assertThat(fixture.countRequestedVotes()).isEqualTo(voteCount);
    }

    @Test
    void quorumThatArrivesInsideTheMarginIsNotAccepted() {
        runUntilMarginIsAway(2_500);
        fixture.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofSeconds(3));
        Payment payment = payer.signPayment();

        assertThat(fixture.submitPayment(0, fixture.createRequest(payment).withTimeoutMillis(5_000)))
                .isEqualTo(EXPIRED);
        fixture.runBatches(2);
        assertThat(fixture.submitPayment(payment)).isEqualTo(EXPIRED);

        assertThat(fixture.countRequestedVotes()).isPositive();
        assertThat(fixture.getSpendStatus(payment).certificate()).isNull();
    }

    @Test
    void restartedGatewayTakesItsBoundFromAPeer() {
        fixture.stopLedger();

        restartFirstGateway();

        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void gatewayWithoutABoundRefuses() {
        fixture.stopLedger();
        fixture.gatewayMachines.forEach(SimulatedMachine::kill);
        IntStream.range(0, 3).forEach(fixture::startGateway);
        fixture.runBatches(2);

        assertThat(fixture.gateways[0].isReady()).isFalse();
        assertThat(fixture.submitPayment(payer.signPayment()).refusal()).isEqualTo(RefusalCode.NO_TIME_BOUND);
    }

    private void restartFirstGateway() {
        fixture.gatewayMachines.getFirst().kill();
        fixture.startGateway(0);
        fixture.simulation.runUntil(fixture.gateways[0]::isReady, GatewayFixture.LONG_TIMEOUT);
    }

    private void runUntilMarginIsAway(long distanceMillis) {
        long endMillis = payer.lock.lock().fallbackTimeMillis() - ACCEPT_MARGIN_MILLIS - distanceMillis;
        fixture.simulation.runFor(Duration.ofMillis(endMillis - fixture.simulation.getWallMillis()));
    }
}
