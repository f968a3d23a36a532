package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.signonce.runtime.metrics.Counter;

@Tag("slow")
class GuarantorScenarioTest {
    private static final int SEED_COUNT = 150;

    @Test
    void neverSignsTwiceAndRecoversUnderRandomFaults() {
        Map<String, Long> totals = new TreeMap<>();

        for (long seed = 0; seed < SEED_COUNT; seed++) {
            GuarantorScenario.runSeed(seed).forEach((name, count) -> totals.merge(name, count, Long::sum));
        }

        assertThat(totals.keySet())
                .filteredOn(name -> name.startsWith("fault."))
                .hasSameSizeAs(OperatorFaults.Kind.values());
        assertThat(List.of(
                        "votes",
                        "statements",
                        "conflict_refusals",
                        "splits",
                        "merges",
                        "moves",
                        "closed_locks_refused"))
                .allSatisfy(name -> assertThat(totals.get(name)).as(name).isGreaterThan(20));
    }

    @Test
    void neverSignsTwiceAndRecoversWithFullTables() {
        List<Counter> forcedCounters = new ArrayList<>();

        for (long seed = 0; seed < 60; seed++) {
            GuarantorScenario.createWithFullTables(seed, environment -> {
                        forcedCounters.add(
                                environment.getMetrics().getCounter("signonce_guarantor_forced_coalescings_total", ""));
                        return environment;
                    })
                    .run();
        }

        assertThat(forcedCounters.stream().mapToLong(Counter::getValue).sum()).isGreaterThan(1_000);
    }

    @Test
    void repeatsAnExecutionFromItsSeed() {
        assertThat(GuarantorScenario.runSeed(7)).isEqualTo(GuarantorScenario.runSeed(7));
    }
}
