package org.signonce.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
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
    @CsvSource({"1500, 0, 31", "1500, 6000, 265", "1500, 60000, 500", "30000, 6000, 31", "30000, 24000, 265"})
    void reservedShareGrowsWithTheElapsedPartOfTheDeadline(
            int ledgerBatchMillis, int backlogMillis, int expectedCount) {
        ReturnBudget budget = createBudget(ledgerBatchMillis);
        GatewayCredential merchant = fixture.createMerchant();
        for (int count = 0; count < 3_000; count++) {
            Permit permit = fixture.createPermit(merchant, 0, 300);
            admission.tryAdmit(permit, fixture.getNowMillis());
            admission.recordOutcome(permit, PaymentOutcome.ACCEPTED);
            admission.release(permit, PaymentOutcome.ACCEPTED, fixture.getNowMillis());
            fixture.runMillis(1);
        }

        budget.updateBacklog(backlogMillis, /* isAnyGatewayCongested= */ true);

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
            admission.release(permit, outcome, fixture.getNowMillis());
            fixture.runMillis(1);
        }
        assertThat(admission.getAdmitPercent()).isBetween(6, 99);

        budget.updateBacklog(10_000, /* isAnyGatewayCongested= */ true);

        assertThat(budget.computeCount(SECOND)).isGreaterThan((int) (2 * admission.getAcceptedPerSecond()));
    }

    @Test
    void idleGatewayLeavesCongestedGuarantorsToTheOthers() {
        ReturnBudget budget = createBudget(1_500);

        budget.updateBacklog(7_000, /* isAnyGatewayCongested= */ true);
        assertThat(budget.computeCount(SECOND)).isZero();

        budget.updateBacklog(7_000, /* isAnyGatewayCongested= */ false);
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
    void lateReturnsKeepARateWhileNoPaymentSuffers() {
        ReturnBudget budget = createBudget(1_500);
        runRounds(budget, 50);
        runRounds(budget, 1_500);

        budget.updateBacklog(15_000, /* isAnyGatewayCongested= */ false);

        assertThat(budget.computeCount(SECOND)).isEqualTo(400);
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
