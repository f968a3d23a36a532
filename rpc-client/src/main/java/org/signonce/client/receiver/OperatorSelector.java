package org.signonce.client.receiver;

import java.util.Arrays;
import org.signonce.protocol.MemberSet;

/**
 * Ranks the members of one committee by their recent latency and failures, and chooses those that a round asks first.
 *
 * <p>A failure or a late answer lowers a member's rank at once. Ordinary latencies are averaged over seconds, because a change
 * of the quorum has a cost: the new member needs the proof of every lock that it has not seen.
 */
final class OperatorSelector {
    /** A round asks one more member for this many required votes, because some member of a large quorum is usually late. */
    private static final int VOTES_PER_SURPLUS_MEMBER = 12;

    /** What failing every payment of a round adds to a latency sample: as much as missing a tap's deadline. */
    private static final double FAILURE_PENALTY_MILLIS = 300;

    /** The cap lets an operator regain its rank soon after an outage. */
    private static final double MAX_SAMPLE_MILLIS = 400;

    /**
     * A member with this latency is failing. It is useless as a surplus, where a silent one would retain every round until its
     * call times out, and it has no advantage over a member outside the quorum.
     */
    private static final double FAILING_LATENCY_MILLIS = 180;

    /** The weight of a failure, of a repeatedly late answer and of a sample after a long interval. */
    private static final double MAX_GAIN = 0.25;

    /** Ordinary samples are weighted by their interval, so a busy member's estimate is no noisier than that of a probed one. */
    private static final double AVERAGING_NANOS = 4e9;

    /** A member that has not been selected for this long is added to a round, to renew its estimate. */
    private static final long PROBE_INTERVAL_NANOS = 1_000_000_000;

    /** Bounds the memory that the unanswered requests to a silent member retain. */
    private static final int MAX_OUTSTANDING_PAYMENTS = 16_384;

    /**
     * The hysteresis against a member outside the usual quorum. An idle operator has no queue and so always looks faster, and
     * it needs the lock proofs that the busy one has. Load moves to an equally near operator once queueing exceeds this.
     */
    private static final double STANDBY_FACTOR = 1.5;

    private static final double STANDBY_PENALTY_MILLIS = 5;

    private final Member[] members;
    private final int[] ranking;

    /** The last quorum that had no substitute for a late member. Such a member returns when it answers, unless its mean forbids it. */
    private MemberSet usualQuorum = MemberSet.EMPTY;

    private static final class Member {
        double meanLatencyMillis;
        long sampleCount;
        long lastSampleNanos;
        boolean wasLastSampleLate;
        long nextProbeNanos = Long.MIN_VALUE;
        int outstandingCount;

        /** When the oldest call was sent that has become late since the last sample, or {@link Long#MAX_VALUE}. */
        long lateCallNanos = Long.MAX_VALUE;

        /** The sort key of the last ranking. */
        double costMillis;

        boolean isLate() {
            return lateCallNanos != Long.MAX_VALUE;
        }

        double estimateLatencyMillis(long nowNanos) {
            return isLate() ? Math.max(meanLatencyMillis, (nowNanos - lateCallNanos) / 1e6) : meanLatencyMillis;
        }
    }

    /**
     * The members that a round asks first.
     *
     * @param probes members on whose answers the round does not rely
     */
    record Selection(MemberSet quorum, MemberSet probes) {}

    /**
     * An ended call.
     *
     * @param failureRatio the share of the round's payments that the member failed or wrongly refused
     * @param isLate whether the call was passed to {@link #recordLateness}
     */
    record Sample(double latencyMillis, double failureRatio, boolean isLate) {}

    OperatorSelector(int committeeSize) {
        members = new Member[committeeSize];
        Arrays.setAll(members, _ -> new Member());
        ranking = MemberSet.ofAll(committeeSize).stream().toArray();
    }

