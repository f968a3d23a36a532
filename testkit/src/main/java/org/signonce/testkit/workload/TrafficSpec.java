package org.signonce.testkit.workload;

import static org.signonce.testkit.workload.RangeChecks.requireRange;
import static org.signonce.testkit.workload.RangeChecks.requireRatio;

import java.util.List;
import java.util.random.RandomGenerator;

/** The honest traffic of a workload. docs/workloads.md describes every key. */
public record TrafficSpec(
        List<Phase> phases,
        int warmupSeconds,
        Bursts bursts,
        Population wallets,
        Population merchants,
        TerminalSpec terminals,
        Range amount,
        Range inputsPerSpend,
        List<Double> inputCountWeights,
        long lockAmount,
        long lockLifetimeMillis,
        boolean merkleProofs,
        boolean generatorSignsProofs,
        int tapTimeoutMillis,
        double topUpRatio,
        double walletToWalletRatio,
        double respendRatio,
        double duplicateRatio,
        double abortRatio,
        Retries retries,
        Refunds refunds,
        HoldSpec holds,
        Forgeries forgeries,
        double statusQueryRatio,
        double floodRatePerSecond,
        int loadThreads,
        int loadProcesses,
        int terminalFlushIntervalMicros,
        boolean terminalThrottle) {
    private static final int MAX_DURATION_SECONDS = 86_400;
    private static final int MAX_INPUTS = 8;

    public static final TrafficSpec DEFAULT = new TrafficSpec(
            List.of(new Phase(1_000, 60)),
            /* warmupSeconds= */ 20,
            new Bursts(5_000, 400, 1.3, 20),
            /* wallets= */ new Population(100_000, 0.8, 0),
            /* merchants= */ new Population(14_000, 0.9, 0),
            TerminalSpec.DEFAULT,
            /* amount= */ new Range(100, 900),
            /* inputsPerSpend= */ new Range(1, 1),
            /* inputCountWeights= */ List.of(),
            /* lockAmount= */ 2_000_000_000L,
            /* lockLifetimeMillis= */ 30 * 86_400_000L,
            /* merkleProofs= */ false,
            /* generatorSignsProofs= */ false,
            /* tapTimeoutMillis= */ 2_000,
            /* topUpRatio= */ 0,
            /* walletToWalletRatio= */ 0,
            /* respendRatio= */ 0,
            /* duplicateRatio= */ 0,
            /* abortRatio= */ 0,
            new Retries(0, 0.5, 2, 500),
            new Refunds(0, 1_000),
            HoldSpec.DEFAULT,
            new Forgeries(0, 0),
            /* statusQueryRatio= */ 0,
            /* floodRatePerSecond= */ 0,
            /* loadThreads= */ 0,
            /* loadProcesses= */ 0,
            /* terminalFlushIntervalMicros= */ 4_000,
            /* terminalThrottle= */ true);

    /** An interval with a constant mean rate, summed over all workers. */
    public record Phase(double ratePerSecond, int durationSeconds) {
        public Phase {
            requireRange("rate_per_second", ratePerSecond, 0.1, 5_000_000);
            requireRange("duration_seconds", durationSeconds, 1, MAX_DURATION_SECONDS);
        }
    }

    /** Periodic surges whose extra taps go to {@code merchantCount} merchants. They preserve the mean rate. */
    public record Bursts(int intervalMillis, int durationMillis, double rateMultiplier, int merchantCount) {
        public Bursts {
            requireRange("interval_millis", intervalMillis, 1, Integer.MAX_VALUE);
            requireRange("duration_millis", durationMillis, 0, intervalMillis);
            requireRange("rate_multiplier", rateMultiplier, 1, 1_000);
            requireRange("merchant_count", merchantCount, 1, Integer.MAX_VALUE);
        }
    }

    /**
     * Wallets or merchants and their popularity.
     *
     * @param skew the exponent of a power law over the ranks; 0 is uniform
     * @param hottestShare the share of all taps that one member takes in addition
     */
    public record Population(int count, double skew, double hottestShare) {
        public Population {
            requireRange("count", count, 1, Integer.MAX_VALUE);
            requireRange("skew", skew, 0, 3);
            requireRange("hottest_share", hottestShare, 0, 0.9);
        }
    }

    /** A uniform distribution with inclusive bounds. */
    public record Range(int min, int max) {
        public Range {
            requireRange("min", min, 1, Integer.MAX_VALUE);
            requireRange("max", max, min, Integer.MAX_VALUE - 1);
        }
    }

    /** What a shopper does after a failed tap: with probability {@code ratio}, tap again with a new spend. */
    public record Retries(double ratio, double otherGateRatio, int maxCount, int delayMillis) {
        public Retries {
            requireRatio("ratio", ratio);
            requireRatio("other_gate_ratio", otherGateRatio);
            requireRange("max_count", maxCount, 0, 100);
            requireRange("delay_millis", delayMillis, 0, 60_000);
        }
    }

    /** The share of accepted taps that the merchant refunds in full, {@code delayMillis} after the acceptance. */
    public record Refunds(double ratio, int delayMillis) {
        public Refunds {
            requireRatio("ratio", ratio);
            requireRange("delay_millis", delayMillis, 0, 60_000);
        }
    }

    /** The forged payments per honest tap that go through its terminal, and straight to every member of its committee. */
    public record Forgeries(double terminalRatio, double guarantorRatio) {
        public Forgeries {
            requireRatio("terminal_ratio", terminalRatio);
            requireRatio("guarantor_ratio", guarantorRatio);
        }
    }

    public TrafficSpec {
        inputCountWeights = List.copyOf(inputCountWeights);
        requireWeights(inputCountWeights, inputsPerSpend);
        phases = List.copyOf(phases);
        requireRange("the length of phases", phases.size(), 1, 1_000);
        requireRange("warmup_seconds", warmupSeconds, 0, MAX_DURATION_SECONDS);
        requireRange("inputs_per_spend.max", inputsPerSpend.max(), 1, MAX_INPUTS);
        requireRange("amount.min", amount.min(), inputsPerSpend.max(), Integer.MAX_VALUE);
        long maxLockAmount = Long.MAX_VALUE / 4 / wallets.count() / inputsPerSpend.max();
        requireRange("lock_amount", lockAmount, amount.max(), maxLockAmount);
        requireRange("lock_lifetime_millis", lockLifetimeMillis, 1, Long.MAX_VALUE / 4);
        requireRange("tap_timeout_millis", tapTimeoutMillis, 1, 60_000);
        requireRatio("top_up_ratio", topUpRatio);
        requireRatio("wallet_to_wallet_ratio", walletToWalletRatio);
        requireRatio("respend_ratio", respendRatio);
        requireRatio("duplicate_ratio", duplicateRatio);
        requireRatio("abort_ratio", abortRatio);
        requireRatio("status_query_ratio", statusQueryRatio);
        requireRange("flood_rate_per_second", floodRatePerSecond, 0, 1_000_000.0);
        requireRange("load_processes", loadProcesses, 0, 256);
        requireRange("load_threads", loadThreads, 0, 256);
        requireRange("terminal_flush_interval_micros", terminalFlushIntervalMicros, 100, 100_000);
    }

    private static void requireWeights(List<Double> weights, Range inputsPerSpend) {
        if (weights.isEmpty()) {
            return;
        }
        int expectedSize = inputsPerSpend.max() - inputsPerSpend.min() + 1;
        if (weights.size() != expectedSize || weights.stream().allMatch(weight -> weight == 0)) {
            throw new IllegalArgumentException(
                    "input_count_weights must have %d weights for inputs_per_spend, not all 0, got %s"
                            .formatted(expectedSize, weights));
        }
        weights.forEach(weight -> requireRange("input_count_weights", weight, 0, 1e9));
    }

    /** Returns whether the wallet with this 32-bit key hash pays with the money that it receives. */
    public boolean isRespending(long keyHash) {
        // The high bits select the shard and the partition.
        return keyHash % 10_000 < Math.round(respendRatio * 10_000);
    }

    /** Draws the number of inputs of a spend. */
    public int drawInputCount(RandomGenerator random) {
        if (inputCountWeights.isEmpty()) {
            return random.nextInt(inputsPerSpend.min(), inputsPerSpend.max() + 1);
        }
        double remaining = random.nextDouble(
                inputCountWeights.stream().mapToDouble(Double::doubleValue).sum());
        int index = 0;
        while (index < inputCountWeights.size() - 1 && remaining >= inputCountWeights.get(index)) {
            remaining -= inputCountWeights.get(index++);
        }
        return inputsPerSpend.min() + index;
    }

    /** Returns the length of the measured interval. */
    public int sumDurationSeconds() {
        return phases.stream().mapToInt(Phase::durationSeconds).sum();
    }

    public double findMaxRatePerSecond() {
        return phases.stream().mapToDouble(Phase::ratePerSecond).max().orElseThrow();
    }
}
