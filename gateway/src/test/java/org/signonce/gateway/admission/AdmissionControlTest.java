package org.signonce.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;

class AdmissionControlTest {
    private final AdmissionFixture fixture = new AdmissionFixture();
    private final AdmissionControl admission = new AdmissionControl(fixture.environment, GatewayConfig.DEFAULTS);

    @ParameterizedTest
    @CsvSource({"300, 10, 1", "300, 151, 0", "300, 3000, 0", "5000, 151, 1"})
    void refusesARequestThatHasWaitedForHalfOfItsTimeout(int timeoutMillis, int waitMillis, int expectedCount) {
        Permit arrival = fixture.createPermit(fixture.createMerchant(), 0, timeoutMillis);
        fixture.runMillis(waitMillis);

        admission.tryAdmit(arrival, fixture.getNowMillis());

        assertThat(admission.getInFlightCount()).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"170, false", "280, true"})
    void onlyRefusalsOfFirstAttemptsCauseAdvice(int timeoutMillis, boolean advises) {
        for (int count = 0; count < 1_000; count++) {
            boolean isRefused = count % 2 == 0;
            Permit permit = fixture.createPermit(fixture.createMerchant(), 0, isRefused ? timeoutMillis : 300);
            PaymentOutcome outcome =
                    isRefused ? PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED) : PaymentOutcome.ACCEPTED;
            admission.tryAdmit(permit, fixture.getNowMillis());
            admission.recordOutcome(permit, outcome);
            admission.free(permit, outcome, fixture.getNowMillis());
            fixture.runMillis(4);
        }

        assertThat(admission.getAdmitPercent() < 100).isEqualTo(advises);
    }

    @Test
    void constantWaitWithoutFailuresDoesNotThrottleReversals() {
        GatewayCredential merchant = fixture.createMerchant();
        for (int count = 0; count < 500; count++) {
            Permit arrival = fixture.createPermit(merchant, 0, 300);
            fixture.runMillis(20);
            admission.tryAdmit(arrival, fixture.getNowMillis());
            admission.recordOutcome(arrival, PaymentOutcome.ACCEPTED);
            admission.free(arrival, PaymentOutcome.ACCEPTED, fixture.getNowMillis());
        }

        assertThat(admission.isCongested()).isFalse();
        for (int count = 0; count < 50; count++) {
            Permit arrival = fixture.createPermit(merchant, 0, 300);
            fixture.runMillis(90);
            admission.tryAdmit(arrival, fixture.getNowMillis());
        }
        assertThat(admission.isCongested()).isTrue();
    }

    /** A real clock can tick between the caller's reading and the creation of the committee's load. */
    @Test
    void advisesAlthoughTheFirstRequestPrecedesItsCommitteesLoad() {
        Permit first = fixture.createPermit(fixture.createMerchant(), 0, 300);
        fixture.runMillis(1);
        admission.tryAdmit(first, fixture.getNowMillis() - 1);

        runArrivals(4_000, /* waitMillis= */ 200);

        assertThat(admission.getAdmitPercent()).isLessThan(20);
    }

    @Test
    void advisesWhileRequestsKeepWaitingForLongerThanTheirDeadline() {
        runArrivals(2_000, /* waitMillis= */ 500);

        assertThat(admission.getAdmitPercent()).isLessThan(20);
    }

    @Test
    void backlogOfAPauseCausesNoAdvice() {
        fixture.runMillis(5_000);

        runArrivals(2_000, /* waitMillis= */ 3_000);

        assertThat(admission.getAdmitPercent()).isEqualTo(100);
    }

    @Test
    void reversalsYieldOnlyWhileTheEventLoopIsSaturated() {
        runArrivals(500, /* waitMillis= */ 1);
        assertThat(admission.computeReversalLimit(1_000, 0)).isEqualTo(ReversalWindow.MAX_SIZE);

        runArrivals(500, /* waitMillis= */ 30);
        assertThat(admission.computeReversalLimit(1_000, 0)).isEqualTo(500);
        runArrivals(500, /* waitMillis= */ 30);
        assertThat(admission.computeReversalLimit(500, 0)).isEqualTo(250);

        fixture.runMillis(5_000);
        assertThat(admission.computeReversalLimit(0, 0)).isEqualTo(ReversalWindow.MAX_SIZE);
    }

    /** Each request is another terminal's, and has waited for {@code waitMillis}. */
    private void runArrivals(int durationMillis, int waitMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 5) {
            long arrivalMillis = fixture.getNowMillis() - waitMillis;
            Permit template = fixture.createPermit(fixture.createMerchant(), 0, 300);
            admission.tryAdmit(
                    new Permit(template.request, 0, 100, arrivalMillis, arrivalMillis + 300), fixture.getNowMillis());
            fixture.runMillis(5);
        }
    }
}
