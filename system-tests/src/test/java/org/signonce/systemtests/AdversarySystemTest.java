package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the benchmark's attacks against real processes, and has the history checker judge the answers. Each cluster has
 * two overlapping committees: the first with 2k - n equivocators, and the second with one fewer.
 */
class AdversarySystemTest {
    @TempDir
    Path directory;

    @Test
    void keepsEveryPromiseAtThreeOfFiveUnderAllAttacks() throws IOException {
        JsonNode report = runWorkload(5, 3, List.of(4), """
                "double_spends": {"rate_per_second": 4, "claim_timeout_millis": 60000},
                "conflict_probes": {"rate_per_second": 5, "delay_millis": 500},
                "races": {"rate_per_second": 10},
                "invalid_spends": {"rate_per_second": 3},
                "replays": {"rate_per_second": 2},
                "withheld_certificates": {"rate_per_second": 3, "max_delay_millis": 1000},
                "fallback": {"rate_per_second": 0.1, "lead_batches": 16, "mass_expiry_lock_count": 200}
                """);

        assertSecondCertificatesOnlyAtQuorumOverlap(report, 1);
        assertThat(report.get("conflict_probes").asLong()).isPositive();
        assertThat(report.get("races").asLong()).isPositive();
        assertThat(report.get("reclaims").asLong()).isEqualTo(216);
        assertThat(getCounter(report, "history.invalid_requests")).isPositive();
        assertThat(getCounter(report, "fallback.tap.inside_margin.refused")).isPositive();
        assertThat(getCounter(report, "fallback.reclaimed_funds.spent")).isEqualTo(16);
        assertThat(report.get("claimed_value").asLong()).isPositive();
        assertThat(report.get("unpaid_value").asLong()).isZero();
    }

    @Test
    void needsThreeEquivocatorsAtFourOfFiveAndNamesThemAfterTheFirstSpendSettled() throws IOException {
        JsonNode report = runWorkload(5, 4, List.of(0, 1, 4), """
                "double_spends": {"rate_per_second": 4, "deliveries": ["settled_first"]}
                """);

        assertSecondCertificatesOnlyAtQuorumOverlap(report, 3);
    }

    @Test
    void needsThreeEquivocatorsAtFiveOfSevenAndNamesThemAcrossGateways() throws IOException {
        JsonNode report = runWorkload(7, 5, List.of(0, 1, 6), """
                "double_spends": {"rate_per_second": 4, "deliveries": ["gateways"]}
                """);

        assertSecondCertificatesOnlyAtQuorumOverlap(report, 3);
    }

    private static void assertSecondCertificatesOnlyAtQuorumOverlap(JsonNode report, int equivocatorCount) {
        assertThat(getCounter(report, "double_spends.committee_0.two_certificates"))
                .isPositive();
        assertThat(getCounter(report, "double_spends.committee_1.prevented")).isPositive();
        assertThat(getCounter(report, "double_spends.committee_1.two_certificates"))
                .isZero();
        assertThat(getCounter(report, "history.max_convicted_operators")).isEqualTo(equivocatorCount);
    }

    /** With n + 1 operators, committee 0 lacks operator n, and committee 1 lacks operator n - 1. */
    private JsonNode runWorkload(int committeeSize, int threshold, List<Integer> equivocators, String cheating)
            throws IOException {
        String operators = equivocators.stream()
                .map("{\"operator\": %d, \"behavior\": \"equivocating\", \"bond\": 1000000}"::formatted)
                .collect(Collectors.joining(","));
        Path workload = directory.resolve("workload.json");
        Files.writeString(workload, """
                {
                  "topology": {
                    "operators": %d, "committee_size": %d, "threshold": %d, "committees": 2, "nodes_per_operator": 1,
                    "replication_factor": 1, "ledger_partitions": 1, "watchtowers": 1,
                    "batch_interval_millis": 500, "accept_margin_millis": 3000,
                    "settings": {"ledger": {"claim_window_millis": 1000}}
                  },
                  "traffic": {
                    "phases": [{"rate_per_second": 10, "duration_seconds": 4}], "warmup_seconds": 1,
                    "wallets": {"count": 20}, "merchants": {"count": 2}, "tap_timeout_millis": 10000
                  },
                  "operators": [%s],
                  "cheating": {%s}
                }
                """.formatted(committeeSize + 1, committeeSize, threshold, operators, cheating));

        CommandResult result = CommandResult.runCommand(
                "bench", "--workload", workload, "--run-directory", directory.resolve("run"), "--output", "json");

        assertThat(result.stdout()).as(result.stderr()).isNotEmpty();
        JsonNode report = result.parseStdout();
        // The 5 s deadline depends on the machine's load; workloads/equivocation.json measures it.
        assertThat(report.get("violations"))
                .filteredOn(violation -> !violation.get("code").asText().equals("evidence_late"))
                .isEmpty();
        assertThat(report.get("unsettled").asLong()).isZero();
        return report;
    }

    private static long getCounter(JsonNode report, String name) {
        return report.get("counters").path(name).asLong();
    }
}
