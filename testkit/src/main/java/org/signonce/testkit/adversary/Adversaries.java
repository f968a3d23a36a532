package org.signonce.testkit.adversary;

import java.util.List;
import org.signonce.testkit.scenario.Scenario;
import org.signonce.testkit.workload.Workload;

/** Creates the cheating senders and dishonest operators of a workload. */
public final class Adversaries {
    private Adversaries() {}

    public static List<Scenario> createScenarios(Workload workload) {
        return List.of();
    }
}
