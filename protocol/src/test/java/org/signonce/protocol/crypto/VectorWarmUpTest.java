package org.signonce.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VectorWarmUpTest {
    @Test
    void keepsTheDelayWithinTheCpuBudget() {
        assertThat(VectorWarmUp.getNextDelayNanos(5_000_000, 1_000_000_000L)).isEqualTo(5_000_000);
    }

    @Test
    void doublesTheDelayBeyondTheCpuBudget() {
        assertThat(VectorWarmUp.getNextDelayNanos(5_000_000, 10_000_000_000L)).isEqualTo(10_000_000);
    }
}
