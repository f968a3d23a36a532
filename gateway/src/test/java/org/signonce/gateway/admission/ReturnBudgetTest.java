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
    @CsvSource({"1500, 0, 31", "1500, 7250, 265", "1500, 60000, 500", "30000, 24000, 31", "30000, 27750, 265"})
    void reservedShareGrowsWithTheElapsedPartOfTheDeadline(
            int ledgerBatchMillis, int backlogMillis, int expectedCount) {
        ReturnBudget budget = createBudget(ledgerBatchMillis);
        GatewayCredential merchant = fixture.createMerchant();
        for (int count = 0; count < 3_000; count++) {
            Permit permit = fixture.createPermit(merchant, 0, 300);
            admission.tryAdmit(permit, fixture.getNowMillis());
            admission.recordOutcome(permit, PaymentOutcome.ACCEPTED);
            admission.free(permit, PaymentOutcome.ACCEPTED, fixture.getNowMillis());
            fixture.runMillis(1);
        }

        budget.updateBacklog(createBacklog(backlogMillis), /* isAnyGatewayCongested= */ true);

        assertThat(budget.computeCount(SECOND)).isBetween(expectedCount - 1, expectedCount + 1);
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

        assertThat(budget.computeCount(SECOND)).isGreaterThan((int) (2 * admission.getAcceptedPerSecond()));
    }

    @Test
    void idleGatewayLeavesCongestedGuarantorsToTheOthers() {
        ReturnBudget budget = createBudget(1_500);

        budget.updateBacklog(createBacklog(7_000), /* isAnyGatewayCongested= */ true);
        assertThat(budget.computeCount(SECOND)).isZero();

        budget.updateBacklog(createBacklog(7_000), /* isAnyGatewayCongested= */ false);
        assertThat(budget.computeCount(SECOND)).isPositive();
    }

    @Test
    void spareRateGrowsAtAnyDistanceAndFallsWithAQueueOrAFailure() {
        ReturnBudget budget = createBudget(1_500);

        runRounds(budget, 250);
        assertThat(budget.computeCount(SECOND)).isGreaterThan(4_000);

        budget.recordFailedRound();
        assertThat(budget.computeCount(SECOND)).isEqualTo(400);

        runRounds(budget, 500);
        assertThat(budget.computeCount(SECOND)).isLessThan(40);
    }

    @Test
    void overdueReturnsReachTheRequiredRateDespiteCongestionUnlessTheirRoundsNearTheTimeout() {
        ReturnBudget budget = createBudget(30_000);
        runRounds(budget, 50);
        runRounds(budget, 500);
        assertThat(budget.computeCount(SECOND)).isLessThan(40);

        budget.updateBacklog(new ReturnBudget.Backlog(72_000, 30_000, 0), /* isAnyGatewayCongested= */ true);
        IntStream.range(0, 5).forEach(_ -> runRounds(budget, 500));
        assertThat(budget.computeCount(SECOND)).isEqualTo(2_000);

        int fullCount = budget.computeCount(SECOND);
        budget.addVotingSpends(fullCount);
        assertThat(budget.computeCount(SECOND)).isZero();

        budget.addVotingSpends(-fullCount);
        runRounds(budget, 1_800);
        assertThat(budget.computeCount(SECOND)).isLessThan(fullCount / 10);
    }

    @Test
    void spareCapacityReturnsALargeBacklogGradually() {
        ReturnBudget budget = createBudget(30_000);
        budget.updateBacklog(new ReturnBudget.Backlog(30_000, 10_000, 0), /* isAnyGatewayCongested= */ false);

        IntStream.range(0, 3).forEach(_ -> runRounds(budget, 50));

        assertThat(budget.computeCount(SECOND)).isEqualTo(2_000);
    }

    /** The list is 78% full, which counts as an age of 37.5 s and requires 3,000 returns a second. */
    @Test
    void overdueReturnsExceedTheRequiredRateOnlyWhileTheyCauseNoQueue() {
        ReturnBudget budget = createBudget(30_000);
        var backlog = new ReturnBudget.Backlog(63_000, 20_000, 37.5 / 48);
        budget.updateBacklog(backlog, /* isAnyGatewayCongested= */ false);

        IntStream.range(0, 3).forEach(_ -> runRounds(budget, 50));
        assertThat(budget.computeCount(SECOND)).isEqualTo(20_000);

        runRounds(budget, 500);
        assertThat(budget.computeCount(SECOND)).isEqualTo(3_000);

        runRounds(budget, 50);
        budget.updateBacklog(backlog, /* isAnyGatewayCongested= */ true);
        assertThat(budget.computeCount(SECOND)).isEqualTo(3_000);
    }

    @Test
    void backlogIsNotPacedAfterReversalsWereRefused() {
        ReturnBudget budget = createBudget(30_000);
        var backlog = new ReturnBudget.Backlog(30_000, 15_000, 0);
        budget.recordRefusedReversal();
        budget.updateBacklog(backlog, /* isAnyGatewayCongested= */ false);

        IntStream.range(0, 3).forEach(_ -> runRounds(budget, 50));
        assertThat(budget.computeCount(SECOND)).isEqualTo(20_000);

        budget.updateBacklog(backlog, /* isAnyGatewayCongested= */ true);
        assertThat(budget.computeCount(SECOND)).isEqualTo(5_000);

        fixture.runMillis(35_000);
        budget.updateBacklog(backlog, /* isAnyGatewayCongested= */ false);
        assertThat(budget.isOverdue()).isFalse();
    }

    @Test
    void fillingQueueIsUrgentBeforeItsSpendsAreOld() {
        ReturnBudget budget = createBudget(30_000);

        budget.updateBacklog(new ReturnBudget.Backlog(0, 0, 0.55), /* isAnyGatewayCongested= */ true);

        assertThat(budget.isUrgent()).isTrue();
        assertThat(budget.isOverdue()).isFalse();
    }

    private static ReturnBudget.Backlog createBacklog(long ageMillis) {
        return new ReturnBudget.Backlog(100_000, ageMillis, 0);
    }

    private ReturnBudget createBudget(int ledgerBatchMillis) {
        return new ReturnBudget(fixture.environment, GatewayConfig.DEFAULTS, admission, ledgerBatchMillis);
    }

    private static void runRounds(ReturnBudget budget, int latencyMillis) {
        for (int round = 0; round < 10; round++) {
            budget.recordRound(0, budget.computeCount(SECOND.dividedBy(5)), latencyMillis);
        }
    }
}
