package org.signonce.runtime.production;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Cancellable;

/**
 * The timers of one thread. A deadline is rounded up by at most a sixteenth of its delay and about a millisecond, so that
 * timers share a bucket and a wake-up. Adding and canceling then touch no other timer, whereas a heap takes a cache miss
 * at each level. Times are nanoseconds since any origin in the past.
 */
final class TimerQueue {
    static final long NO_DEADLINE = Long.MAX_VALUE;
    static final long MAX_ROUNDING_NANOS = 1 << 20;

    private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 2;

    private final NavigableMap<Long, Bucket> bucketsByDeadline = new TreeMap<>();
    private final Runnable onNextDeadlineChange;
    private long nextDeadlineNanos = NO_DEADLINE;

    /** {@code onNextDeadlineChange} runs when adding or canceling a timer has changed {@link #getNextDeadlineNanos}. */
    TimerQueue(Runnable onNextDeadlineChange) {
        this.onNextDeadlineChange = onNextDeadlineChange;
    }

    long getNextDeadlineNanos() {
        return nextDeadlineNanos;
    }

    /** The deadline is later than {@code nowNanos} even without a delay. */
    Cancellable addTimer(long nowNanos, long delayNanos, Runnable task) {
        long boundedDelayNanos = Math.clamp(delayNanos, 0, MAX_DELAY_NANOS);
        long roundingNanos = Long.highestOneBit(Math.clamp(boundedDelayNanos / 16, 1, MAX_ROUNDING_NANOS));
        long deadlineNanos = (nowNanos + boundedDelayNanos + roundingNanos) & -roundingNanos;
        Bucket bucket = bucketsByDeadline.get(deadlineNanos);
        if (bucket == null) {
            bucket = new Bucket(deadlineNanos);
            bucketsByDeadline.put(deadlineNanos, bucket);
        }
        Cancellable timer = bucket.addTask(task);
        if (deadlineNanos < nextDeadlineNanos) {
            nextDeadlineNanos = deadlineNanos;
            onNextDeadlineChange.run();
        }
        return timer;
    }

    /** Passes the tasks that are due to {@code runner}, in the order of their deadlines and then of their addition. */
    void runDueTimers(long nowNanos, Consumer<Runnable> runner) {
        while (nextDeadlineNanos <= nowNanos) {
            Bucket bucket = bucketsByDeadline.pollFirstEntry().getValue();
            updateNextDeadline();
            for (int index = 0; index < bucket.size; index++) {
                Runnable task = bucket.tasks[index];
                if (task != null) {
                    bucket.tasks[index] = null;
                    runner.accept(task);
                }
            }
        }
    }

    private void updateNextDeadline() {
        Map.Entry<Long, Bucket> first = bucketsByDeadline.firstEntry();
        nextDeadlineNanos = first == null ? NO_DEADLINE : first.getKey();
    }

    private final class Bucket {
        final long deadlineNanos;

        @Nullable
        Runnable[] tasks = new Runnable[4];

        int size;
        int canceledCount;

        Bucket(long deadlineNanos) {
            this.deadlineNanos = deadlineNanos;
        }

        Cancellable addTask(Runnable task) {
            if (size == tasks.length) {
                tasks = Arrays.copyOf(tasks, 2 * size);
            }
            tasks[size] = task;
            return new Timer(this, size++);
        }

        void cancelTask(int index) {
            if (tasks[index] == null) {
                return;
            }
            tasks[index] = null;
            if (++canceledCount == size
                    && bucketsByDeadline.remove(deadlineNanos, this)
                    && deadlineNanos == nextDeadlineNanos) {
                updateNextDeadline();
                onNextDeadlineChange.run();
            }
        }
    }

    private record Timer(Bucket bucket, int index) implements Cancellable {
        @Override
        public void cancel() {
            bucket.cancelTask(index);
        }
    }
}
