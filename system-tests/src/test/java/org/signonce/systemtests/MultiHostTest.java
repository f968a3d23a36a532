package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.systemtests.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.local.PortReservation;
import org.signonce.runtime.config.Json;

/** Follows docs/multi-host.md with {@code host.sh}, on loopback: one host has the nodes, and another two workers. */
class MultiHostTest {
    private static final String SERVER = "127.0.0.1";
    private static final String GENERATOR = "localhost";
    private static final String JAVA_OPTIONS = "-Xmx400m -XX:TieredStopAtLevel=1";

    private static final String WORKLOAD = """
            {
              "topology": {
                "operators": 4, "committee_size": 4, "threshold": 3, "nodes_per_operator": 1, "ledger_mirrors": false,
                "ledger_partitions": 3, "watchtowers": 1, "batch_interval_millis": 1000
              },
              "traffic": {
                "phases": [{"rate_per_second": 20, "duration_seconds": 22}],
                "warmup_seconds": 2,
                "wallets": {"count": 8000}, "merchants": {"count": 10}, "terminals": {"count": 8},
                "generator_signs_proofs": true,
                "tap_timeout_millis": 30000, "abort_ratio": 0.1, "wallet_to_wallet_ratio": 0.1
              },
              "cheating": {"conflict_probes": {"rate_per_second": 4, "delay_millis": 1000}},
              "faults": {"timed": [
                {"at_seconds": 1, "fault": {"type": "kill", "node": "gateway-0-1", "duration_millis": 4000}},
                {"at_seconds": 2, "fault": {"type": "pause", "node": "watchtower-0", "duration_millis": 4000}},
                {"at_seconds": 3, "fault": {"type": "power_loss", "node": "operator-1-0", "duration_millis": 8000}}
              ]}
            }""";

    @TempDir
    Path directory;

    @Test
    @Timeout(900)
    void aKilledWorkerStopsOneRunAndTheNextIsCheckedWithFaultsAcrossHosts() throws Exception {
        try (PortReservation ports = PortReservation.reserve(16, NodeSpec.PORT_COUNT)) {
            runCommand(
                            "bench", "prepare",
                            "--workload", Files.writeString(directory.resolve("workload.json"), WORKLOAD),
                            "--hosts",
                                    Files.write(directory.resolve("hosts.txt"), List.of(SERVER, GENERATOR, GENERATOR)),
                            "--worker-count", 2,
                            "--first-port", ports.getFirstPort(0, NodeSpec.PORT_COUNT),
                            "--cluster", directory.resolve("network"))
                    .requireSuccess();
            try {
                for (String action : List.of("install", "start", "wait")) {
                    runHostScript(SERVER, action);
                }
                verifyRunWithKilledWorker();
                verifyCompleteRun();
            } finally {
                runHostScript(SERVER, "stop");
                runHostScript(GENERATOR, "stop-load", "killed");
                runHostScript(GENERATOR, "stop-load", "complete");
            }
        }
    }

    private void verifyRunWithKilledWorker() throws Exception {
        runHostScript(GENERATOR, "start-load", "killed");
        while (!readOutput("worker-0-killed.log").contains("Funding")) {
            assertThat(directory.resolve("output/worker-0-killed.exit-code"))
                    .as(readOutput("worker-0-killed.log"))
                    .doesNotExist();
            Thread.sleep(50);
        }

        ProcessHandle.of(Long.parseLong(readOutput("worker-1-killed.java-pid").strip()))
                .orElseThrow()
                .destroyForcibly();

        assertThatThrownBy(() -> runHostScript(GENERATOR, "wait-load", "killed", 120))
                .isInstanceOf(AssertionError.class);
        assertThat(readOutput("worker-0-killed.exit-code").strip()).isNotEqualTo("0");
        assertThat(readOutput("worker-0-killed.log")).containsPattern("worker 1 \\S+ accepts no more connections");
    }

    private void verifyCompleteRun() throws Exception {
        runHostScript(SERVER, "load", "complete");
        runHostScript(GENERATOR, "load", "complete");

        String log = readOutput("worker-0-complete.log");
        JsonNode report = Json.getMapper().readTree(readOutput("worker-0-complete.report.json"));
        assertThat(Json.getMapper().readTree(readOutput("worker-1-complete.report.json")))
                .isEqualTo(report);
        assertThat(report.get("violations")).isEmpty();
        assertThat(report.get("unsettled").asLong()).isZero();
        assertThat(report.get("accepted").asLong()).isPositive();
        assertThat(report.get("conflict_probes").asLong()).isPositive();
        assertThat(report.get("faults").findValuesAsText("type"))
                .as(log)
                .containsExactly("kill", "pause", "power_loss");
        assertThat(report.get("counters").has("unrecovered_nodes")).as(log).isFalse();
        assertThat(log).containsPattern("10 s: \\d+ accepted/s.*lowest of 2 workers");
        assertThat(readOutput("operator-1-0.log")).contains("emulated power loss");

        // One checker finds in the files of both workers what they found together.
        Path history = Files.createDirectory(directory.resolve("history"));
        for (int index = 0; index < 2; index++) {
            Processes.runProcess(directory, "cp", "-r", "data/run-complete-%s/history/.".formatted(index), history);
        }
        JsonNode counts = runCommand("check", history, "--output", "json")
                .requireSuccess()
                .parseStdout()
                .get("counts");
        assertThat(counts.get("accepted_taps").asLong())
                .isGreaterThanOrEqualTo(report.get("accepted").asLong());
        counts.properties()
                .forEach(count -> assertThat(report.get("counters").get("history." + count.getKey()))
                        .as(count.getKey())
                        .isEqualTo(count.getValue()));
    }

    private String readOutput(String fileName) throws Exception {
        return Files.readString(directory.resolve("output").resolve(fileName));
    }

    private void runHostScript(String host, Object... arguments) throws Exception {
        Stream<Object> command = Stream.of(
                "env",
                "SIGNONCE_NODE_JAVA_OPTS=" + JAVA_OPTIONS,
                "SIGNONCE_JAVA_OPTS=" + JAVA_OPTIONS,
                Path.of("../scripts/multi-host/host.sh").toAbsolutePath(),
                "network",
                host,
                "data",
                "output");
        Processes.runProcess(
                directory, Stream.concat(command, Stream.of(arguments)).toArray());
    }
}
