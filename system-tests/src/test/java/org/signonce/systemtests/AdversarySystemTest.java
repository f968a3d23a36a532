package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the benchmark's attacks against real processes, and has the history checker judge the answers. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class AdversarySystemTest {
    private static final String THREE_OF_FIVE = "\"committee_size\": 5, \"threshold\": 3,";

    @TempDir
    Path directory;

    @Test
    void keepsEveryPromiseAtThreeOfFiveUnderAllAttacks() throws IOException {
        JsonNode report = runOnOverlappingCommittees(5, 3, List.of(4), """
                "double_spends": {"rate_per_second": 4, "claim_timeout_millis": 60000},
                "conflict_probes": {"rate_per_second": 5, "delay_millis": 500},
                "races": {"rate_per_second": 10},
                "invalid_spends": {"rate_per_second": 3},
                "replays": {"rate_per_second": 2},
                "withdrawals": {"rate_per_second": 4},
                "withheld_certificates": {"rate_per_second": 3, "max_delay_millis": 1000},
                "fallback": {"rate_per_second": 0.1, "lead_batches": 16, "mass_expiry_lock_count": 200}
                """);

        assertSecondCertificatesOnlyAtQuorumOverlap(report, 1);
        assertThat(report.get("conflict_probes").asLong()).isPositive();
        assertThat(report.get("races").asLong()).isPositive();
        assertThat(report.get("reclaims").asLong()).isEqualTo(216);
        assertThat(getCounter(report, "history.invalid_requests")).isPositive();
        for (String flaw : List.of("inflated_lock", "unsigned_header", "foreign_proof_key")) {
            assertThat(getCounter(report, "invalid_spends." + flaw + ".refused"))
                    .as("refusals of %s by the guarantors and a gateway", flaw)
                    .isGreaterThanOrEqualTo(2);
        }
        assertThat(getCounter(report, "fallback.tap.inside_margin.refused")).isPositive();
        assertThat(getCounter(report, "fallback.reclaimed_funds.spent")).isEqualTo(16);
        assertThat(getCounter(report, "withdrawals")).isPositive();
        assertThat(getCounter(report, "history.max_rules_version_2_height")).isEqualTo(1);
        assertThat(report.get("claimed_value").asLong()).isPositive();
        assertThat(report.get("unpaid_value").asLong()).isZero();
    }

    @Test
    void needsThreeEquivocatorsAtFourOfFiveAndNamesThemAfterTheFirstSpendSettled() throws IOException {
        JsonNode report = runOnOverlappingCommittees(5, 4, List.of(0, 1, 4), """
                "double_spends": {"rate_per_second": 4, "deliveries": ["settled_first"]}
                """);

        assertSecondCertificatesOnlyAtQuorumOverlap(report, 3);
    }

    @Test
    void needsThreeEquivocatorsAtFiveOfSevenAndNamesThemAcrossGateways() throws IOException {
        JsonNode report = runOnOverlappingCommittees(7, 5, List.of(0, 1, 6), """
                "double_spends": {"rate_per_second": 4, "deliveries": ["gateways"]}
                """);

        assertSecondCertificatesOnlyAtQuorumOverlap(report, 3);
    }

    @Test
    void paysEveryMerchantWithTwoColludersInTheDefaultCommittee() throws IOException {
        JsonNode report = runWorkload("", List.of(0, 1), """
                "double_spends": {
                  "rate_per_second": 24,
                  "deliveries": ["gateways", "ledger", "settled_first", "reversed_second", "concurrent", "accepted_first"]
                },
                "coin_reuse": {"rate_per_second": 5},
                "misnamed_reversals": {"rate_per_second": 3},
                "resubmissions": {"rate_per_second": 5}
                """);

        assertThat(getCounter(report, "double_spends.committee_0.prevented")).isGreaterThan(50);
        assertThat(getCounter(report, "double_spends.gateway.accepted")).isPositive();
        assertThat(report.get("double_certificates").asLong()).isZero();
        assertThat(report.get("claimed_value").asLong()).isZero();
        assertThat(getCounter(report, "misnamed_reversals.binary.wrong_payment_id"))
                .isPositive();
        assertThat(getCounter(report, "misnamed_reversals.http.status_402")).isPositive();
        assertThat(getCounter(report, "misnamed_reversals.http_unnamed.status_409"))
                .isPositive();
        assertThat(getCounter(report, "resubmissions.gateway.reversed")).isPositive();
        assertThat(getCounter(report, "resubmissions.reused_payment_id.wrong_payment_id"))
                .isPositive();
    }

    @Test
    void convictsAnOperatorThatDeniesItsVotes() throws IOException {
        JsonNode report = runWorkload("", "denying_votes", List.of(0), """
                "races": {"rate_per_second": 10, "tap_all_ratio": 1}
                """);

        assertThat(getCounter(report, "history.max_denied_votes")).isPositive();
        assertThat(getCounter(report, "history.max_convicted_operators")).isEqualTo(1);
    }

    /** All payments are sent together, because the first one that a gateway sees convicts the equivocator. */
    @Test
    void refusesSettledCoinsAtThreeOfFiveBeforeTheEquivocatorIsConvicted() throws IOException {
        JsonNode report = runWorkload(THREE_OF_FIVE, List.of(0), """
                "coin_reuse": {"rate_per_second": 15, "burst_interval_millis": 12000}
                """);

        assertThat(getCounter(report, "history.settled_coin_submissions_before_conviction"))
                .isGreaterThan(30);
        assertThat(getCounter(report, "coin_reuse.gateway.conflict")).isPositive();
        assertThat(getCounter(report, "coin_reuse.gateway.accepted")).isZero();
    }

    @Test
    void paysTheMerchantFirstWhenOwnersDiluteItsClaims() throws IOException {
        JsonNode report = runWorkload(THREE_OF_FIVE, List.of(0), """
                "partial_overlaps": {"rate_per_second": 5, "burst_interval_millis": 5000, "claim_timeout_millis": 60000}
                """);

        assertThat(getCounter(report, "history.accepted_claims")).isPositive();
        assertThat(getCounter(report, "history.partial_payments")).isPositive();
        assertThat(getCounter(report, "history.accepted_unpaid_value")).isZero();
        assertThat(report.get("unpaid_value").asLong())
                .as("the owners' claims exceed the bond")
                .isPositive();
    }

    private static void assertSecondCertificatesOnlyAtQuorumOverlap(JsonNode report, int equivocatorCount) {
        assertThat(getCounter(report, "double_spends.committee_0.two_certificates"))
                .isPositive();
        assertThat(getCounter(report, "double_spends.committee_1.prevented")).isPositive();
        assertThat(getCounter(report, "double_spends.committee_1.two_certificates"))
                .isZero();
        assertThat(getCounter(report, "history.max_convicted_operators")).isEqualTo(equivocatorCount);
    }

    /**
     * With n + 1 operators, committee 0 lacks operator n, and committee 1 lacks operator n - 1. The callers put 2k - n
     * equivocators in the first, and one fewer in the second.
     */
    private JsonNode runOnOverlappingCommittees(
            int committeeSize, int threshold, List<Integer> equivocators, String cheating) throws IOException {
        String committees = "\"operators\": %d, \"committee_size\": %d, \"threshold\": %d, \"committees\": 2,"
                .formatted(committeeSize + 1, committeeSize, threshold);
        return runWorkload(committees, equivocators, cheating);
    }

    /** {@code committees} holds keys of the topology, each followed by a comma. */
    private JsonNode runWorkload(String committees, List<Integer> equivocators, String cheating) throws IOException {
        return runWorkload(committees, "equivocating", equivocators, cheating);
    }

    private JsonNode runWorkload(String committees, String behavior, List<Integer> equivocators, String cheating)
            throws IOException {
        String operators = equivocators.stream()
                .map(index -> "{\"operator\": %d, \"behavior\": \"%s\", \"bond\": 1000000}".formatted(index, behavior))
                .collect(Collectors.joining(","));
        Path workload = directory.resolve("workload.json");
        Files.writeString(workload, """
                {
                  "topology": {
                    %s "nodes_per_operator": 1,
                    "replication_factor": 1, "ledger_partitions": 1, "watchtowers": 1,
                    "batch_interval_millis": 500, "accept_margin_millis": 3000,
                    "settings": {"ledger": {"claim_window_millis": 5000}}
                  },
                  "traffic": {
                    "phases": [{"rate_per_second": 10, "duration_seconds": 4}], "warmup_seconds": 1,
                    "wallets": {"count": 20}, "merchants": {"count": 2}, "tap_timeout_millis": 10000
                  },
                  "operators": [%s],
                  "cheating": {%s}
                }
                """.formatted(committees, operators, cheating));

        CommandResult result = CommandResult.runCommand(
                "bench", "--workload", workload, "--run-directory", directory.resolve("run"), "--output", "json");

        assertThat(result.stdout()).as(result.stderr()).isNotEmpty();
        JsonNode report = result.parseStdout();
        assertThat(report.get("violations")).isEmpty();
        assertThat(report.get("unsettled").asLong()).isZero();
        return report;
    }

    private static long getCounter(JsonNode report, String name) {
        return report.get("counters").path(name).asLong();
    }
}
