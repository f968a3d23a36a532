package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.client.dispatch.TapThrottle;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;

class TapThrottleTest {
    private final DispatchFixture fixture = new DispatchFixture(1, 1);
    private final TapThrottle throttle = new TapThrottle(fixture.environment);

    @Test
    void adviceExpiresBeforeTheTerminalStopsAskingForIt() {
        throttle.recordOverload();
        throttle.recordAdvice(30);
        fixture.runMillis(AdvisedOutcomes.VALIDITY_MILLIS - 1);
        assertThat(throttle.getAdmitPercent()).isEqualTo(30);

        fixture.runMillis(1);
        assertThat(throttle.getAdmitPercent()).isEqualTo(AdvisedOutcomes.ADMIT_ALL);
        assertThat(throttle.needsAdvice()).isTrue();

        fixture.runMillis(AdvisedOutcomes.VALIDITY_MILLIS);
        assertThat(throttle.needsAdvice()).isFalse();
    }

    @Test
    void adviceToAdmitAllAppliesAtOnce() {
        throttle.recordOverload();
        throttle.recordAdvice(1);
        throttle.recordAdvice(AdvisedOutcomes.ADMIT_ALL);

        assertThat(Stream.generate(throttle::tryAdmit).limit(1_000)).containsOnly(true);
    }
}
