package org.signonce.client.receiver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.MemberSet;

class OperatorSelectorTest {
    private static final long ROUND_INTERVAL_NANOS = 10_000_000;

    private final OperatorSelector selector = new OperatorSelector(7);
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;

    @Test
    void noisyLatenciesOfEquallyNearMembersKeepTheQuorum() {
        IntToDoubleFunction noisy = _ -> 10 + 15 * random.nextExponential();
        runRounds(3_000, noisy);

        assertThat(runRounds(3_000, noisy)).hasSize(1);
    }

    @Test
    void stalledMemberIsReplacedAtOnceAndReturnsWhenItAnswers() {
        runRounds(1_000, _ -> 10);
        MemberSet usualQuorum = selectQuorum();
        int stalled = usualQuorum.stream().findFirst().orElseThrow();

        selector.recordLateness(stalled, nowNanos - 3 * ROUND_INTERVAL_NANOS);
        assertThat(selectQuorum().contains(stalled)).isFalse();

        selector.recordSample(stalled, new OperatorSelector.Sample(100, 0, true), nowNanos);
        assertThat(selectQuorum()).isEqualTo(usualQuorum);
    }

    @Test
    void memberThatIsLateTwiceInSuccessionLeavesTheQuorum() {
        runRounds(1_000, _ -> 10);
        int slow = selectQuorum().stream().findFirst().orElseThrow();

        for (int round = 0; round < 2; round++) {
            selector.recordLateness(slow, nowNanos);
            selector.recordSample(slow, new OperatorSelector.Sample(100, 0, true), nowNanos);
        }

        assertThat(selectQuorum().contains(slow)).isFalse();
    }

    @Test
    void completionThatAsksAConvictedMemberDisplacesNoOther() {
        runRounds(1_000, member -> member == 0 ? 1 : 20);
        MemberSet convicted = MemberSet.of(0);
        MemberSet usualQuorum =
                selector.selectMembers(5, convicted, false, nowNanos).quorum();
        int standby = MemberSet.ofAll(7).subtract(usualQuorum).subtract(convicted).stream()
                .findFirst()
                .orElseThrow();
        nowNanos += 100 * ROUND_INTERVAL_NANOS;
        selector.recordSample(standby, new OperatorSelector.Sample(10, 0, false), nowNanos);

        selector.selectMembers(5, MemberSet.EMPTY, true, nowNanos);

        assertThat(selector.selectMembers(5, convicted, false, nowNanos).quorum())
                .isEqualTo(usualQuorum);
    }

    @Test
    void slowMembersRankAboveFailingOnes() {
        runRounds(3_000, member -> member >= 5 ? 170 : 10);

        for (int round = 0; round < 10; round++) {
            selector.recordSample(0, new OperatorSelector.Sample(1, 1, false), nowNanos);
            selector.recordSample(1, new OperatorSelector.Sample(1, 1, false), nowNanos);
        }

        assertThat(selectQuorum().stream()).containsExactly(2, 3, 4, 5, 6);
    }

    @Test
    void slowestMembersAreAskedFirst() {
        runRounds(3_000, member -> member >= 5 ? 150 : 10 + 10 * member);

        assertThat(selector.sortSlowestFirst(selectQuorum())).containsExactly(4, 3, 2, 1, 0);
    }

    private MemberSet selectQuorum() {
        return selector.selectMembers(5, MemberSet.EMPTY, false, nowNanos).quorum();
    }

    /** Returns the quorums that were selected. */
    private Set<MemberSet> runRounds(int roundCount, IntToDoubleFunction latencyMillisByMember) {
        Set<MemberSet> quorums = new HashSet<>();
        for (int round = 0; round < roundCount; round++) {
            OperatorSelector.Selection selection = selector.selectMembers(5, MemberSet.EMPTY, false, nowNanos);
            quorums.add(selection.quorum());
            nowNanos += ROUND_INTERVAL_NANOS;
            selection.quorum().union(selection.probes()).stream()
                    .forEach(member -> selector.recordSample(
                            member,
                            new OperatorSelector.Sample(latencyMillisByMember.applyAsDouble(member), 0, false),
                            nowNanos));
        }
        return quorums;
    }
}
