package org.signonce.client.receiver;

import java.util.Arrays;
import org.signonce.protocol.MemberSet;

/** Ranks the members of one committee by their recent latency and failures, and chooses those that a round asks first. */
final class OperatorSelector {
    /** A round asks one more member for this many required votes, because some member of a large quorum is usually late. */
    private static final int VOTES_PER_SURPLUS_MEMBER = 12;

    /** What failing every payment of a round adds to a latency sample. */
    private static final double FAILURE_PENALTY_MILLIS = 200;

    /** A member that fails is useless as a surplus, and a silent one would retain every round until its call times out. */
    private static final double MAX_SURPLUS_LATENCY_MILLIS = 0.9 * FAILURE_PENALTY_MILLIS;

    private static final double LATENCY_GAIN = 0.25;

    /** A member that has not been selected for this long is added to a round, to renew its estimate. */
    private static final long PROBE_INTERVAL_MILLIS = 1_000;

    /** Bounds the memory that the unanswered requests to a silent member retain. */
    private static final int MAX_OUTSTANDING_PAYMENTS = 16_384;

    /**
     * The hysteresis against a member outside the last quorum. An idle operator has no queue and so always looks faster, and
     * it needs the lock proofs that the busy one has. Load moves to an equally near operator once queueing exceeds this.
     */
    private static final double STANDBY_FACTOR = 1.5;

    private static final double STANDBY_PENALTY_MILLIS = 5;

    private final double[] latenciesMillis;
    private final long[] nextProbeMillis;
    private final int[] outstandingCounts;
    private final int[] ranking;
    private MemberSet lastQuorum = MemberSet.EMPTY;

    /**
     * The members that a round asks first.
     *
     * @param probes members on whose answers the round does not rely
     */
    record Selection(MemberSet quorum, MemberSet probes) {}

    OperatorSelector(int committeeSize) {
        latenciesMillis = new double[committeeSize];
        nextProbeMillis = new long[committeeSize];
        outstandingCounts = new int[committeeSize];
        ranking = MemberSet.ofAll(committeeSize).stream().toArray();
        Arrays.fill(nextProbeMillis, Long.MIN_VALUE);
    }

    static int computeQuorumSize(int requiredVotes) {
        return requiredVotes + requiredVotes / VOTES_PER_SURPLUS_MEMBER;
    }

    Selection selectMembers(int requiredVotes, MemberSet excluded, long nowMillis) {
        int quorumSize = computeQuorumSize(requiredVotes);
        MemberSet quorum = MemberSet.EMPTY;
        MemberSet probes = MemberSet.EMPTY;
        for (int member : rankMembers()) {
            boolean isInQuorum =
                    quorum.size() < (latenciesMillis[member] < MAX_SURPLUS_LATENCY_MILLIS ? quorumSize : requiredVotes);
            if (!excluded.contains(member) && (isInQuorum || nowMillis >= nextProbeMillis[member])) {
                nextProbeMillis[member] = nowMillis + PROBE_INTERVAL_MILLIS;
                if (isInQuorum) {
                    quorum = quorum.with(member);
                } else {
                    probes = probes.with(member);
                }
            }
        }
        lastQuorum = quorum;
        return new Selection(quorum, probes);
    }

    /** Returns the member indexes, best first. The array is valid until the next call and must not be modified. */
    int[] rankMembers() {
        // Insertion sort: the previous ranking is nearly sorted.
        for (int sortedCount = 1; sortedCount < ranking.length; sortedCount++) {
            int member = ranking[sortedCount];
            int rank = sortedCount;
            for (; rank > 0 && getCostMillis(ranking[rank - 1]) > getCostMillis(member); rank--) {
                ranking[rank] = ranking[rank - 1];
            }
            ranking[rank] = member;
        }
        return ranking;
    }

    /** {@code failureRatio} is the share of a round's payments that {@code member} failed or wrongly refused. */
    void recordSample(int member, double latencyMillis, double failureRatio) {
        // The cap lets an operator regain its rank soon after an outage.
        double sampleMillis =
                Math.min(latencyMillis + failureRatio * FAILURE_PENALTY_MILLIS, 2 * FAILURE_PENALTY_MILLIS);
        latenciesMillis[member] += LATENCY_GAIN * (sampleMillis - latenciesMillis[member]);
    }

    /** Notes that {@code member} has not answered yet. That never improves its estimate. */
    void recordLateness(int member, double assumedLatencyMillis) {
        recordSample(member, Math.max(latenciesMillis[member], assumedLatencyMillis), 0);
    }

    void addOutstandingPayments(int member, int count) {
        outstandingCounts[member] += count;
    }

    boolean isSaturated(int member) {
        return outstandingCounts[member] >= MAX_OUTSTANDING_PAYMENTS;
    }

    private double getCostMillis(int member) {
        return lastQuorum.contains(member)
                ? latenciesMillis[member]
                : latenciesMillis[member] * STANDBY_FACTOR + STANDBY_PENALTY_MILLIS;
    }
}
