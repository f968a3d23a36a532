package org.signonce.runtime.production;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.Caller;

/**
 * One thread with its tasks, timers and sockets. A state machine runs on one.
 *
 * <p>Netty runs queued tasks for up to a second before it polls sockets again. Tasks therefore go through a separate
 * queue that yields after a short time slice, so incremental work that requeues itself does not delay requests.
 */
final class EventLoop {
    private static final long TIME_SLICE_NANOS = 500_000;
    private static final long MAX_BACKGROUND_DELAY_NANOS = 1_000_000;

    /** The background slices get this fraction of any delay beyond their limit, so that long iterations do not starve them. */
    private static final int BACKGROUND_SHARE_DIVISOR = 4;

    /** A longer delay is a pause of the process, after which requests must not wait for the background slices. */
    private static final long MAX_COMPENSATED_DELAY_NANOS = 100_000_000;

    private final EventLoopGroup group;
    private final SingleThreadEventExecutor executor;
    private final Consumer<Throwable> onUncaughtException;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final RequestQueue anonymousRequests = new RequestQueue();
    private final RequestQueue authenticatedRequests = new RequestQueue();
    private final Queue<Runnable> backgroundSlices = new ArrayDeque<>();
    private final AtomicBoolean isDrainQueued = new AtomicBoolean();
    private final long originNanos = System.nanoTime();
    private final TimerQueue timers = new TimerQueue(this::updateAlarm);

    /** The only timer that Netty knows of, which is set to the earliest deadline. */
    private @Nullable Future<?> alarm;

    private long backgroundDeadlineNanos;
    private boolean isRunningTimers;
    private volatile boolean isStopped;

    EventLoop(String threadName, IoHandlerFactory ioHandlers, Consumer<Throwable> onUncaughtException) {
        this.group = new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory(threadName, true), ioHandlers);
        this.executor = (SingleThreadEventExecutor) group.next();
        this.onUncaughtException = onUncaughtException;
    }

    void execute(Runnable task) {
        if (!isStopped) {
            tasks.add(task);
            requestDrain();
        }
    }

    /** Queues a new request apart from the work in progress, so that in an overload it waits once, before its admission. */
    void executeRequest(Caller caller, Runnable task) {
        if (!isStopped) {
            (caller.isAnonymous() ? anonymousRequests : authenticatedRequests).addRequest(caller.getPartyKey(), task);
            requestDrain();
        }
    }

    /** See {@link org.signonce.runtime.Environment#executeInBackground}. */
    void executeInBackground(Runnable slice) {
        requireCurrentThread();
        backgroundSlices.add(slice);
        if (backgroundSlices.size() == 1) {
            awaitIdleIteration();
        }
    }

    private void awaitIdleIteration() {
        backgroundDeadlineNanos = getElapsedNanos() + MAX_BACKGROUND_DELAY_NANOS;
        runAfterNextPoll(this::runBackgroundSlice);
    }

    /** Netty's own queue holds the flushes of the sockets, and the timers that are due. */
    private void runBackgroundSlice() {
        if ((hasTasks() || executor.pendingTasks() > 0) && getElapsedNanos() < backgroundDeadlineNanos) {
            runAfterNextPoll(this::runBackgroundSlice);
            return;
        }
        long startNanos = getElapsedNanos();
        long delayNanos = Math.min(startNanos - backgroundDeadlineNanos, MAX_COMPENSATED_DELAY_NANOS);
        long endNanos = startNanos + delayNanos / BACKGROUND_SHARE_DIVISOR;
        do {
            // The slice stays in the queue while it runs, so that one which it adds is not scheduled twice.
            runTask(backgroundSlices.element());
            backgroundSlices.remove();
        } while (!backgroundSlices.isEmpty() && getElapsedNanos() < endNanos);
        if (!backgroundSlices.isEmpty()) {
            awaitIdleIteration();
        }
    }

    private void requestDrain() {
        if (!isDrainQueued.get() && !PacedIoHandler.tryDeferWakeUp(this)) {
            wakeUp();
        }
    }

    /** Makes the loop run its queued tasks. Thread-safe. */
    void wakeUp() {
        if (hasTasks() && isDrainQueued.compareAndSet(false, true)) {
            try {
                executor.execute(this::drainTasks);
            } catch (RejectedExecutionException _) {
                // The loop has stopped.
                tasks.clear();
                anonymousRequests.clear();
                authenticatedRequests.clear();
            }
        }
    }

    Cancellable schedule(Duration delay, Runnable task) {
        requireCurrentThread();
        return isStopped ? Cancellable.NONE : timers.addTimer(getElapsedNanos(), delay.toNanos(), task);
    }

    private void updateAlarm() {
        if (isRunningTimers || isStopped) {
            return;
        }
        if (alarm != null) {
            alarm.cancel(false);
        }
        long deadlineNanos = timers.getNextDeadlineNanos();
        alarm = deadlineNanos == TimerQueue.NO_DEADLINE
                ? null
                : executor.schedule(this::runTimers, deadlineNanos - getElapsedNanos(), TimeUnit.NANOSECONDS);
    }

    private void runTimers() {
        alarm = null;
        isRunningTimers = true;
        timers.runDueTimers(getElapsedNanos(), this::runTask);
        isRunningTimers = false;
        updateAlarm();
    }

    private long getElapsedNanos() {
        return System.nanoTime() - originNanos;
    }

    /** Runs {@code task} on the current thread unless the loop is stopped, and reports an exception that escapes it. */
    void runTask(Runnable task) {
        if (isStopped) {
            return;
        }
        try {
            task.run();
        } catch (Throwable throwable) {
            onUncaughtException.accept(throwable);
        }
    }

    private void drainTasks() {
        long startNanos = System.nanoTime();

        while (hasTasks()) {
            runOptionalTask(tasks.poll());
            runOptionalTask(authenticatedRequests.pollRequest());
            runOptionalTask(anonymousRequests.pollRequest());
            if (System.nanoTime() - startNanos > TIME_SLICE_NANOS && hasTasks()) {
                runAfterNextPoll(this::drainTasks);
                return;
            }
        }
        isDrainQueued.set(false);
        if (hasTasks() && !isStopped && isDrainQueued.compareAndSet(false, true)) {
            runAfterNextPoll(this::drainTasks);
        }
    }

    /** Netty runs a scheduled task only after its next poll of the sockets. */
    private void runAfterNextPoll(Runnable task) {
        if (!isStopped) {
            var _ = executor.schedule(task, 0, TimeUnit.NANOSECONDS);
        }
    }

    private boolean hasTasks() {
        return !tasks.isEmpty() || !authenticatedRequests.isEmpty() || !anonymousRequests.isEmpty();
    }

    private void runOptionalTask(@Nullable Runnable task) {
        if (task != null) {
            runTask(task);
        }
    }

    /** Prevents further tasks, sends the frames already written and closes the sockets. */
    Future<?> stop() {
        isStopped = true;
        return group.shutdownGracefully(0, 2, TimeUnit.SECONDS);
    }

    boolean isStopped() {
        return isStopped;
    }

    boolean isCurrentThread() {
        return executor.inEventLoop();
    }

    void requireCurrentThread() {
        if (!isCurrentThread()) {
            throw new IllegalStateException("called from thread %s; use Environment.execute to enter the event loop"
                    .formatted(Thread.currentThread().getName()));
        }
    }

    EventLoopGroup getGroup() {
        return group;
    }
}
