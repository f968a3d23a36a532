package org.signonce.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuBudgetTest {
    private long nowNanos;
    private long cpuNanos;
    private final CpuBudget budget = new CpuBudget(2, () -> nowNanos, () -> cpuNanos);

    @Test
    void pausesUntilTheMeanIsWithinTheBudget() {
        assertThat(useCores(2, 100)).isFalse();
        assertThat(useCores(4, 100)).isTrue();
        assertThat(useCores(1, 100)).isTrue();
        assertThat(useCores(1, 100)).isFalse();
    }

    @Test
    void idleTimeAllowsNoBurst() {
        useCores(0, 10_000);

        assertThat(useCores(3, 10)).isTrue();
    }

    @Test
    void longExcessDelaysTheWorkOnlyBriefly() {
        useCores(8, 10_000);

        assertThat(useCores(0, 250)).isFalse();
    }

    /** Returns whether the budget is exceeded afterwards. */
    private boolean useCores(int coreCount, long durationMillis) {
        nowNanos += 1_000_000 * durationMillis;
        cpuNanos += 1_000_000 * durationMillis * coreCount;
        return budget.isExceeded();
    }
}
