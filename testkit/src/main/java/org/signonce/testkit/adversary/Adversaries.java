package org.signonce.testkit.adversary;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.signonce.testkit.run.Scenario;
import org.signonce.testkit.workload.CheatingSpec;
import org.signonce.testkit.workload.Workload;

/** Creates the cheating senders and dishonest operators of a workload. */
public final class Adversaries {
    private Adversaries() {}

    public static List<Scenario> createScenarios(Workload workload) {
        CheatingSpec cheating = workload.cheating();
        List<Scenario> scenarios = Stream.of(
                        new ConflictProbeScenario(cheating.conflictProbes()),
                        new RaceScenario(cheating.races()),
                        new InvalidSpendScenario(cheating.invalidSpends()),
                        new ReplayScenario(cheating.replays()),
                        new WithholdingScenario(cheating.withheldCertificates()),
                        new DoubleSpendScenario(cheating.doubleSpends()),
                        new CoinReuseScenario(cheating.coinReuse()),
                        new PartialOverlapScenario(cheating.partialOverlaps()),
                        new MisnamedReversalScenario(cheating.misnamedReversals()),
                        new ResubmissionScenario(cheating.resubmissions()),
                        new WithdrawalScenario(cheating.withdrawals()),
                        new FallbackScenario(cheating.fallback()))
                .filter(PeriodicScenario::isEnabled)
                .collect(Collectors.toCollection(ArrayList::new));
        if (cheating.offlineGates().count() > 0) {
            scenarios.add(new OfflineGateScenario(cheating.offlineGates()));
        }
        if (!workload.operators().isEmpty()) {
            scenarios.add(new DishonestOperators(
                    workload.operators(), workload.topology().operators()));
        }
        boolean hasEquivocator = workload.operators().stream()
                .anyMatch(operator -> operator.behavior().isEquivocating());
        if (!scenarios.isEmpty()) {
            scenarios.add(new EvidenceSubscriber(hasEquivocator));
        }
        if (hasEquivocator) {
            scenarios.add(new ConvictionRecorder());
        }
        return scenarios;
    }
}
