package org.signonce.cluster.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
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
import org.signonce.guarantor.control.admin.OperationKind;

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
                accepted,
                0,
                failed,
                p99Millis > 300 ? 0.011 * accepted : 0,
                Map.of("timed_out", failed),
                admitPercent,
                0,
                10.0,
                p99Millis);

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

        assertThat(HealthRules.describeOperator("operator-0", null, List.of(node), null)
                        .health())
                .isEqualTo(Health.OK);
    }

    @Test
    void slowTapsCountAlthoughMostSecondsHaveNone() {
        List<GatewayActivity.Rates> window = new ArrayList<>(
                Collections.nCopies(9, new GatewayActivity.Rates(20, 0, 0, 0, Map.of(), 100, 0, 10.0, 25.0)));
        window.addFirst(new GatewayActivity.Rates(20, 0, 0, 8, Map.of(), 100, 0, 10.0, 700.0));

        diagnosis.checkPayments(window);

        assertThat(diagnosis.listProblems()).map(Problem::kind).containsExactly("slow");
    }

    @Test
    void lostQuorumIsNotAlsoReportedAsOverload() {
        diagnosis.checkCommittees(List.of(new Snapshot.CommitteeView(0, 3, 2, -1, "active", Health.FAILED, List.of())));
        diagnosis.checkPayments(
                Collections.nCopies(5, new GatewayActivity.Rates(0, 0, 0, 0, Map.of(), 10, 0, null, null)));

        assertThat(diagnosis.listProblems()).map(Problem::kind).containsExactly("quorum");
    }

    @Test
    void operatorWithTwoSilentNodesAndNoLeaderCannotSign() {
        var ready = new Snapshot.NodeView("a", Role.GUARANTOR, "operator-0", Health.OK, "ready");
        var silent = new Snapshot.NodeView("b", Role.GUARANTOR, "operator-0", Health.FAILED, "no answer");

        assertThat(HealthRules.describeOperator("operator-0", null, List.of(ready, ready, silent, silent), null)
                        .health())
                .isEqualTo(Health.FAILED);
    }

    @Test
    void shardMoveStaysListedWithoutItsController() {
        var split = new Snapshot.OperationView("1", OperationKind.SPLIT, "", Health.OK, "activated", "", 0, 0);
        var history = new OperationHistory();
        history.addEarlierOperations(new Snapshot.OperatorView("a", Health.OK, "signing", List.of(), List.of(split)));

        assertThat(history.addEarlierOperations(HealthRules.describeOperator("a", null, List.of(), null))
                        .operations())
                .containsExactly(split);
    }
}