    /** @param isCompletion a completion may ask convicted members, so its quorum does not become the usual one */
    Selection selectMembers(int requiredVotes, MemberSet excluded, boolean isCompletion, long nowNanos) {
        int quorumSize = requiredVotes + requiredVotes / VOTES_PER_SURPLUS_MEMBER;
        MemberSet quorum = MemberSet.EMPTY;
        MemberSet probes = MemberSet.EMPTY;
        boolean hasSubstitute = false;
        for (int index : rankMembers(nowNanos)) {
            Member member = members[index];
            boolean isFailing = member.estimateLatencyMillis(nowNanos) >= FAILING_LATENCY_MILLIS;
            boolean isInQuorum = quorum.size() < (isFailing ? requiredVotes : quorumSize);
            hasSubstitute |= !isInQuorum && member.isLate() && isPreferred(index);
            if (!excluded.contains(index) && (isInQuorum || nowNanos >= member.nextProbeNanos)) {
                member.nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
                if (isInQuorum) {
                    quorum = quorum.with(index);
                } else {
                    probes = probes.with(index);
                }
            }
        }
        usualQuorum = hasSubstitute || isCompletion ? usualQuorum : quorum;
        return new Selection(quorum, probes);
    }

    /** Returns the member indexes, best first. The array is valid until the next call and must not be modified. */
    int[] rankMembers(long nowNanos) {
        for (int index = 0; index < members.length; index++) {
            double latencyMillis = members[index].estimateLatencyMillis(nowNanos);
            members[index].costMillis = isPreferred(index) && !members[index].isLate()
                    ? latencyMillis
                    : latencyMillis * STANDBY_FACTOR + STANDBY_PENALTY_MILLIS;
        }
        // Insertion sort: the previous ranking is nearly sorted.
        for (int sortedCount = 1; sortedCount < ranking.length; sortedCount++) {
            int index = ranking[sortedCount];
            int rank = sortedCount;
            for (; rank > 0 && members[ranking[rank - 1]].costMillis > members[index].costMillis; rank--) {
                ranking[rank] = ranking[rank - 1];
            }
            ranking[rank] = index;
        }
        return ranking;
    }

    /** Returns the indexes in {@code subset} in the reverse order of the last ranking. */
    int[] sortSlowestFirst(MemberSet subset) {
        int[] indexes = new int[subset.size()];
        int position = indexes.length;
        for (int index : ranking) {
            if (subset.contains(index)) {
                indexes[--position] = index;
            }
        }
        return indexes;
    }

    /** Returns the mean latency of the fastest member outside the usual quorum, or 0 if every such member is failing. */
    double estimateSubstituteLatencyMillis() {
        for (int index : ranking) {
            if (!usualQuorum.contains(index) && members[index].meanLatencyMillis < FAILING_LATENCY_MILLIS) {
                return members[index].meanLatencyMillis;
            }
        }
        return 0;
    }

    private boolean isPreferred(int index) {
        return usualQuorum.contains(index) && members[index].meanLatencyMillis < FAILING_LATENCY_MILLIS;
    }

    void recordSample(int index, Sample sample, long nowNanos) {
        Member member = members[index];
        member.sampleCount++;
        double usualGain = Math.max(1.0 / member.sampleCount, (nowNanos - member.lastSampleNanos) / AVERAGING_NANOS);
        // One stall makes several calls late, but says little about the next call. Two in succession show a slow
        // member.
        boolean isSlow = sample.isLate && member.isLate() && member.wasLastSampleLate;
        double gain = isSlow ? MAX_GAIN : Math.min(MAX_GAIN, Math.max(usualGain, sample.failureRatio));
        double sampleMillis =
                Math.min(sample.latencyMillis + sample.failureRatio * FAILURE_PENALTY_MILLIS, MAX_SAMPLE_MILLIS);
        member.meanLatencyMillis += gain * (sampleMillis - member.meanLatencyMillis);
        member.lastSampleNanos = nowNanos;
        member.wasLastSampleLate = sample.isLate;
        member.lateCallNanos = Long.MAX_VALUE;
    }

    /** Notes that the call of {@code askedNanos} is late. Until the member's next sample, its latency is at least that call's age. */
    void recordLateness(int index, long askedNanos) {
        members[index].lateCallNanos = Math.min(members[index].lateCallNanos, askedNanos);
    }

    void addOutstandingPayments(int index, int count) {
        members[index].outstandingCount += count;
    }

    boolean isSaturated(int index) {
        return members[index].outstandingCount >= MAX_OUTSTANDING_PAYMENTS;
    }
}
