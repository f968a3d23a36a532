package org.signonce.cluster.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.cluster.Role;
import org.signonce.cluster.console.Snapshot.Health;

class DiagnosisTest {
    private final Diagnosis diagnosis = new Diagnosis();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1000 |   1 | 100 |  50 |
            1000 |  50 | 100 |  50 | degraded: 4% fail, most often with timed_out
               0 |   1 | 100 |  50 | failed: 100% fail, most often with timed_out
            1000 |   0 | 100 | 400 | degraded: more than 1% take longer than 300 ms
            1000 |   0 |  40 |  50 | failed: gateways are overloaded and advise terminals to refuse 60% of taps
            """)
    void judgesPaymentsAlthoughEveryNodeIsReady(
            double accepted, double failed, double admitPercent, double p99Millis, @Nullable String expected) {
        var rates = new GatewayActivity.Rates(
                accepted, 0, failed, Map.of("timed_out", failed), admitPercent, 0, 10.0, p99Millis);

        diagnosis.checkPayments(Collections.nCopies(5, rates));

        assertThat(diagnosis.listProblems())
                .map(problem -> problem.health() + ": " + problem.message())
                .isEqualTo(Stream.ofNullable(expected).toList());
    }

    @Test
    void reportsALedgerThatAnswersButSealsNoBatch() {
        diagnosis.checkLedger(List.of(), 45, 30_000);
        assertThat(diagnosis.listProblems()).isEmpty();

        diagnosis.checkLedger(List.of(), 90, 30_000);
        assertThat(diagnosis.listProblems()).map(Problem::kind).containsExactly("stalled");
    }

    @Test
    void retiredCommitteeWithoutAQuorumIsFailingOnlyWithoutASuccessor() {
        var retired = new Snapshot.CommitteeView(0, 3, 0, -3, "retired", Health.FAILED, List.of());
        var successor = new Snapshot.CommitteeView(1, 3, 5, 2, "active", Health.OK, List.of());

        diagnosis.checkCommittees(List.of(retired, successor));
        assertThat(diagnosis.listProblems()).map(Problem::health).containsExactly(Health.DEGRADED);

        diagnosis.checkCommittees(List.of(retired));
        assertThat(diagnosis.listProblems().getFirst().health()).isEqualTo(Health.FAILED);
    }

    @Test
    void operatorWhoseControllerHasNotAnsweredYetIsNoAlarm() {
        var node = new Snapshot.NodeView("operator-0-0", Role.GUARANTOR, "operator-0", Health.OK, "ready");

        assertThat(HealthRules.describeOperator("operator-0", null, List.of(node), false)
                        .health())
                .isEqualTo(Health.OK);
    }
}
