package org.signonce.client.receiver;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.MemberSet;

class HedgeDelayTest {
    private final HedgeDelay hedgeDelay = new HedgeDelay(20, 150, 7, 5);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void overloadHedgesFewRounds() {
        DoubleSupplier overloaded = () -> 20 + 15 * random.nextExponential();

        runRounds(20, overloaded, overloaded);

        assertThat(runRounds(10_000, overloaded, overloaded)).isBetween(100, 300);
    }

    @Test
    void stallingOperatorDoesNotRaiseTheDelay() {
        int hedgeCount = runRounds(1_000, () -> random.nextInt(5) == 0 ? 400 : 5, () -> 5);

        assertThat(hedgeCount).isBetween(150, 250);
        assertThat(hedgeDelay.getDelay()).hasMillis(20);
    }

    @Test
    void concurrentRoundsRaiseTheDelayOnce() {
        Duration usedDelay = hedgeDelay.getDelay();

        for (int round = 0; round < 10; round++) {
            hedgeDelay.recordRound(usedDelay, 3_000, MemberSet.of(round % 5));
        }

        assertThat(hedgeDelay.getDelay()).hasMillis(25);
    }

    @Test
    void delayExceedsTheMaximumOnlyWhileRoundsAreSlow() {
        runRounds(100, () -> 1_000, () -> 1_000);
        assertThat(hedgeDelay.getDelay()).hasMillis(300);

        runRounds(1, () -> 5, () -> 5);
        assertThat(hedgeDelay.getDelay()).hasMillis(150);

        runRounds(500, () -> 5, () -> 5);
        assertThat(hedgeDelay.getDelay()).hasMillis(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void faultyMembersThatOutrunEveryHedgeDoNotRaiseTheDelay(int faultyCount) {
        for (int round = 0; round < 1_000; round++) {
            hedgeDelay.recordRound(hedgeDelay.getDelay(), 5, MemberSet.of(round % faultyCount));
        }

        assertThat(hedgeDelay.getDelay()).isLessThanOrEqualTo(Duration.ofMillis(25));
    }

    @Test
    void oneDistantMemberRaisesTheDelayToTheLatencyOfItsSubstitute() {
        for (int round = 0; round < 100; round++) {
            hedgeDelay.recordRound(hedgeDelay.getDelay(), 60, MemberSet.of(4));
        }

        assertThat(hedgeDelay.getDelay()).isBetween(Duration.ofMillis(60), Duration.ofMillis(75));
    }

    /** Returns how many of the rounds hedged. */
    private int runRounds(int roundCount, DoubleSupplier quorumLatencyMillis, DoubleSupplier spareLatencyMillis) {
        int hedgeCount = 0;
        for (int round = 0; round < roundCount; round++) {
            Duration delay = hedgeDelay.getDelay();
            double quorumMillis = quorumLatencyMillis.getAsDouble();
            double hedgedMillis = delay.toMillis() + spareLatencyMillis.getAsDouble();
            boolean isHedged = quorumMillis > delay.toMillis();
            hedgeCount += isHedged ? 1 : 0;
            hedgeDelay.recordRound(
                    delay,
                    hedgedMillis - delay.toMillis(),
                    isHedged && quorumMillis < hedgedMillis ? MemberSet.of(random.nextInt(5)) : MemberSet.EMPTY);
        }
        return hedgeCount;
    }
}
