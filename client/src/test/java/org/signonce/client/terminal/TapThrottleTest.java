package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @ParameterizedTest
    @CsvSource({"5, 0, 500", "5, 4000, 1400", "10, 4000, 1000", "50, 4000, 500"})
    void renewsLowAdviceLessOftenOnceItHasLasted(int percent, int durationMillis, long expectedMillis) {
        throttle.recordOverload();
        throttle.recordAdvice(percent);
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 1_000) {
            fixture.runMillis(1_000);
            throttle.recordAdvice(percent);
        }
        long startMillis = fixture.environment.getMonotonicMillis();
        List<Long> agesMillis = new ArrayList<>();

        for (int count = 0; count < 19; count++) {
            throttle.scheduleRenewal(() -> agesMillis.add(fixture.environment.getMonotonicMillis() - startMillis));
            fixture.runMillis(100);
        }

        assertThat(agesMillis).containsExactly(expectedMillis);
    }
}
