package org.signonce.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.runtime.config.ConfigException;
import org.signonce.testkit.workload.TrafficSpec.Phase;
import org.signonce.testkit.workload.WorkloadFile.Overrides;

class WorkloadFileTest {
    @Test
    void parsesEveryShippedWorkload() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of("..", "workloads"))) {
            List<Workload> workloads = files.filter(Files::isRegularFile)
                    .map(file -> WorkloadFile.read(file, Overrides.NONE))
                    .toList();
            assertThat(workloads).isNotEmpty();
        }
    }

    @Test
    void keepsTheDefaultsOfOmittedKeys() {
        Workload workload = WorkloadFile.parse("test", "{\"traffic\": {\"wallets\": {\"count\": 7}}}", Overrides.NONE);

        assertThat(workload.traffic().wallets()).isEqualTo(new TrafficSpec.Population(7, 0.8, 0));
        assertThat(workload.traffic().phases()).isEqualTo(TrafficSpec.DEFAULT.phases());
        assertThat(workload.topology().threshold()).isEqualTo(5);
    }

    @Test
    void scalesAllPhasesToTheRateAndDurationOverrides() {
        String text = """
                {"seed": 4, "traffic": {"phases": [
                    {"rate_per_second": 100, "duration_seconds": 10},
                    {"rate_per_second": 300, "duration_seconds": 20}]}}""";

        Workload workload = WorkloadFile.parse("test", text, new Overrides(50.0, 10, 9L));

        assertThat(workload.traffic().phases()).containsExactly(new Phase(50, 3), new Phase(150, 7));
        assertThat(workload.seed()).isEqualTo(9);
    }

    @Test
    void selectsTheSharesOfHttpTerminalsAndOfThoseThatIgnoreAdvice() {
        TerminalSpec terminals = WorkloadFile.read(Path.of("..", "workloads", "gates.json"), Overrides.NONE)
                .traffic()
                .terminals();

        List<Integer> httpIds = IntStream.range(0, terminals.count())
                .filter(terminals::usesHttp)
                .boxed()
                .toList();

        assertThat(httpIds).hasSize(1_400);
        assertThat(httpIds.stream().filter(terminals::ignoresAdvice)).hasSize(280);
    }

    @Test
    void drawsInputCountsInProportionToTheirWeights() {
        String text = """
                {"traffic": {"inputs_per_spend": {"min": 2, "max": 4}, "input_count_weights": [3, 0, 1]}}""";
        TrafficSpec traffic = WorkloadFile.parse("test", text, Overrides.NONE).traffic();
        var random = new SplittableRandom(1);

        List<Integer> counts = Stream.generate(() -> traffic.drawInputCount(random))
                .limit(10_000)
                .toList();

        assertThat(counts).containsOnly(2, 4);
        assertThat(Collections.frequency(counts, 2)).isBetween(7_300, 7_700);
    }

    @Test
    void placesAnOperatorInOneSiteAndSpreadsTheOtherGroups() {
        SiteSpec sites = WorkloadFile.parse("test", "{\"sites\": {\"count\": 3, \"delay_millis\": 9}}", Overrides.NONE)
                .sites();

        assertThat(Stream.of("operator-4-0", "operator-4-3", "gateway-0-2", "ledger-2-1", "watchtower-1")
                        .map(sites::findNodeSite))
                .containsExactly(1, 1, 2, 0, 1);
        assertThat(Stream.of("gateway-0-0", "gateway-0-1", "admin")
                        .map(name -> sites.findDelay(0, name).toMillis()))
                .containsExactly(0L, 9L, 0L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"trafic": {}}                                              | unknown key "trafic"
            {"traffic": {"wallets": {"cont": 1}}}                       | unknown key "wallets.cont"
            {"traffic": {"abort_ratio": 1.5}}                           | abort_ratio must be in [0.0, 1.0], got 1.5
            {"traffic": {"phases": []}}                                 | phases
            {"traffic": {"phases": [{"rate_per_second": 5}]}}           | duration_seconds must be in
            {"traffic": {"amount": {"min": 10, "max": 5}}}              | max must be in [10,
            {"traffic": {"inputs_per_spend": {"max": 9}}}               | inputs_per_spend.max
            {"traffic": {"input_count_weights": [1, 2]}}                | input_count_weights must have 1 weights
            {"traffic": {"terminals": {"http_share": 0.1}}}             | need a positive count
            {"topology": {"threshold": 2}}                              | threshold must be in [3, 5]
            {"faults": {"timed": [{"fault": {"type": "explode"}}]}}     | explode
            {"faults": {"timed": [{"fault": {"type": "clock_step"}}]}}  | amount_millis is required
            {"faults": {"random": [{"mean_interval_millis": 100}]}}         | choices must not be empty
            {"seed": 1                                                  | test:1
            """)
    void namesTheInvalidKey(String text, String expectedMessage) {
        assertThatThrownBy(() -> WorkloadFile.parse("test", text, Overrides.NONE))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(expectedMessage);
    }
}
