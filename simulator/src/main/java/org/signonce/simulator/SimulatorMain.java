package org.signonce.simulator;

import java.io.PrintStream;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.signonce.simulator.guarantor.GuarantorScenario;
import org.signonce.simulator.network.NetworkSimulation;
import org.signonce.simulator.network.OfflineSimulation;

/** Runs a range of seeds of one scenario in parallel. The exit code is 1 if a seed fails, and 2 for a usage error. */
public final class SimulatorMain {
    private static final long PROGRESS_INTERVAL = 1_000;
    private static final Map<String, LongFunction<Map<String, Long>>> SCENARIOS = new TreeMap<>(Map.of(
            "guarantor",
            GuarantorScenario::runSeed,
            "holds",
            NetworkSimulation::runHoldSeed,
            "bank",
            NetworkSimulation::runBankSeed,
            "lock-limit",
            NetworkSimulation::runLockLimitSeed,
            "network",
            NetworkSimulation::runSeed,
            "offline",
            OfflineSimulation::runSeed,
            "owners",
            NetworkSimulation::runOwnerSeed,
            "wide",
            NetworkSimulation::runWideSeed));

    private SimulatorMain() {}

    public static void main(String[] arguments) {
        LongFunction<Map<String, Long>> scenario = arguments.length == 0 ? null : SCENARIOS.get(arguments[0]);
        if (scenario == null || !String.join(" ", arguments).matches("\\S+ [0-9]{1,18}( [1-9][0-9]{0,8}){0,2}")) {
            System.err.println("usage: simulate %s FIRST_SEED [SEED_COUNT [THREAD_COUNT]]"
                    .formatted(String.join("|", SCENARIOS.keySet())));
            System.exit(2);
            return;
        }
        long seedCount = arguments.length > 2 ? Long.parseLong(arguments[2]) : 1;
        int threadCount = arguments.length > 3
                ? Integer.parseInt(arguments[3])
                : Runtime.getRuntime().availableProcessors();
        SeedRunner.Report report =
                SeedRunner.runSeeds(scenario, Long.parseLong(arguments[1]), seedCount, threadCount, finishedCount -> {
                    if (finishedCount % PROGRESS_INTERVAL == 0) {
                        System.err.printf("%d of %d seeds%n", finishedCount, seedCount);
                    }
                });
        printReport(report, seedCount == 1, System.out);
        System.exit(report.failuresBySeed().isEmpty() ? 0 : 1);
    }

    private static void printReport(SeedRunner.Report report, boolean printsStackTraces, PrintStream output) {
        report.counters().forEach((name, count) -> output.printf("%-48s %,15d%n", name, count));
        report.failuresBySeed().forEach((seed, failure) -> {
            output.printf("FAILED seed %d: %s%n", seed, failure);
            if (printsStackTraces) {
                failure.printStackTrace(output);
            }
        });
        output.printf(
                "%d seeds passed, %d failed%n",
                report.passedCount(), report.failuresBySeed().size());
    }
}
