package org.signonce.testkit.workload;

import static org.signonce.testkit.workload.RangeChecks.requireRange;
import static org.signonce.testkit.workload.RangeChecks.requireRatio;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.signonce.runtime.config.Json;

/** The {@code cheating} section of a workload; docs/adversaries.md describes every key. A rate of 0 turns one off. */
public record CheatingSpec(
        Probes conflictProbes,
        Races races,
        Rate invalidSpends,
        Rate replays,
        Withholding withheldCertificates,
        DoubleSpends doubleSpends,
        CoinReuse coinReuse,
        PartialOverlaps partialOverlaps,
        Rate misnamedReversals,
        Rate resubmissions,
        Rate withdrawals,
        Fallback fallback,
        OfflineGates offlineGates) {
    private static final long MAX_DELAY_MILLIS = 3_600_000;

    private static final long MAX_BURST_INTERVAL_MILLIS = 300_000;

    private static final CheatingSpec DEFAULT = new CheatingSpec(
            new Probes(0, /* delayMillis= */ 15_000),
            new Races(
                    0,
                    List.of(List.of(2, 2, 1), List.of(3, 2), List.of()),
                    /* multiInputRatio= */ 0.2,
                    /* wholeLockRatio= */ 0.1,
                    /* followUpRatio= */ 0.05,
                    /* tapAllRatio= */ 0),
            new Rate(0),
            new Rate(0),
            new Withholding(0, /* maxDelayMillis= */ 10_000),
            new DoubleSpends(
                    0,
                    List.of(Delivery.GATEWAYS, Delivery.LEDGER, Delivery.SETTLED_FIRST, Delivery.REVERSED_SECOND),
                    /* claimTimeoutMillis= */ 0),
            new CoinReuse(0, /* delayMillis= */ 5_000, /* burstIntervalMillis= */ 0),
            new PartialOverlaps(0, /* burstIntervalMillis= */ 10_000, /* claimTimeoutMillis= */ 0),
            new Rate(0),
            new Rate(0),
            new Rate(0),
            new Fallback(0, /* leadBatches= */ 10, /* massExpiryLockCount= */ 0),
            new OfflineGates(0, /* tapsPerGate= */ 100, /* cheatsPerGate= */ 1, /* reconnectSeconds= */ 0));

    /** Attempts per second, summed over all workers. */
    public record Rate(double ratePerSecond) {
        public Rate {
            requireRate(ratePerSecond);
        }
    }

    /** Spends that every guarantor signs, and whose inputs are probed {@code delayMillis} later and after each fault. */
    public record Probes(double ratePerSecond, long delayMillis) {
        public Probes {
            requireRate(ratePerSecond);
            requireRange("delay_millis", delayMillis, 0, MAX_DELAY_MILLIS);
        }
    }

    /** @param splits how many guarantors get each contender first; an empty split is a race of two gates */
    public record Races(
            double ratePerSecond,
            List<List<Integer>> splits,
            double multiInputRatio,
            double wholeLockRatio,
            double followUpRatio,
            double tapAllRatio) {
        public Races {
            requireRate(ratePerSecond);
            requireRange("the length of splits", splits.size(), 1, 1_000);
            for (List<Integer> split : splits) {
                if (split.size() == 1 || split.stream().anyMatch(count -> count < 1)) {
                    throw new IllegalArgumentException(
                            "a split needs no counts, or two or more positive ones, got " + split);
                }
            }
            requireRatio("multi_input_ratio", multiInputRatio);
            requireRatio("whole_lock_ratio", wholeLockRatio);
            requireRatio("follow_up_ratio", followUpRatio);
            requireRatio("tap_all_ratio", tapAllRatio);
        }
    }

    public record Withholding(double ratePerSecond, long maxDelayMillis) {
        public Withholding {
            requireRate(ratePerSecond);
            requireRange("max_delay_millis", maxDelayMillis, 0, MAX_DELAY_MILLIS);
        }
    }

    /** Where a colluding owner shows its two conflicting spends. */
    public enum Delivery {
        /** At two different gateways at once. */
        GATEWAYS,
        /** Both straight to the ledger. */
        LEDGER,
        /** The first straight to the ledger, and the second at a gateway two confirmed batches later. */
        SETTLED_FIRST,
        /** The first at a gateway; the second is aborted at a gate, and its certificate goes to the ledger. */
        REVERSED_SECOND,
        /** The second at a gateway, while the owner collects votes for the first, pays itself and goes to the ledger. */
        CONCURRENT,
        /** The second at a gateway; once it is accepted, the owner tries to reach the ledger with the first before it. */
        ACCEPTED_FIRST
    }

    /** @param claimTimeoutMillis how long the run waits at its end for bonds to pay the claims */
    public record DoubleSpends(double ratePerSecond, List<Delivery> deliveries, long claimTimeoutMillis) {
        public DoubleSpends {
            requireRate(ratePerSecond);
            requireRange("the length of deliveries", deliveries.size(), 1, 1_000);
            requireRange("claim_timeout_millis", claimTimeoutMillis, 0, MAX_DELAY_MILLIS);
        }
    }

    /**
     * Payments from coins whose certificate has had a receipt for at least {@code delayMillis}.
     *
     * @param burstIntervalMillis the payments are held and sent together at this interval, or at once if it is 0
     */
    public record CoinReuse(double ratePerSecond, long delayMillis, long burstIntervalMillis) {
        public CoinReuse {
            requireRate(ratePerSecond);
            requireRange("delay_millis", delayMillis, 0, MAX_DELAY_MILLIS);
            requireRange("burst_interval_millis", burstIntervalMillis, 0, MAX_BURST_INTERVAL_MILLIS);
        }
    }

    /** Payments that overlap a settled coin. The other components are those of {@link CoinReuse} and {@link DoubleSpends}. */
    public record PartialOverlaps(double ratePerSecond, long burstIntervalMillis, long claimTimeoutMillis) {
        public PartialOverlaps {
            requireRate(ratePerSecond);
            requireRange("burst_interval_millis", burstIntervalMillis, 0, MAX_BURST_INTERVAL_MILLIS);
            requireRange("claim_timeout_millis", claimTimeoutMillis, 0, MAX_DELAY_MILLIS);
        }
    }

    /**
     * Groups of locks that expire during the run.
     *
     * @param leadBatches the batches between the funding of a group and the start of its accept margin
     * @param massExpiryLockCount additional locks that expire together with the first group
     */
    public record Fallback(double ratePerSecond, int leadBatches, int massExpiryLockCount) {
        public Fallback {
            requireRange("rate_per_second", ratePerSecond, 0, 100.0);
            requireRange("lead_batches", leadBatches, 1, 10_000);
            requireRange("mass_expiry_lock_count", massExpiryLockCount, 0, 10_000_000);
        }
    }

    /**
     * Gates that have deferred taps before the run. A {@code count} of 0 turns them off.
     *
     * @param cheatsPerGate further taps whose owners settle the same coins to themselves; a gate lists its last 1,000 losses
     * @param reconnectSeconds the offset in the measured interval at which all gates regain their uplinks
     */
    public record OfflineGates(int count, int tapsPerGate, int cheatsPerGate, int reconnectSeconds) {
        public OfflineGates {
            requireRange("count", count, 0, 1_000);
            requireRange("taps_per_gate", tapsPerGate, 1, 50_000);
            requireRange("cheats_per_gate", cheatsPerGate, 0, 1_000);
            requireRange("reconnect_seconds", reconnectSeconds, 0, 3_600);
        }
    }

    public static CheatingSpec parse(String sourceName, JsonNode section) {
        return Json.applyOverrides(sourceName, DEFAULT, section, CheatingSpec.class);
    }

    private static void requireRate(double ratePerSecond) {
        requireRange("rate_per_second", ratePerSecond, 0, 100_000.0);
    }
}
