package org.signonce.cluster.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.cluster.console.IncidentLog.Incident;

class IncidentLogTest {
    @TempDir
    Path directory;

    @Test
    void keepsIncidentsAcrossARestartAndRecordsTheGap() {
        IncidentLog log = openLog();
        log.recordProblems(List.of(createProblem("a"), createProblem("b")), 1_000);
        log.recordProblems(List.of(createProblem("b")), 3_000);

        IncidentLog restarted = openLog();
        restarted.recordProblems(List.of(createProblem("b")), 100_000);

        assertThat(restarted.listIncidents())
                .map(incident ->
                        incident.problem().subject() + " " + incident.startMillis() + " " + incident.endMillis())
                .containsExactly("Console 3000 100000", "a 1000 3000", "b 1000 null");
    }

    @Test
    void replacesADamagedFileAndEvictsOnlyIncidentsThatEnded() throws IOException {
        Files.writeString(directory.resolve("incidents.json"), "{");
        IncidentLog log = openLog();
        Problem ongoing = createProblem("ongoing");
        for (int round = 1; round <= 4; round++) {
            Stream<Problem> others =
                    IntStream.range(400 * round, 400 * round + 400).mapToObj(index -> createProblem("node-" + index));
            log.recordProblems(Stream.concat(others, Stream.of(ongoing)).toList(), round);
        }

        assertThat(openLog().listIncidents())
                .hasSize(IncidentLog.MAX_INCIDENTS)
                .endsWith(new Incident(ongoing, 1, null));
    }

    @Test
    void incidentKeepsItsWorstFigureAndOnlyObservedTime() {
        IncidentLog log = openLog();
        List<Problem> problems = Stream.of(58L, 100L, 70L)
                .map(percent ->
                        new Problem("Payments", "failures", Snapshot.Health.FAILED, percent + "% fail", percent))
                .toList();
        for (int index = 0; index < problems.size(); index++) {
            log.recordProblems(List.of(problems.get(index)), 1_000L * (index + 1));
        }

        IncidentLog restarted = openLog();
        restarted.recordProblems(List.of(), 45_000);

        assertThat(restarted.listIncidents()).endsWith(new Incident(problems.get(1), 1_000, 3_000L));
    }

    @Test
    void readsAFileOfVersion1() throws IOException {
        Files.writeString(directory.resolve("incidents.json"), """
                {"version": 1, "observed_millis": 2, "incidents": [{"start_millis": 1, "end_millis": 2,
                  "problem": {"subject": "a", "kind": "down", "health": "degraded", "message": "no answer"}}]}""");

        assertThat(openLog().listIncidents()).containsExactly(new Incident(createProblem("a"), 1, 2L));
    }

    private IncidentLog openLog() {
        return new IncidentLog(directory.resolve("incidents.json"));
    }

    private static Problem createProblem(String subject) {
        return new Problem(subject, "down", Snapshot.Health.DEGRADED, "no answer");
    }
}
