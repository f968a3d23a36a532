package org.signonce.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.PaymentOutcome;

/** The committee is a queue that holds two periods of work and refuses the rest. Rates are taps per period. */
class LoadAdvisorTest {
    private static final int PERIOD_MILLIS = 100;
    private static final int CAPACITY = 1_000;
    private static final int USUAL_RATE = 700;
    private static final PaymentOutcome OVERLOADED = PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED);

    private final LoadAdvisor advisor = new LoadAdvisor();
    private final List<Integer> advisedPercents = new ArrayList<>(List.of(100));
    private long nowMillis;
    private int capacity = CAPACITY;
    private int lagPeriods;
    private int constantDelayMillis;
    private int queuedCount;
    private int acceptedCount;
    private int refusedCount;

    @BeforeEach
    void runUsualLoad() {
        runPeriods(60, USUAL_RATE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 6, 10, 20})
    void keepsTheLoadNearTheCapacityAndRecoversHoweverLateTheTerminalsFollow(int lag) {
        lagPeriods = lag;
        runPeriods(30, 3 * CAPACITY);

        runPeriods(200, 3 * CAPACITY);
        assertThat(acceptedCount).isGreaterThan(200 * CAPACITY * 95 / 100);
        assertThat(refusedCount).isLessThan(acceptedCount / 50);

        runPeriods(10, USUAL_RATE);
        assertThat(advisor.getAdmitPercent()).isEqualTo(100);
    }

    @Test
    void oneTerminalThatFloodsAndUnderstatesItsShareThrottlesNobody() {
        for (int period = 0; period < 60; period++) {
            for (int index = 0; index < 5_000; index++) {
                recordTap(-1, 1, OVERLOADED);
            }
            runPeriods(1, USUAL_RATE);
        }

        assertThat(advisedPercents).containsOnly(100);
    }

    @Test
    void timeoutsOfASlowNodeCauseNoAdvice() {
        for (int period = 0; period < 100; period++) {
            for (int index = 0; index < USUAL_RATE / 5; index++) {
                recordTap(-1 - index, 0, PaymentOutcome.TIMED_OUT);
            }
            runPeriods(1, USUAL_RATE * 4 / 5);
        }

        assertThat(advisedPercents).containsOnly(100);
    }

    @Test
    void stallAndItsRetriesCauseNoAdvice() {
        capacity = 0;
        runPeriods(10, USUAL_RATE);
        capacity = CAPACITY;
        runPeriods(10, 2 * USUAL_RATE);
        runPeriods(20, USUAL_RATE);

        assertThat(advisedPercents).containsOnly(100);
    }

    @Test
    void advisesOnlyOnceAnOverloadOutlastsTheRetriesOfAPause() {
        nowMillis += 3_000;
        runPeriods(24, 3 * CAPACITY);
        assertThat(advisedPercents).containsOnly(100);

        runPeriods(10, 3 * CAPACITY);
        assertThat(advisor.getAdmitPercent()).isLessThan(50);
    }

    @Test
    void admitsSomeTapsInAnOutageAndForgetsItAfterAnIdleInterval() {
        capacity = 0;
        runPeriods(50, USUAL_RATE);
        assertThat(advisor.getAdmitPercent()).isBetween(5, 10);

        nowMillis += AdvisedOutcomes.VALIDITY_MILLIS;
        assertThat(advisor.isActive(nowMillis)).isFalse();
        runPeriods(1, 1_000);
        assertThat(advisor.getAdmitPercent()).isEqualTo(100);
    }

    @Test
    void lastTimeoutsOfAnOutageDoNotRestartTheAdvice() {
        capacity = 0;
        runPeriods(50, USUAL_RATE);
        queuedCount = 0;
        recordTap(-1, 5, PaymentOutcome.ACCEPTED);

        for (int period = 0; period < 3; period++) {
            nowMillis += PERIOD_MILLIS;
            for (int terminal = 0; terminal < 10; terminal++) {
                recordTap(terminal, 5, terminal < 3 ? PaymentOutcome.ACCEPTED : PaymentOutcome.TIMED_OUT);
            }

            assertThat(advisor.getAdmitPercent()).isEqualTo(100);
        }
    }

    @Test
    void delayThatNoLoadCausesEndsTheAdviceToo() {
        runPeriods(30, 3 * CAPACITY);
        constantDelayMillis = 100;

        runPeriods(150, USUAL_RATE);

        assertThat(advisor.getAdmitPercent()).isEqualTo(100);
    }

    /** A neighbor on the machine takes most of the CPU time for 5 s, and then causes a delay that varies around the usual target. */
    @Test
    void adviceEndsSoonAfterALossOfCapacityAlthoughSomeDelayRemains() {
        capacity = CAPACITY / 20;
        runPeriods(50, USUAL_RATE);
        assertThat(advisor.getAdmitPercent()).isLessThan(20);
        capacity = CAPACITY;

        int periodCount = 0;
        for (; periodCount < 300 && advisor.getAdmitPercent() < 100; periodCount++) {
            constantDelayMillis = periodCount % 4 == 0 ? 70 : 35;
            runPeriods(1, USUAL_RATE);
        }

        assertThat(periodCount).isLessThan(30);
    }

    /** The refused shoppers' retries double the demand, and the terminals follow the advice 0.4 s late. */
    @Test
    void adviceOfAStallEndsWithinASecondAndAHalf() {
        lagPeriods = 4;
        capacity = CAPACITY / 10;
        runPeriods(35, 2 * USUAL_RATE);
        assertThat(advisor.getAdmitPercent()).isLessThan(20);

        capacity = 2 * CAPACITY;
        runPeriods(15, 2 * USUAL_RATE);

        assertThat(advisor.getAdmitPercent()).isEqualTo(100);
    }

    /** A terminal follows the advice only after one of its own taps has failed, so most take every tap. */
    @Test
    void adviceThatFewTerminalsFollowEndsWithTheQueue() {
        for (int period = 0; period < 60; period++) {
            for (int terminal = 0; terminal < USUAL_RATE; terminal++) {
                recordTap(terminal, 100, terminal % 5 == 0 ? OVERLOADED : PaymentOutcome.ACCEPTED);
            }
            nowMillis += PERIOD_MILLIS;
        }
        assertThat(advisor.getAdmitPercent()).isLessThan(20);

        for (int period = 0; period < 20; period++) {
            for (int terminal = 0; terminal < USUAL_RATE; terminal++) {
                recordTap(terminal, 100, PaymentOutcome.ACCEPTED);
            }
            nowMillis += PERIOD_MILLIS;
        }

        assertThat(advisor.getAdmitPercent()).isEqualTo(100);
    }

    /** Afterwards, the counts cover these periods only. */
    private void runPeriods(int periodCount, int rate) {
        acceptedCount = 0;
        refusedCount = 0;
        for (int period = 0; period < periodCount; period++) {
            int followedPercent = advisedPercents.get(Math.max(0, advisedPercents.size() - 1 - lagPeriods));
            int arrivalCount = rate * followedPercent / 100;
            int admittedCount = Math.min(arrivalCount, 2 * CAPACITY + capacity - queuedCount);
            for (int terminal = 0; terminal < arrivalCount; terminal++) {
                advisor.recordArrival(nowMillis, terminal, followedPercent, getDelayMillis());
                if (terminal >= admittedCount) {
                    advisor.recordOutcome(terminal, OVERLOADED);
                }
            }
            int servedCount = Math.min(capacity, queuedCount + admittedCount);
            for (int terminal = 0; terminal < servedCount; terminal++) {
                advisor.recordOutcome(terminal, PaymentOutcome.ACCEPTED);
            }
            queuedCount += admittedCount - servedCount;
            acceptedCount += servedCount;
            refusedCount += arrivalCount - admittedCount;
            advisedPercents.add(advisor.getAdmitPercent());
            nowMillis += PERIOD_MILLIS;
        }
    }

    private void recordTap(long terminal, int followedPercent, PaymentOutcome outcome) {
        advisor.recordArrival(nowMillis, terminal, followedPercent, getDelayMillis());
        advisor.recordOutcome(terminal, outcome);
    }

    private double getDelayMillis() {
        return constantDelayMillis + (double) PERIOD_MILLIS * queuedCount / CAPACITY;
    }
}
