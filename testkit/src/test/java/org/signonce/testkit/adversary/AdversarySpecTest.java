package org.signonce.testkit.adversary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.runtime.config.ConfigException;
import org.signonce.testkit.workload.Workload;
import org.signonce.testkit.workload.WorkloadFile;

class AdversarySpecTest {
    private static Workload parseWorkload(String text) {
        return WorkloadFile.parse("test.json", text, WorkloadFile.Overrides.NONE);
    }

    @Test
    void createsNoScenarioForAnHonestWorkload() {
        assertThat(Adversaries.createScenarios(parseWorkload("{}"))).isEmpty();
    }

    @Test
    void createsOnlyTheAttacksWithARateAndKeepsTheirOtherDefaults() {
        Workload workload = parseWorkload("{\"cheating\": {\"races\": {\"rate_per_second\": 5}}}");

        assertThat(workload.cheating().races().splits()).contains(List.of(2, 2, 1));
        assertThat(Adversaries.createScenarios(workload))
                .hasExactlyElementsOfTypes(RaceScenario.class, EvidenceSubscriber.class);
    }

    @Test
    void rejectsInvalidSectionsAndNamesTheKey() {
        assertThatThrownBy(() -> parseWorkload("{\"cheating\": {\"races\": {\"splits\": [[5]]}}}"))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("races", "[5]");
        assertThatThrownBy(() -> parseWorkload("{\"operators\": [{\"operator\": 0, \"behavior\": \"slow\"}]}"))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("delay_millis");
        Workload unknownOperator = parseWorkload("{\"operators\": [{\"operator\": 7, \"behavior\": \"silent\"}]}");
        assertThatThrownBy(() -> Adversaries.createScenarios(unknownOperator))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("below 7");
    }
}
