package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;

/** Offers taps to a queue that serves ten per millisecond and never refuses, so that overload shows only as timeouts. */
class OverloadThrottleTest {
    private static final int CAPACITY_PER_MILLI = 10;
    private static final int BASE_LATENCY_MILLIS = 30;
    private static final int TIMEOUT_MILLIS = 300;
    private static final int ONSET_MILLIS = 3_000;

    /** A second of work. The gateway bounds its payments in flight, and the rest occupy nothing. */
    private static final int MAX_ABANDONED_COUNT = 1_000 * CAPACITY_PER_MILLI;

    private final OverloadThrottle throttle = new OverloadThrottle();
    private final ArrayDeque<Long> undecidedStartTimes = new ArrayDeque<>();
    /** Taps that timed out and still occupy the queue. */
    private int abandonedCount;

    private long nowMillis;

    @Test
    void goodputHoldsAtThreeTimesCapacityAndServiceRecovers() {
        countAcceptedTaps(3 * CAPACITY_PER_MILLI, ONSET_MILLIS + 2_000);

        assertThat(countAcceptedTaps(3 * CAPACITY_PER_MILLI, 5_000)).isGreaterThan(5_000 * CAPACITY_PER_MILLI * 9 / 10);

        countAcceptedTaps(CAPACITY_PER_MILLI / 2, 1_000);
        assertThat(countAcceptedTaps(CAPACITY_PER_MILLI / 2, 1_000)).isEqualTo(1_000 * CAPACITY_PER_MILLI / 2);
    }

    @Test
    void aFewFailuresThrottleNothing() {
        for (int count = 0; count < 50; count++) {
            throttle.recordOutcome(nowMillis, PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED), 1, 0);
        }

        assertThat(throttle.tryAdmit(nowMillis, 10_000)).isTrue();
    }

    @Test
    void anOutageOfTwoSecondsThrottlesNothing() {
        for (; nowMillis < 2_000; nowMillis++) {
            throttle.recordOutcome(nowMillis, PaymentOutcome.TIMED_OUT, TIMEOUT_MILLIS, 300);
        }

        assertThat(throttle.tryAdmit(nowMillis, 10_000)).isTrue();
    }

    private int countAcceptedTaps(int offeredPerMilli, int durationMillis) {
        int acceptedCount = 0;
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
            for (int count = 0; count < offeredPerMilli; count++) {
                if (throttle.tryAdmit(nowMillis, undecidedStartTimes.size())) {
                    undecidedStartTimes.addLast(nowMillis);
                }
            }
            for (int count = 0; count < CAPACITY_PER_MILLI; count++) {
                if (abandonedCount > 0) {
                    abandonedCount--;
                } else if (tryDecideOldest(BASE_LATENCY_MILLIS, PaymentOutcome.ACCEPTED)) {
                    acceptedCount++;
                }
            }
            while (tryDecideOldest(TIMEOUT_MILLIS, PaymentOutcome.TIMED_OUT)) {
                abandonedCount = Math.min(abandonedCount + 1, MAX_ABANDONED_COUNT);
            }
        }
        return acceptedCount;
    }

    private boolean tryDecideOldest(int minAgeMillis, PaymentOutcome outcome) {
        if (undecidedStartTimes.isEmpty() || nowMillis - undecidedStartTimes.getFirst() < minAgeMillis) {
            return false;
        }
        long latencyMillis = nowMillis - undecidedStartTimes.removeFirst();
        throttle.recordOutcome(nowMillis, outcome, latencyMillis, undecidedStartTimes.size());
        return true;
    }
}
