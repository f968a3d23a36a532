package org.signonce.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.simulator.SeedRunner;

@Tag("slow")
class OperatorFuzzerTest {
    private static final int SEED_COUNT = Integer.getInteger("signonce.operatorSeeds", 6);

    @Test
    void shouldKeepEveryPromiseWhileAColluderCopiesRequestsAndAnswers() {
        SeedRunner.Report report = SeedRunner.runSeeds(
                OperatorFuzzerTest::runSeed, 0, SEED_COUNT, Runtime.getRuntime().availableProcessors(), _ -> {});

        assertThat(report.failuresBySeed()).isEmpty();
        assertThat(report.counters())
                .containsKeys(
                        "operator_request.answered",
                        "operator_request.malformed",
                        "operator_request.forbidden",
                        "operator_response." + GuarantorMethods.REQUEST_STATEMENTS.name());
    }

    private static Map<String, Long> runSeed(long seed) {
        return NetworkSimulation.runScenario(
                seed,
                random -> NetworkScenario.draw(random).withColluders(1),
                testbed -> testbed.hasOperatorFuzzer = true);
    }
}
