package org.signonce.simulator.network;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The shape of one run. Each run enables a different subset of the faults, which reaches states that a run with all of
 * them would keep interrupting.
 *
 * @param committeeCount committee {@code c} consists of the operators from index {@code c} on, so committees overlap
 * @param firstOperator the behaviour of operator 0; all others are honest
 * @param faultGapMillis the mean time between two faults
 */
public record Scenario(
        int threshold,
        int committeeSize,
        int committeeCount,
        Behaviour firstOperator,
        int ledgerPartitionCount,
        int confirmationDepth,
        long lockLifetimeMillis,
        boolean askAllGuarantors,
        List<FaultKind> faults,
        int faultGapMillis) {
    public static final long BATCH_INTERVAL_MILLIS = 1_000;
    public static final long TRAFFIC_MILLIS = 25_000;

    /** Exceeds the time with faults, so every certificate can reach a running ledger within it, as acceptance assumes. */
    public static final long ACCEPT_MARGIN_MILLIS = 35_000;

    private static final int[][] QUORUMS = {{3, 5}, {3, 5}, {3, 5}, {2, 3}, {2, 3}, {2, 3}, {3, 4}, {4, 5}, {5, 7}};

    public enum Behaviour {
        HONEST,
        /** Votes for every spend. */
        EQUIVOCATING,
        /** Votes for every spend, but may also stay silent, answer late, refuse or corrupt its answer. */
        ERRATIC
    }

    /** Returns committees of 3-of-5 and two ledger partitions, without faults, for tests that script their own. */
    public static Scenario createScripted(int committeeCount, Behaviour firstOperator, long lockLifetimeMillis) {
        return new Scenario(3, 5, committeeCount, firstOperator, 2, 1, lockLifetimeMillis, true, List.of(), 1);
    }

    static Scenario draw(RandomGenerator random) {
        int[] quorum = QUORUMS[random.nextInt(QUORUMS.length)];
        double faultShare = random.nextInt(8) == 0 ? 0 : random.nextDouble(0.2, 1);
        return new Scenario(
                quorum[0],
                quorum[1],
                random.nextInt(1, 3),
                random.nextBoolean()
                        ? Behaviour.HONEST
                        : random.nextBoolean() ? Behaviour.EQUIVOCATING : Behaviour.ERRATIC,
                random.nextInt(1, 4),
                random.nextInt(1, 3),
                ACCEPT_MARGIN_MILLIS + random.nextLong(25_000, 60_000),
                random.nextBoolean(),
                Arrays.stream(FaultKind.values())
                        .filter(_ -> random.nextDouble() < faultShare)
                        .toList(),
                random.nextInt(100, 1_000));
    }

    int getOperatorCount() {
        return committeeSize + committeeCount - 1;
    }

    boolean hasSmallQueues() {
        return faults.contains(FaultKind.OVERLOAD);
    }

    boolean hasDishonestOperator() {
        return firstOperator != Behaviour.HONEST;
    }

    /** Returns whether at least 2k - n operators equivocate. */
    boolean allowsDoubleCertificates() {
        return hasDishonestOperator() && 2 * threshold - committeeSize <= 1;
    }
}
