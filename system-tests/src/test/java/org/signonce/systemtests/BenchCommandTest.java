package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.cli.common.ExitCode;

/** Runs {@code bench} on a small private cluster. It asserts what happened and what was checked, never how fast. */
class BenchCommandTest {
    @SuppressWarnings("InlineFormatString") // The text is too long to inline.
    private static final String WORKLOAD = """
            {
              "topology": {
                "operators": 3, "committee_size": 3, "threshold": 2, "nodes_per_operator": 1,
                "ledger_partitions": 1, "watchtowers": 1, "batch_interval_millis": %d, "confirmation_depth": %d
              },
              "traffic": {
                "phases": [{"rate_per_second": 60, "duration_seconds": 6}],
                "warmup_seconds": 2,
                "wallets": {"count": 200}, "merchants": {"count": 10},
                "inputs_per_spend": {"min": 1, "max": 3}, "tap_timeout_millis": 30000,
                "wallet_to_wallet_ratio": 0.1, "duplicate_ratio": 0.2, "abort_ratio": 0.1, "top_up_ratio": 0.1,
                "flood_rate_per_second": 20, "respend_ratio": 0.5
              },
              "faults": {"timed": [{"at_seconds": 0, "fault": {"type": "power_loss", "node": "operator-1-0"}}]}
            }""";

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"1000, 1", "300, 20"})
    void runsAWorkloadWithAFaultAndLeavesAHistoryThatCheckAccepts(int batchIntervalMillis, int confirmationDepth)
            throws IOException {
        Path workloadFile = Files.writeString(
                directory.resolve("workload.json"), WORKLOAD.formatted(batchIntervalMillis, confirmationDepth));
        Path runDirectory = directory.resolve("run");

        JsonNode report = runCommand(
                        "bench", "--workload", workloadFile, "--run-directory", runDirectory, "--output", "json")
                .requireSuccess()
                .parseStdout();

        assertThat(report.get("violations")).isEmpty();
        assertThat(report.get("unsettled").asLong()).isZero();
        assertThat(report.get("attempted").asLong()).isBetween(250L, 400L);
        assertThat(report.get("accepted").asLong()).isPositive();
        assertThat(report.get("faults_injected").asLong()).isEqualTo(1);
        assertThat(report.get("cpu_us_per_transfer").fieldNames())
                .toIterable()
                .containsExactlyInAnyOrder("total", "gateway", "guarantor", "ledger", "load_generator", "watchtower");
        assertThat(report.at("/counters/wallet_to_wallet_transfers").asLong()).isPositive();
        assertThat(report.at("/counters/duplicates").asLong()).isPositive();
        assertThat(report.at("/counters/arrivals.spendable").asLong()).isPositive();

        JsonNode check = runCommand("check", runDirectory.resolve("history"), "--output", "json")
                .requireSuccess()
                .parseStdout();
        assertThat(check.at("/counts/accepted_taps").asLong())
                .isGreaterThanOrEqualTo(report.get("accepted").asLong());

        JsonNode merged = runCommand(
                        "bench", "merge", "--results", runDirectory.resolve("result.json"), "--output", "json")
                .requireSuccess()
                .parseStdout();
        assertThat(merged).isEqualTo(report);
    }

    @Test
    void runsSeparateSdkAndHttpTerminalsInTwoProcesses() throws IOException {
        Path workloadFile = Files.writeString(directory.resolve("workload.json"), """
                {
                  "topology": {
                    "operators": 3, "committee_size": 3, "threshold": 2, "nodes_per_operator": 1,
                    "ledger_partitions": 1, "watchtowers": 1, "batch_interval_millis": 500, "confirmation_depth": 4
                  },
                  "traffic": {
                    "phases": [{"rate_per_second": 50, "duration_seconds": 8}],
                    "warmup_seconds": 2,
                    "wallets": {"count": 200}, "merchants": {"count": 10},
                    "terminals": {
                      "count": 40, "http_share": 0.25, "ignore_advice_share": 0.5,
                      "crash_ratio": 0.05, "restart_delay_millis": 300,
                      "reconnections": [{"at_seconds": 1, "share": 0.5}]
                    },
                    "load_processes": 2,
                    "inputs_per_spend": {"min": 1, "max": 2}, "input_count_weights": [3, 1],
                    "tap_timeout_millis": 30000, "abort_ratio": 0.15, "retries": {"ratio": 0.5},
                    "refunds": {"ratio": 0.1}, "forgeries": {"terminal_ratio": 0.05, "guarantor_ratio": 0.05}
                  },
                  "faults": {"timed": [{"at_seconds": 1, "fault": {"type": "rolling_restart", "role": "guarantor"}}]}
                }""");

        JsonNode report = runCommand(
                        "bench",
                        "--workload",
                        workloadFile,
                        "--run-directory",
                        directory.resolve("run"),
                        "--output",
                        "json")
                .requireSuccess()
                .parseStdout();

        assertThat(report.get("violations")).isEmpty();
        assertThat(report.get("unsettled").asLong()).isZero();
        assertThat(report.at("/counters/unfinished_attempts").asLong()).isZero();
        assertThat(report.at("/counters/load_processes").asLong()).isEqualTo(2);
        assertThat(report.get("attempted").asLong()).isBetween(250L, 500L);
        // Shared hosts would have 6 connections. Each terminal has at most one to each of the three gateways,
        // except that an HTTP terminal opens another while its connections are busy.
        assertThat(report.get("terminal_connections").asLong()
                        - report.at("/counters/extra_http_connections").asLong())
                .isBetween(40L, 120L);
        assertThat(report.get("requests_per_tap").asDouble()).isGreaterThan(0.5);
        assertThat(report.at("/payment_bytes/p50").asLong())
                .isBetween(250L, report.at("/payment_bytes/max").asLong());
        assertThat(report.at("/settlement_lag_ms/p50").asLong()).isPositive();
        assertThat(report.get("reversals").asLong()).isPositive();
        assertThat(report.at("/counters/refused_reversals").asLong()).isZero();
        assertThat(report.at("/counters/accepted_over_http").asLong()).isPositive();
        assertThat(report.at("/counters/forgeries_at_terminals").asLong()).isPositive();
        assertThat(report.at("/counters/forgeries_at_guarantors").asLong()).isPositive();
        assertThat(report.at("/counters/fault.rolling_restart").asLong())
                .isPositive()
                .isEqualTo(3 - report.at("/counters/nodes_not_restarted").asLong());
        assertThat(report.at("/counters/terminal_crashes").asLong()).isPositive();
        assertThat(report.at("/counters/history.merchant_refunds").asLong()).isPositive();
        assertThat(report.at("/counters/history.terminal_refusals").asLong())
                .isEqualTo(report.at("/counters/taps_refused_by_terminal").asLong());
    }

    @Test
    void rejectsAnUnknownKeyBeforeItStartsAnything() throws IOException {
        Path workloadFile = Files.writeString(directory.resolve("workload.json"), "{\"traffic\": {\"walets\": {}}}");

        CommandResult result =
                runCommand("bench", "--workload", workloadFile, "--run-directory", directory.resolve("run"));

        assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE);
        assertThat(result.stderr()).contains("unknown key \"walets\"");
        assertThat(directory.resolve("run")).doesNotExist();
    }
}
