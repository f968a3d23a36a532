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
                share.recordStep(STEP_NANOS, nowNanos);
                usedNanos += STEP_NANOS;
            }
            assertThat(share.isOverdrawn(nowNanos)).isFalse();
        }

        assertThat(usedNanos - TimeShare.WARM_UP_NANOS)
                .isBetween(9_800 * STEP_NANOS, 10_000 * STEP_NANOS + TimeShare.BURST_NANOS);
    }

    @Test
    void shouldBeOverdrawnByRefusalsThatExceedTheShare() {
        share.recordStep(TimeShare.WARM_UP_NANOS, 0);
        for (long nowNanos = 0; nowNanos < 3 * TimeShare.BURST_NANOS; nowNanos += STEP_NANOS) {
            share.recordStep(STEP_NANOS, nowNanos);
        }

        assertThat(share.isOverdrawn(3 * TimeShare.BURST_NANOS)).isTrue();
    }

    @Test
    void shouldNotChargeTheWarmUp() {
        share.recordStep(TimeShare.WARM_UP_NANOS, 0);

        assertThat(share.isExhausted(0)).isFalse();
    }
}
