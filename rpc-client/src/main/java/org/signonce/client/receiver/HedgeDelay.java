package org.signonce.client.receiver;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalInt;
import org.signonce.protocol.MemberSet;

/**
 * How long the rounds of one committee wait for their last operators before they ask others. The delay grows after a needless hedge,
 * which the operators that were asked first outran, and shrinks after any other round. It settles where about 2% of the rounds
 * hedge needlessly. An overload, in which all latencies vary, therefore raises it, and an operator that stalls does not.
 *
 * <p>A late member decides itself whether it outruns a hedge. So the members that have raised the delay last can raise it again only
 * up to the time that a hedge takes, or more slowly than it shrinks, until others have been late too.
 */
final class HedgeDelay {
    private static final double GROWTH = 1.25;
    private static final double DECAY = 0.995;
    /** The decay of 45 rounds undoes one growth. */
    private static final int ROUNDS_PER_REPEATED_GROWTH = 60;

    private final double minMillis;
    private final double maxMillis;
    /** As many as can be faulty, but fewer than half of a quorum. */
    private final int maxRecentMemberCount;
    /** The members that have raised the delay last, oldest first. */
    private final ArrayDeque<Integer> recentMembers = new ArrayDeque<>();

    private double delayMillis;
    private long roundsSinceRepeatedGrowth;

    HedgeDelay(int minMillis, int maxMillis, int committeeSize, int threshold) {
        this.minMillis = minMillis;
        this.maxMillis = maxMillis;
        this.maxRecentMemberCount = Math.max(1, Math.min(committeeSize - threshold, (threshold - 1) / 2));
        this.delayMillis = minMillis;
    }

    Duration getDelay() {
        return Duration.ofNanos(Math.round(delayMillis * 1e6));
    }

    /**
     * Records a certified round.
     *
     * @param usedDelay the delay with which the round started, so that concurrent rounds raise the delay only once
     * @param usualLatencyMillis what an answer takes, by a measure that the late members do not control
     * @param outrunningMembers the late members if the round hedged needlessly, and otherwise none
     */
    void recordRound(Duration usedDelay, double usualLatencyMillis, MemberSet outrunningMembers) {
        double grownMillis = usedDelay.toNanos() / 1e6 * GROWTH;
        double nextMillis = delayMillis * DECAY;
        roundsSinceRepeatedGrowth++;
        if (!outrunningMembers.isEmpty()) {
            if (grownMillis <= delayMillis || tryAddRecentMember(outrunningMembers)) {
                nextMillis = Math.max(delayMillis, grownMillis);
            } else if (roundsSinceRepeatedGrowth >= ROUNDS_PER_REPEATED_GROWTH) {
                roundsSinceRepeatedGrowth = 0;
                nextMillis = grownMillis;
            } else {
                nextMillis = Math.max(nextMillis, Math.min(grownMillis, usualLatencyMillis));
            }
        }
        // A limit below the usual latency would hedge every round.
        delayMillis = Math.clamp(nextMillis, minMillis, Math.clamp(2 * usualLatencyMillis, maxMillis, 2 * maxMillis));
    }

    /** Returns false if all of {@code members} are recent. */
    private boolean tryAddRecentMember(MemberSet members) {
        OptionalInt member =
                members.stream().filter(index -> !recentMembers.contains(index)).findFirst();
        member.ifPresent(recentMembers::addLast);
        if (recentMembers.size() > maxRecentMemberCount) {
            recentMembers.removeFirst();
        }
        return member.isPresent();
    }
}
