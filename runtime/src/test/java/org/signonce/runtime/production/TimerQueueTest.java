package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.runtime.Cancellable;

class TimerQueueTest {
    private final TimerQueue queue = new TimerQueue(this::updateAlarm);
    private final List<Cancellable> timers = new ArrayList<>();
    private final Map<Integer, Long> pendingDeadlinesByIndex = new HashMap<>();
    private long alarmNanos = TimerQueue.NO_DEADLINE;
    private long nowNanos;

    /** Time advances only to the reported deadline, so a change that is not reported makes a timer late. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void shouldRunEachUncanceledTimerOnceAndOnTime(int seed) {
        var random = new Random(seed);
        for (int step = 0; step < 20_000; step++) {
            changeTimers(random);
            advanceTo(nowNanos + random.nextInt(100_000));
        }
        advanceTo(TimerQueue.NO_DEADLINE - 1);

        assertThat(pendingDeadlinesByIndex).isEmpty();
    }

    @Test
    void shouldRunTimersOfOneDelayInOrderAndDeferThoseThatTheyAdd() {
        List<Integer> indexes = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            int timerIndex = index;
            queue.addTimer(index * 50_000L, 20_000_000, () -> {
                indexes.add(timerIndex);
                queue.addTimer(30_000_000, 0, () -> indexes.add(-1));
            });
        }

        queue.runDueTimers(30_000_000, Runnable::run);

        assertThat(indexes).hasSize(100).isSorted();
    }

    private void changeTimers(Random random) {
        if (!timers.isEmpty() && random.nextInt(3) == 0) {
            int index = timers.size() - 1 - random.nextInt(Math.min(timers.size(), 50));
            timers.get(index).cancel();
            pendingDeadlinesByIndex.remove(index);
            return;
        }
        int index = timers.size();
        long delayNanos = random.nextLong(1L << random.nextInt(33));
        long maxLatenessNanos = Math.clamp(delayNanos / 16, 1, TimerQueue.MAX_ROUNDING_NANOS);
        pendingDeadlinesByIndex.put(index, nowNanos + delayNanos);
        timers.add(queue.addTimer(nowNanos, delayNanos, () -> {
            assertThat(pendingDeadlinesByIndex.remove(index)).isBetween(nowNanos - maxLatenessNanos, nowNanos);
            changeTimers(random);
        }));
    }

    private void advanceTo(long targetNanos) {
        while (alarmNanos <= targetNanos) {
            nowNanos = alarmNanos;
            queue.runDueTimers(nowNanos, Runnable::run);
            updateAlarm();
        }
        nowNanos = targetNanos;
    }

    private void updateAlarm() {
        alarmNanos = queue.getNextDeadlineNanos();
    }
}
