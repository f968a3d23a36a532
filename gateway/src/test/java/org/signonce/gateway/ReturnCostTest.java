package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;

/** The requests that failed taps cause at 36-of-60, with two gateway groups and batches of 30 s. One operator is silent. */
@Tag("slow")
class ReturnCostTest {
    private static final int SILENT_OPERATOR = 59;

    private final FailedTapFixture fixture = new FailedTapFixture(5, 2, 36, 60);
    private final GatewayFixture network = fixture.network;
    private int raceCount;

    @BeforeEach
    void silenceOperator() {
        network.setBehavior(Behavior.SILENT, SILENT_OPERATOR);
    }

    @Test
    void voidedTapsShareFewRoundsAndNeedNoNewLockProofs() {
        network.simulation.getNetwork().dropMessages(message -> message.hasMethod(GuarantorMethods.VOTE));

        fixture.runTaps(40, 20);

        assertThat(fixture.countLateReturns()).isZero();
        assertThat(fixture.countRequests(GuarantorMethods.MARK_REVERSED)).isLessThan(3L * fixture.failedTaps.size());
        assertThat(fixture.countRequests(LedgerMethods.PROVE_LOCKS)).isZero();
    }

    @Test
    void failedTapsThatHadSettledNeedNoRound() {
        network.simulation
                .getNetwork()
                .dropMessages(message -> !message.isRequest()
                        && message.destination().toString().contains("terminal-")
                        && message.request().method().name().contains("submit"));

        fixture.runTaps(10, 20);

        assertThat(fixture.countLateReturns()).isZero();
        assertThat(fixture.countRequests(GuarantorMethods.MARK_REVERSED, LedgerMethods.PROVE_REVERSALS))
                .isZero();
    }

    @Test
    void racesShareRoundsAndCostLittleWhileTheyWaitForAnOperator() {
        fixture.runAtRandomTimes(15, 20, () -> fixture.startTap(this::splitVotes));
        network.simulation.runFor(Duration.ofSeconds(10));
        assertThat(countGuarantorRequests()).isLessThan(25L * raceCount);

        network.simulation.runFor(Duration.ofSeconds(40));
        fixture.resetCounts();
        network.simulation.runFor(Duration.ofSeconds(60));
        assertThat(countGuarantorRequests()).isLessThan(100 * 60);
        assertThat(network.gateways[0].getStatus()).containsEntry("completion_entries", raceCount / 3);

        network.setBehavior(Behavior.HONEST, SILENT_OPERATOR);
        network.simulation.runFor(Duration.ofSeconds(15));
        assertThat(network.gateways[0].getStatus()).containsEntry("completion_entries", 0);
    }

    /** A rival at 20 operators allows a release, one at 24 needs the silent operator, and one at 30 holds the coins. */
    private void splitVotes(Payment payment) {
        Payer payer = fixture.payers.stream()
                .filter(candidate ->
                        candidate.key.getPublicKey().equals(payment.spend().owner()))
                .findFirst()
                .orElseThrow();
        Spend firstRival = payer.signConflict(payment).spend();
        Spend secondRival = payer.signConflict(payment).spend();
        int firstCount = List.of(24, 20, 30).get(raceCount++ % 3);
        network.guarantors.subList(0, firstCount).forEach(guarantor -> guarantor.tryRecord(firstRival));
        network.guarantors.subList(firstCount, firstCount + 12).forEach(guarantor -> guarantor.tryRecord(secondRival));
    }

    private long countGuarantorRequests() {
        return fixture.countRequests(GuarantorMethods.MARK_REVERSED, GuarantorMethods.REQUEST_STATEMENTS);
    }
}
