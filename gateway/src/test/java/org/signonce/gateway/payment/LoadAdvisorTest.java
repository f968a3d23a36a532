package org.signonce.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.PaymentOutcome;

class LoadAdvisorTest {
    private static final int PERIOD_MILLIS = 200;
    private static final int CAPACITY_PER_PERIOD = 1_000;
    private static final PaymentOutcome OVERLOADED = PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED);

    private final LoadAdvisor advisor = new LoadAdvisor(0);
    private final List<Integer> advisedPercents = new ArrayList<>(List.of(100));
    private long nowMillis;

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 10})
    void settlesNearTheCapacityAndReleasesHoweverLateTheTerminalsFollow(int lagPeriods) {
        runPeriods(40, 3 * CAPACITY_PER_PERIOD, lagPeriods);

        assertThat(advisor.getAdmitPercent()).isBetween(33, 37);
        assertThat(Collections.min(advisedPercents)).as("undershoot").isGreaterThanOrEqualTo(32);

        runPeriods(20, CAPACITY_PER_PERIOD * 7 / 10, lagPeriods);
        assertThat(advisor.getAdmitPercent()).isEqualTo(100);
    }

    @Test
    void oneTerminalThatFloodsAndUnderstatesItsShareThrottlesNobody() {
        for (int period = 0; period < 20; period++) {
            for (int index = 0; index < 5_000; index++) {
                advisor.recordOutcome(nowMillis, -1, 1, OVERLOADED);
            }
            runPeriods(1, CAPACITY_PER_PERIOD / 2, 0);
        }

        assertThat(advisedPercents).containsOnly(100);
    }

    @Test
    void admitsSomeTapsInAnOutageAndForgetsItAfterAnIdleInterval() {
        for (; nowMillis < 5_000; nowMillis++) {
            advisor.recordOutcome(nowMillis, nowMillis, PaymentOrigin.UNSTATED_PERCENT, PaymentOutcome.TIMED_OUT);
        }
        assertThat(advisor.getAdmitPercent()).isBetween(1, 10);

        nowMillis += AdvisedOutcomes.VALIDITY_MILLIS;
        assertThat(advisor.isActive(nowMillis)).isFalse();
        runPeriods(1, 1, 0);
        assertThat(advisor.getAdmitPercent()).isEqualTo(100);
    }

    @Test
    void advisesOnlyOnceAnOverloadOutlastsTheRetriesOfAPause() {
        nowMillis += 3_000;
        runPeriods(12, 3 * CAPACITY_PER_PERIOD, 0);
        assertThat(advisedPercents).containsOnly(100);

        runPeriods(5, 3 * CAPACITY_PER_PERIOD, 0);
        assertThat(advisor.getAdmitPercent()).isLessThan(50);
    }

    @Test
    void doesNotRaiseTheShareWhileAdmittedPaymentsQueueUp() {
        runPeriods(40, 3 * CAPACITY_PER_PERIOD, 0);
        int settledPercent = advisor.getAdmitPercent();

        for (int period = 0; period < 3; period++, nowMillis += PERIOD_MILLIS) {
            for (int terminal = 0; terminal < CAPACITY_PER_PERIOD; terminal++) {
                if (terminal % 2 == 0) {
                    advisor.recordOutcome(nowMillis, terminal, settledPercent, PaymentOutcome.ACCEPTED);
                }
                advisor.recordAdmission();
            }
        }

        assertThat(advisor.getAdmitPercent()).isLessThanOrEqualTo(settledPercent + 2);
    }

    private void runPeriods(int periodCount, int tapsPerPeriod, int lagPeriods) {
        for (int period = 0; period < periodCount; period++) {
            int followedPercent = advisedPercents.get(Math.max(0, advisedPercents.size() - 1 - lagPeriods));
            for (int terminal = 0; terminal < tapsPerPeriod * followedPercent / 100; terminal++) {
                advisor.recordOutcome(
                        nowMillis,
                        terminal,
                        followedPercent,
                        terminal < CAPACITY_PER_PERIOD ? PaymentOutcome.ACCEPTED : OVERLOADED);
            }
            advisedPercents.add(advisor.getAdmitPercent());
            nowMillis += PERIOD_MILLIS;
        }
    }
}
