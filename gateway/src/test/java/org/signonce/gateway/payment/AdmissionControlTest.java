package org.signonce.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.gateway.config.GatewayConfig;

class AdmissionControlTest {
    private final AdmissionFixture fixture = new AdmissionFixture();
    private final AdmissionControl admission = new AdmissionControl(fixture.environment, GatewayConfig.DEFAULTS);

    @ParameterizedTest
    @CsvSource({"300, 10, 1", "300, 151, 0", "300, 3000, 0", "5000, 151, 1"})
    void refusesARequestThatHasWaitedForHalfOfItsTimeout(int timeoutMillis, int waitMillis, int expectedCount) {
        AdmissionControl.Permit arrival = fixture.createPermit(fixture.createMerchant(), 0, timeoutMillis);
        fixture.runMillis(waitMillis);

        admission.tryAdmit(arrival.request(), arrival.origin(), fixture.environment.getMonotonicMillis());

        assertThat(admission.getInFlightCount()).isEqualTo(expectedCount);
    }
}
