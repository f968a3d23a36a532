package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.ACCEPT_MARGIN_MILLIS;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.client.receiver.LedgerTimeBound;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedMachine;

/** Conditions of an acceptance that can change between a payment's admission and its answer. */
class AcceptancePreconditionTest {
    private final GatewayFixture fixture = new GatewayFixture(61);
    private final List<SimulatedMachine> peers = fixture.gatewayMachines.subList(1, 3);
    private final Payer payer = fixture.createPayer(0, ACCEPT_MARGIN_MILLIS + 30_000);

    @Test
    void acceptanceWaitsForAPeersFsync() {
        runAfterPaymentIdDecision(() -> peers.forEach(peer -> peer.setDiskLatency(DelayRange.ofMillis(500, 500))));
        long startMillis = fixture.getNowMillis();

        assertThat(submitWithLongTimeout(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(fixture.getNowMillis() - startMillis).isGreaterThanOrEqualTo(500);
    }

    @Test
    void certificateThatNoPeerStoredIsPending() {
        runAfterPaymentIdDecision(() -> peers.forEach(SimulatedMachine::pause));

        assertThat(submitWithLongTimeout(payer.signPayment())).isEqualTo(PaymentOutcome.PENDING);
    }

    @Test
    void certificateWithoutADecidedPaymentIdIsPendingAndNotSettled() {
        Payment payment = payer.signPayment();
        fixture.dropMethods("gateway.agree_on_payment_ids");

        assertThat(submitWithLongTimeout(payment)).isEqualTo(PaymentOutcome.PENDING);
        fixture.runBatches(3);
        assertThat(fixture.getSpendStatus(payment).certificate()).isNull();
    }

    @Test
    void certificateThatBecomesDurableInsideTheMarginIsPending() {
        long marginStartMillis = payer.lock.lock().fallbackTimeMillis() - ACCEPT_MARGIN_MILLIS;
        fixture.simulation.runFor(Duration.ofMillis(marginStartMillis - 2_500 - fixture.simulation.getWallMillis()));
        runAfterPaymentIdDecision(() -> {
            fixture.gatewayMachines.forEach(machine -> machine.setDiskLatency(DelayRange.ofMillis(3_000, 3_000)));
            peers.getFirst().setDiskLatency(SimulatedMachine.DEFAULT_DISK_LATENCY);
        });

        assertThat(submitWithLongTimeout(payer.signPayment())).isEqualTo(PaymentOutcome.PENDING);
    }

    @Test
    void voteOfAnOperatorThatIsConvictedDuringTheRoundDoesNotCount() {
        Payment first = payer.signPayment();
        List<Evidence> evidence =
                Evidence.extract(fixture.keys.certify(first, 0), fixture.keys.certify(payer.signConflict(first), 0));
        fixture.setBehavior(Behavior.UNAVAILABLE, 3, 4);
        fixture.guarantors.get(1).delay = Duration.ofSeconds(3);
        fixture.simulation.schedule(
                Duration.ofMillis(500),
                () -> fixture.watchtowers.getFirst().evidence.addAll(evidence));

        assertThat(submitWithLongTimeout(payer.signPayment()).refusal()).isEqualTo(RefusalCode.QUORUM_UNAVAILABLE);
    }

    @Test
    void timeBoundStaysAheadOfALedgerThatCatchesUpByFivePercent() {
        var bound = new LedgerTimeBound(
                fixture.simulation.addClientMachine("receiver").boot());
        bound.offerBound(bound.beginQuery(), 0);
        fixture.simulation.runFor(Duration.ofSeconds(10));

        assertThat(bound.getBoundMillis().orElseThrow()).isGreaterThan(10_500);
    }

    private PaymentOutcome submitWithLongTimeout(Payment payment) {
        return fixture.submitPayment(0, fixture.createRequest(payment).withTimeoutMillis(10_000));
    }

    /** Runs {@code fault} between the decision on the next payment's ID and its quorum. */
    private void runAfterPaymentIdDecision(Runnable fault) {
        fixture.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(60));
        fixture.simulation.schedule(Duration.ofMillis(40), fault);
    }
}
