package org.signonce.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;

class ReturnBudgetTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final AdmissionFixture fixture = new AdmissionFixture();
    private final AdmissionControl admission = new AdmissionControl(fixture.environment, GatewayConfig.DEFAULTS);

    @ParameterizedTest
    @CsvSource({"1500, 0, 31", "1500, 7250, 265", "1500, 14000, 500", "30000, 24000, 31", "30000, 27750, 265"})
    void reservedShareGrowsWithTheElapsedPartOfTheDeadline(
            int ledgerBatchMillis, int backlogMillis, int expectedCount) {
        ReturnBudget budget = createBudget(ledgerBatchMillis);
        acceptPayments(3_000, 20);

        budget.updateBacklog(createBacklog(backlogMillis), /* isAnyGatewayCongested= */ true);

        assertThat(budget.computeCount(0, SECOND.multipliedBy(20))).isBetween(expectedCount - 1, expectedCount + 1);
    }

    @Test
    void urgentReturnsOutnumberPaymentsWhileTheAdviceCanFall() {
        ReturnBudget budget = createBudget(1_500);
        for (int count = 0; count < 400; count++) {
            Permit permit = fixture.createPermit(fixture.createMerchant(), 0, 300);
            admission.tryAdmit(permit, fixture.getNowMillis());
            PaymentOutcome outcome =
                    count % 4 == 0 ? PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED) : PaymentOutcome.ACCEPTED;
            admission.recordOutcome(permit, outcome);
            admission.free(permit, outcome, fixture.getNowMillis());
            fixture.runMillis(1);
        }
        assertThat(admission.getAdmitPercent()).isBetween(6, 99);

        budget.updateBacklog(createBacklog(11_000), /* isAnyGatewayCongested= */ true);

        assertThat(budget.computeCount(0, SECOND)).isGreaterThan((int) (2 * admission.getAcceptedPerSecond()));
    }

    @Test
    void idleGatewayLeavesCongestedGuarantorsToTheOthers() {
        ReturnBudget budget = createBudget(1_500);

        budget.updateBacklog(createBacklog(7_000), /* isAnyGatewayCongested= */ true);
        assertThat(budget.computeCount(0, SECOND)).isZero();

        budget.updateBacklog(createBacklog(7_000), /* isAnyGatewayCongested= */ false);
        assertThat(budget.computeCount(0, SECOND)).isPositive();
    }

    @Test
    void gatewayWithPaymentsOfItsOwnDoesNotFollowACongestedOne() {
        ReturnBudget budget = createBudget(30_000);
        acceptPayments(3_000, 1);

        budget.updateBacklog(createBacklog(0), /* isAnyGatewayCongested= */ true);

        assertThat(budget.computeCount(0, SECOND)).isEqualTo(400);
    }

    /** Rounds of 500 ms fail payments, of which 500 arrive in a second. */
    @Test
    void overdueReturnsDisplacePaymentsOnlyUpToThreeForEach() {
        ReturnBudget budget = createBudget(30_000);
        runRounds(budget, 50);
        acceptPayments(1_500, 2);

        budget.updateBacklog(createBacklog(60_000), /* isAnyGatewayCongested= */ false);
        IntStream.range(0, 5).forEach(_ -> runRounds(budget, 500));

        assertThat(budget.computeCount(0, SECOND)).isEqualTo(1_500);
    }

    @Test
    void briefCongestionPausesReturnsAndKeepsMostOfTheirRate() {
        ReturnBudget budget = createBudget(1_500);
        IntStream.range(0, 2).forEach(_ -> runRounds(budget, 50));
        fixture.runMillis(100);

        budget.updateBacklog(createBacklog(0), /* isAnyGatewayCongested= */ true);
        assertThat(budget.computeCount(0, SECOND)).isZero();
        budget.updateBacklog(createBacklog(0), /* isAnyGatewayCongested= */ false);

        assertThat(budget.computeCount(0, SECOND)).isBetween(16_000, 17_000);
    }

    @Test
    void spareRateGrowsAtAnyDistanceAndFallsWithAQueueOrAFailure() {
        ReturnBudget budget = createBudget(1_500);

        runRounds(budget, 250);
        assertThat(budget.computeCount(0, SECOND)).isGreaterThan(4_000);

        budget.recordFailedRound(0);
        assertThat(budget.computeCount(0, SECOND)).isEqualTo(400);

        runRounds(budget, 500);
        assertThat(budget.computeCount(0, SECOND)).isLessThan(40);
    }

    @Test
    void overdueReturnsReachTheRequiredRateDespiteCongestionUnlessTheirRoundsNearTheTimeout() {
        ReturnBudget budget = createBudget(30_000);
        runRounds(budget, 50);
        runRounds(budget, 500);
        assertThat(budget.computeCount(0, SECOND)).isLessThan(40);

        budget.updateBacklog(new ReturnBudget.Backlog(72_000, 30_000, 0), /* isAnyGatewayCongested= */ true);
        IntStream.range(0, 5).forEach(_ -> runRounds(budget, 500));
        assertThat(budget.computeCount(0, SECOND)).isEqualTo(2_000);

        int fullCount = budget.computeCount(0, SECOND);
        budget.addVotingSpends(0, fullCount);
        assertThat(budget.computeCount(0, SECOND)).isZero();

        budget.addVotingSpends(0, -fullCount);
        runRounds(budget, 1_800);
        assertThat(budget.computeCount(0, SECOND)).isLessThan(fullCount / 10);
    }

    @Test
    void spareCapacityReturnsALargeBacklogGradually() {
        ReturnBudget budget = createBudget(30_000);
        budget.updateBacklog(new ReturnBudget.Backlog(30_000, 10_000, 0), /* isAnyGatewayCongested= */ false);

        IntStream.range(0, 3).forEach(_ -> runRounds(budget, 50));

        assertThat(budget.computeCount(0, SECOND)).isEqualTo(6_000);
    }

    /** The list is 78% full, which counts as an age of 37.5 s and requires 3,000 returns a second. */
    @Test
    void overdueReturnsExceedTheRequiredRateOnlyWhileTheyCauseNoQueue() {
        ReturnBudget budget = createBudget(30_000);
        var backlog = new ReturnBudget.Backlog(63_000, 20_000, 37.5 / 48);
        budget.updateBacklog(backlog, /* isAnyGatewayCongested= */ false);

        IntStream.range(0, 3).forEach(_ -> runRounds(budget, 50));
        assertThat(budget.computeCount(0, SECOND)).isEqualTo(20_000);

        runRounds(budget, 500);
        assertThat(budget.computeCount(0, SECOND)).isEqualTo(3_000);

        runRounds(budget, 50);
        budget.updateBacklog(backlog, /* isAnyGatewayCongested= */ true);
        assertThat(budget.computeCount(0, SECOND)).isEqualTo(3_000);
    }

    /** 30,000 spends have 8 s left, which requires 1,875 returns a second. */
    @Test
    void backlogIsOverdueOnArrivalAfterALedgerOutage() {
        ReturnBudget budget = createBudget(30_000);
        var backlog = new ReturnBudget.Backlog(30_000, 0, 0);
        long previousMillis = fixture.getNowMillis();
        fixture.runMillis(60_000);
        budget.recordLedgerAnswer(previousMillis);
        fixture.runMillis(59_000);

        budget.updateBacklog(backlog, /* isAnyGatewayCongested= */ false);
        IntStream.range(0, 3).forEach(_ -> runRounds(budget, 50));
        assertThat(budget.computeCount(0, SECOND)).isEqualTo(20_000);
        budget.updateBacklog(backlog, /* isAnyGatewayCongested= */ true);
        assertThat(budget.computeCount(0, SECOND)).isEqualTo(1_875);

        fixture.runMillis(1_000);
        budget.updateBacklog(backlog, /* isAnyGatewayCongested= */ false);
        assertThat(budget.isOverdue()).isFalse();
    }

    /** Terminals repeat a refused reversal within 5 s, so refusals that are 11 s apart are of different taps. */
    @ParameterizedTest
    @CsvSource({"5000, 3, false", "5000, 4, true", "11000, 20, false"})
    void refusedReversalsAddTheDurationOfTheRefusalsToTheAge(int intervalMillis, int refusalCount, boolean isOverdue) {
        ReturnBudget budget = createBudget(30_000);
        for (int count = 0; count < refusalCount; count++) {
            fixture.runMillis(intervalMillis);
            budget.recordRefusedReversal();
        }

        budget.updateBacklog(new ReturnBudget.Backlog(30_000, 15_000, 0), /* isAnyGatewayCongested= */ true);

        assertThat(budget.isOverdue()).isEqualTo(isOverdue);
    }

    @Test
    void spareCapacityKeepsUpWithNewVoidedSpends() {
        ReturnBudget budget = createBudget(30_000);
        IntStream.range(0, 2_500).forEach(_ -> budget.recordVoidedSpend());

        budget.updateBacklog(new ReturnBudget.Backlog(3_000, 500, 0), /* isAnyGatewayCongested= */ false);
        IntStream.range(0, 3).forEach(_ -> runRounds(budget, 50));

        assertThat(budget.computeCount(0, SECOND)).isEqualTo(5_600);
    }

    @Test
    void roundsOfOneCommitteeDoNotChangeTheRateOfAnother() {
        ReturnBudget budget = createBudget(1_500);
        runRounds(budget, 50);
        int count = budget.computeCount(0, SECOND);

        budget.addVotingSpends(1, 100_000);
        budget.recordFailedRound(1);
        budget.recordRound(1, 256, 2_000);

        assertThat(budget.computeCount(1, SECOND)).isZero();
        assertThat(budget.computeCount(0, SECOND))
                .isBetween(count - 1, count + 1)
                .isGreaterThan(4_000);
    }

    @Test
    void fillingQueueIsUrgentBeforeItsSpendsAreOld() {
        ReturnBudget budget = createBudget(30_000);

        budget.updateBacklog(new ReturnBudget.Backlog(0, 0, 0.55), /* isAnyGatewayCongested= */ true);

        assertThat(budget.isUrgent()).isTrue();
        assertThat(budget.isOverdue()).isFalse();
    }

    private void acceptPayments(int paymentCount, int intervalMillis) {
        GatewayCredential merchant = fixture.createMerchant();
        for (int count = 0; count < paymentCount; count++) {
            Permit permit = fixture.createPermit(merchant, 0, 300);
            admission.tryAdmit(permit, fixture.getNowMillis());
            admission.recordOutcome(permit, PaymentOutcome.ACCEPTED);
            admission.free(permit, PaymentOutcome.ACCEPTED, fixture.getNowMillis());
            fixture.runMillis(intervalMillis);
        }
    }

    private static ReturnBudget.Backlog createBacklog(long ageMillis) {
        return new ReturnBudget.Backlog(100_000, ageMillis, 0);
    }

    private ReturnBudget createBudget(int ledgerBatchMillis) {
        return new ReturnBudget(fixture.environment, GatewayConfig.DEFAULTS, admission, ledgerBatchMillis);
    }

    private static void runRounds(ReturnBudget budget, int latencyMillis) {
        for (int round = 0; round < 10; round++) {
            budget.recordRound(0, budget.computeCount(0, SECOND.dividedBy(5)), latencyMillis);
        }
    }
}
