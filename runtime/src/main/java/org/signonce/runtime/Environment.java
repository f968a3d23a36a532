package org.signonce.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.storage.Storage;

/**
 * The clock, scheduler, network and storage of one single-threaded state machine.
 *
 * <p>Every task and callback runs on the environment's event loop, and never inside the call that registered it. Only
 * {@link #execute} and {@link #halt} may be called from another thread. An exception that escapes a task or callback
 * halts the environment.
 */
public interface Environment extends Executor {
    int MIN_OFFLOADED_ITEMS = 200;

    /** Returns a clock that never decreases. Its origin is arbitrary and differs after a restart. */
    long getMonotonicNanos();

    /** Returns {@link #getMonotonicNanos} in milliseconds. */
    default long getMonotonicMillis() {
        return Math.floorDiv(getMonotonicNanos(), 1_000_000L);
    }

    /** Returns milliseconds since the Unix epoch. This clock may be wrong and may step in either direction. */
    long getWallMillis();

    /** Runs {@code task} once, after at least {@code delay} of monotonic time. */
    Cancellable schedule(Duration delay, Runnable task);

    /** Queues {@code task} on the event loop. Thread-safe; tasks from one thread run in submission order. */
    @Override
    void execute(Runnable task);

    /**
     * Queues one slice of background work, which should take about 200 µs. Slices yield to other tasks and to the sockets, but a
     * busy event loop still gives them about a sixth of its time. They may run in any order.
     */
    default void executeInBackground(Runnable slice) {
        execute(slice);
    }

    /**
     * Runs {@code work} on a worker thread and passes its result to {@code callback} on the event loop. The work must
     * not access mutable state of the state machine. Callbacks of different calls may run in any order, and the caller
     * bounds the number of outstanding calls.
     */
    <T> void offload(Supplier<T> work, Consumer<T> callback);

    /**
     * For {@code work} of about a microsecond for each of {@code itemCount} items. It is offloaded if that relieves the
     * event loop of more than the two thread switches cost; otherwise it and {@code callback} run inside this call.
     */
    default <T> void offloadIfLarge(int itemCount, Supplier<T> work, Consumer<T> callback) {
        if (itemCount >= MIN_OFFLOADED_ITEMS) {
            offload(work, callback);
        } else {
            callback.accept(work.get());
        }
    }

    /** Returns the random source, which is cryptographically strong in production and seeded in simulation. */
    RandomGenerator getRandom();

    Network getNetwork();

    /** Returns the storage, or throws {@link IllegalStateException} if the environment has no data directory. */
    Storage getStorage();

    Metrics getMetrics();

    /** Returns false while the process is compiling its hot code, and so can carry only a part of its usual load. */
    default boolean isWarm() {
        return true;
    }

    /**
     * Stops the state machine as a crash would: no later task or callback runs and no later message is sent. The call
     * may return, so the caller must return as well.
     */
    void halt(String reason, @Nullable Throwable cause);
}
