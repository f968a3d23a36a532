package org.signonce.simulator.network;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The shape of one run. Each run enables a different subset of the faults, which reaches states that a run with all of
 * them would keep interrupting.
 *
 * @param faultGapMillis the mean time between two faults
 */
public record NetworkScenario(Operators operators, Settings settings, List<FaultKind> faults, int faultGapMillis) {
    public static final long BATCH_INTERVAL_MILLIS = 1_000;
    public static final long TRAFFIC_MILLIS = 25_000;

    /** Exceeds the time with faults, so every certificate can reach a running ledger within it, as acceptance assumes. */
    public static final long ACCEPT_MARGIN_MILLIS = 35_000;

    /** No lock of this lifetime expires during a run, so no reclaim hides stranded coins. */
    static final long LONG_LOCK_LIFETIME_MILLIS = 3_600_000;

    /** From this 2k - n on, a committee is as safe as the default one. */
    static final int SAFE_QUORUM_OVERLAP = 3;

    private static final int[][] QUORUMS = {
        {5, 7}, {5, 7}, {5, 7}, {5, 7}, {3, 5}, {3, 5}, {3, 5}, {2, 3}, {3, 4}, {4, 5}
    };

    private static final int[][] WIDE_QUORUMS = {{18, 30}, {36, 60}, {39, 64}};

    public enum Behavior {
        HONEST,
        /** Votes for every spend. */
        EQUIVOCATING,
        /** Votes for every spend, but may also stay silent, answer late, refuse or corrupt its answer. */
        ERRATIC
    }

    /**
     * The committees and their dishonest members.
     *
     * @param committeeCount committee {@code c} consists of the operators from index {@code c} on, so committees overlap
     * @param colluderCount the first operators, which are dishonest; all others are honest
     */
    public record Operators(
            int threshold, int committeeSize, int committeeCount, int colluderCount, Behavior behavior) {
        static Operators draw(RandomGenerator random, int[][] quorums) {
            int[] quorum = quorums[random.nextInt(quorums.length)];
            int overlap = 2 * quorum[0] - quorum[1];
            int colluderCount = switch (random.nextInt(6)) {
                case 0, 1 -> 0;
                case 2 -> 1;
                case 3, 4 -> Math.max(1, overlap - 1);
                default -> overlap;
            };
            Behavior dishonest = random.nextInt(3) > 0 ? Behavior.EQUIVOCATING : Behavior.ERRATIC;
            return new Operators(
                    quorum[0],
                    quorum[1],
                    random.nextInt(1, 3),
                    colluderCount,
                    colluderCount == 0 ? Behavior.HONEST : dishonest);
        }

        int getCount() {
            return committeeSize + committeeCount - 1;
        }

        int getQuorumOverlap() {
            return 2 * threshold - committeeSize;
        }

        int countColluders(int committeeId) {
            return Math.max(0, colluderCount - committeeId);
        }

        /** Returns whether at least 2k - n members of the committee equivocate. */
        boolean allowsDoubleCertificates(int committeeId) {
            return countColluders(committeeId) >= getQuorumOverlap();
        }

        /** Returns whether the committee still has k members after its colluders are convicted. */
        boolean hasHonestQuorum(int committeeId) {
            return committeeSize - countColluders(committeeId) >= threshold;
        }
    }

    /**
     * The deployment and its configuration.
     *
     * @param hasSmallBonds whether the claims of a run exceed the colluders' bonds
     */
    public record Settings(
            int gatewayGroupCount,
            int ledgerPartitionCount,
            int confirmationDepth,
            long lockLifetimeMillis,
            long reversalWindowMillis,
            boolean hasSmallBonds,
            boolean askAllGuarantors) {
        static Settings draw(RandomGenerator random) {
            return new Settings(
                    random.nextInt(3) == 0 ? 2 : 1,
                    random.nextInt(1, 4),
                    random.nextInt(1, 3),
                    random.nextBoolean()
                            ? LONG_LOCK_LIFETIME_MILLIS
                            : ACCEPT_MARGIN_MILLIS + random.nextLong(25_000, 60_000),
                    random.nextLong(5, 12) * BATCH_INTERVAL_MILLIS,
                    random.nextBoolean(),
                    random.nextBoolean());
        }
    }

    /** Returns committees of 3-of-5 and two ledger partitions, without faults, for tests that script their own. */
    public static NetworkScenario createScripted(int committeeCount, Behavior firstOperator, long lockLifetimeMillis) {
        return new NetworkScenario(
                new Operators(3, 5, committeeCount, firstOperator == Behavior.HONEST ? 0 : 1, firstOperator),
                new Settings(1, 2, 1, lockLifetimeMillis, ACCEPT_MARGIN_MILLIS, false, true),
                List.of(),
                1);
    }

    static NetworkScenario draw(RandomGenerator random) {
        return drawWithQuorums(random, QUORUMS);
    }

    static NetworkScenario drawWide(RandomGenerator random) {
        return drawWithQuorums(random, WIDE_QUORUMS);
    }

    private static NetworkScenario drawWithQuorums(RandomGenerator random, int[][] quorums) {
        double faultShare = random.nextInt(8) == 0 ? 0 : random.nextDouble(0.2, 1);
        return new NetworkScenario(
                Operators.draw(random, quorums),
                Settings.draw(random),
                Arrays.stream(FaultKind.values())
                        .filter(_ -> random.nextDouble() < faultShare)
                        .toList(),
                random.nextInt(100, 1_000));
    }

    public NetworkScenario withQuorum(int threshold, int committeeSize) {
        return withOperators(new Operators(
                threshold, committeeSize, operators.committeeCount(), operators.colluderCount(), operators.behavior()));
    }

    /** Returns this scenario with {@code colluderCount} operators that vote for every spend. */
    public NetworkScenario withColluders(int colluderCount) {
        return withOperators(new Operators(
                operators.threshold(),
                operators.committeeSize(),
                operators.committeeCount(),
                colluderCount,
                colluderCount == 0 ? Behavior.HONEST : Behavior.EQUIVOCATING));
    }

    /** Returns this scenario with too few colluders for a second certificate. */
    NetworkScenario limitColluders() {
        return operators.allowsDoubleCertificates(0) ? withColluders(operators.getQuorumOverlap() - 1) : this;
    }

    NetworkScenario withFaults(FaultKind... kinds) {
        return new NetworkScenario(operators, settings, List.of(kinds), faultGapMillis);
    }

    private NetworkScenario withOperators(Operators newOperators) {
        return new NetworkScenario(newOperators, settings, faults, faultGapMillis);
    }

    boolean hasSmallQueues() {
        return faults.contains(FaultKind.OVERLOAD);
    }
}
