package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.rpc.CallResult;

/** Two committees without a common operator share the ledger's partitions. Terminals reverse taps of both. */
@Tag("slow")
class SilentCommitteeTest {
    private static final int HEALTHY_COMMITTEE_ID = 1;
    private static final int OTHER_COMMITTEE_ID = 2;
    private static final int PAYER_COUNT = 20;
    private static final int DURATION_SECONDS = 30;
    private static final int OTHER_REVERSALS_PER_SECOND = 200;

    /** The deadline of a failed tap is 15 batches of 1 s after the open one. */
    private static final Duration RETURN_TIMEOUT = Duration.ofSeconds(17);

    @Test
    void returnsAreInTimeWhileBothCommitteesAnswer() {
        assertThat(countLateReturns(ScriptedGuarantor.Behavior.HONEST)).isZero();
    }

    @Test
    void returnsOfAHealthyCommitteeAreInTimeWhileAnotherIsSilent() {
        assertThat(countLateReturns(ScriptedGuarantor.Behavior.SILENT)).isZero();
    }

    /** The other committee's spends have taken the merchant's whole share of the ledger's list. */
    @Test
    void fullListOfASilentCommitteeDelaysNoReturnOfAHealthyOne() {
        var fixture = new GatewayFixture(1);
        List<PublicKey> operators = fixture.keys.committee.operators();
        List<Payer> payers = createPayers(fixture, new Committee(HEALTHY_COMMITTEE_ID, operators.subList(0, 3), 3), 8);
        createPayers(fixture, new Committee(OTHER_COMMITTEE_ID, operators.subList(3, 5), 2), 0);
        fixture.setBehavior(ScriptedGuarantor.Behavior.SILENT, 3, 4);
        var backlog = new VoidedBacklog(fixture, OTHER_COMMITTEE_ID, Spend.MAX_INPUTS);
        assertThat(backlog.listSpends(39_400)).hasSizeBetween(39_000, 39_399);
        List<Payment> payments = payers.stream()
                .map(Payer::signPayment)
                .filter(payment ->
                        fixture.ledger.getRouting().getSpendPartition(payment.spend()) == backlog.getPartition())
                .toList();
        List<SettlementOutcome> outcomes = new ArrayList<>();

        payments.forEach(payment -> fixture.reverseUntilFinal(payment, 0, outcomes::add));
        fixture.simulation.runFor(Duration.ofSeconds(3));

        assertThat(payments)
                .isNotEmpty()
                .allMatch(payment -> fixture.getSpendStatus(payment).certificate() != null);
        assertThat(outcomes).hasSameSizeAs(payments).allMatch(SettlementOutcome::isReversed);
    }

    /** No gateway holds the spends of either committee, and all gateways have last tried the silent one. */
    @Test
    void listedSpendsOfAHealthyCommitteeAreInTimeBehindThoseOfASilentOne() {
        var fixture = new GatewayFixture(1);
        List<PublicKey> operators = fixture.keys.committee.operators();
        createPayers(fixture, new Committee(HEALTHY_COMMITTEE_ID, operators.subList(0, 3), 3), 0);
        createPayers(fixture, new Committee(OTHER_COMMITTEE_ID, operators.subList(3, 5), 2), 0);
        fixture.setBehavior(ScriptedGuarantor.Behavior.SILENT, 3, 4);
        var silent = new VoidedBacklog(fixture, OTHER_COMMITTEE_ID, 1);
        VoidedBacklog healthy = Stream.generate(() -> new VoidedBacklog(fixture, HEALTHY_COMMITTEE_ID, 1))
                .filter(backlog -> backlog.getPartition() == silent.getPartition())
                .findFirst()
                .orElseThrow();
        silent.listSpends(10_000);
        fixture.runBatches(5);

        List<Spend> spends = healthy.listSpends(3_000);
        fixture.runBatches(15);

        assertThat(fixture.simulation
                        .<CallResult<List<SpendStatus>>>await(
                                callback -> fixture.ledger.getSpendStatuses(spends, callback))
                        .getOrThrow())
                .hasSize(3_000)
                .allMatch(status -> status.certificate() != null);
    }

    /** Counts only the taps of the healthy committee, which has one reversal a second. */
    private static long countLateReturns(ScriptedGuarantor.Behavior otherBehavior) {
        var fixture = new GatewayFixture(1);
        List<PublicKey> operators = fixture.keys.committee.operators();
        Payer healthyPayer = createPayers(fixture, new Committee(HEALTHY_COMMITTEE_ID, operators.subList(0, 3), 3), 1)
                .getFirst();
        List<Payer> otherPayers =
                createPayers(fixture, new Committee(OTHER_COMMITTEE_ID, operators.subList(3, 5), 2), PAYER_COUNT);
        fixture.setBehavior(otherBehavior, 3, 4);
        for (int index = 0; index < DURATION_SECONDS * OTHER_REVERSALS_PER_SECOND; index++) {
            Payer payer = otherPayers.get(index % PAYER_COUNT);
            int gatewayIndex = index % 3;
            fixture.simulation.schedule(
                    Duration.ofSeconds(index).dividedBy(OTHER_REVERSALS_PER_SECOND),
                    () -> fixture.reverseUntilFinal(payer.signPayment(), gatewayIndex, _ -> {}));
        }
        List<Payment> payments = new ArrayList<>();
        long lateCount = 0;
        for (int second = 0; second < DURATION_SECONDS + RETURN_TIMEOUT.toSeconds(); second++) {
            if (second < DURATION_SECONDS) {
                payments.add(healthyPayer.signPayment());
                fixture.reverseUntilFinal(payments.getLast(), second % 3, _ -> {});
            }
            int dueIndex = second - (int) RETURN_TIMEOUT.toSeconds();
            if (dueIndex >= 0 && fixture.getSpendStatus(payments.get(dueIndex)).certificate() == null) {
                lateCount++;
            }
            fixture.simulation.runFor(Duration.ofSeconds(1));
        }
        assertThat(payments)
                .allSatisfy(payment ->
                        assertThat(fixture.getSpendStatus(payment).reversal()).isNotNull());
        return lateCount;
    }

    private static List<Payer> createPayers(GatewayFixture fixture, Committee committee, int payerCount) {
        fixture.submitOperation(new Operation.RegisterCommittee(committee), fixture.keys.issuerKey);
        fixture.runBatches(3);
        return Stream.generate(() -> fixture.createPayer(committee.id(), GatewayFixture.LOCK_LIFETIME_MILLIS))
                .limit(payerCount)
                .toList();
    }
}
