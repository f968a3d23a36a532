package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimeShareTest {
    private static final long STEP_NANOS = 1_000_000;

    private final TimeShare share = new TimeShare(0);

    @Test
    void shouldLimitACallerThatAlwaysHasARequest() {
        long usedNanos = 0;
        for (long nowNanos = 0; nowNanos < 80_000 * STEP_NANOS; nowNanos += STEP_NANOS) {
            if (!share.isExhausted(nowNanos)) {
                share.recordStep(nowNanos, nowNanos + STEP_NANOS);
                usedNanos += STEP_NANOS;
            }
            assertThat(share.isOverdrawn(nowNanos)).isFalse();
        }

        assertThat(usedNanos).isBetween(10_000 * STEP_NANOS, 10_001 * STEP_NANOS + TimeShare.BURST_NANOS);
    }

    @Test
    void shouldBeOverdrawnByRefusalsThatExceedTheShare() {
        for (long nowNanos = 0; nowNanos < 3 * TimeShare.BURST_NANOS; nowNanos += STEP_NANOS) {
            share.recordStep(nowNanos, nowNanos + STEP_NANOS);
        }

        assertThat(share.isOverdrawn(3 * TimeShare.BURST_NANOS)).isTrue();
    }

    @Test
    void shouldNotChargeAPauseOfTheProcess() {
        share.recordStep(0, 10_000 * STEP_NANOS);

        assertThat(share.isExhausted(10_000 * STEP_NANOS)).isFalse();
    }
}
