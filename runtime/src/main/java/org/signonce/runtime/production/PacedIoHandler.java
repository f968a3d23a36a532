package org.signonce.runtime.production;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Batches the wake-ups of a thread that serves sockets. It polls them at most once per interval, because thousands of
 * connections would otherwise wake it for every message, and it wakes the event loop once for all the tasks of a poll. A
 * task from another thread, and input after an idle interval, are handled at once. See journal/decisions/wake-ups.md.
 */
final class PacedIoHandler implements IoHandler {
    private static final long CLIENT_INTERVAL_NANOS = 1_000_000;

    /**
     * A gateway starts its batches at multiples of 10 ms on the wall clock. Its I/O threads poll just before those, so a
     * request waits in the kernel instead of in the batch's queue, and is late for a batch only by {@link #LEAD_NANOS}.
     */
    private static final long SERVER_INTERVAL_NANOS = 5_000_000;

    private static final long LEAD_NANOS = 500_000;

    /** Bounds the delay of a task during a long poll. */
    private static final int MAX_DEFERRED_TASKS = 64;

    private static final ThreadLocal<PacedIoHandler> CURRENT = new ThreadLocal<>();

    private final IoHandler delegate;
    private final LongSupplier pollDelayNanos;
    private final @Nullable EventLoop consumer;
    private final AtomicReference<@Nullable Thread> parkedThread = new AtomicReference<>();
    private long pollNanos = System.nanoTime();
    private long previousPollNanos = pollNanos;
    private long dueNanos = pollNanos;
    private int deferredTaskCount;

    private PacedIoHandler(IoHandler delegate, LongSupplier pollDelayNanos, @Nullable EventLoop consumer) {
        this.delegate = delegate;
        this.pollDelayNanos = pollDelayNanos;
        this.consumer = consumer;
    }

    /** For an event loop that acts as thousands of clients. */
    static IoHandlerFactory createClientFactory() {
        return createFactory(() -> CLIENT_INTERVAL_NANOS, null);
    }

    /** For threads that pass the requests of thousands of clients to {@code consumer}. */
    static IoHandlerFactory createServerFactory(EventLoop consumer) {
        return createFactory(
                () -> SERVER_INTERVAL_NANOS
                        - (Instant.now().getLong(ChronoField.NANO_OF_SECOND) + LEAD_NANOS) % SERVER_INTERVAL_NANOS,
                consumer);
    }

    /** For threads that pass the messages of other nodes to {@code consumer}, and read them at once. */
    static IoHandlerFactory createPeerFactory(EventLoop consumer) {
        return createFactory(() -> 0, consumer);
    }

    private static IoHandlerFactory createFactory(LongSupplier pollDelayNanos, @Nullable EventLoop consumer) {
        return executor -> new PacedIoHandler(
                NettyChannels.createIoHandlerFactory().newHandler(executor), pollDelayNanos, consumer);
    }

    /** Returns whether the current thread will wake {@code eventLoop} for a new task before it next waits. */
    @SuppressWarnings("ReferenceEquality") // An event loop has no value.
    static boolean tryDeferWakeUp(EventLoop eventLoop) {
        PacedIoHandler handler = CURRENT.get();
        return handler != null
                && handler.consumer == eventLoop
                && ++handler.deferredTaskCount % MAX_DEFERRED_TASKS != 0;
    }

    /** Returns whether the input that the current thread is reading arrived after {@code nanos}, as far as it knows. */
    static boolean hasPolledSince(long nanos) {
        PacedIoHandler handler = CURRENT.get();
        return handler != null && handler.previousPollNanos - nanos >= 0;
    }

    @Override
    public int run(IoHandlerContext context) {
        wakeConsumer();
        if (dueNanos - System.nanoTime() > 0) {
            parkedThread.set(Thread.currentThread());
            if (context.canBlock()) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            parkedThread.set(null);
            if (dueNanos - System.nanoTime() > 0) {
                return 0;
            }
        }
        previousPollNanos = pollNanos;
        long delayNanos = pollDelayNanos.getAsLong();
        pollNanos = System.nanoTime();
        dueNanos = pollNanos + delayNanos;
        int eventCount = delegate.run(context);
        wakeConsumer();
        return eventCount;
    }

    private void wakeConsumer() {
        if (deferredTaskCount != 0 && consumer != null) {
            deferredTaskCount = 0;
            consumer.wakeUp();
        }
    }

    @Override
    public void initialize() {
        CURRENT.set(this);
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public void wakeup() {
        if (parkedThread.get() != null) {
            LockSupport.unpark(parkedThread.getAndSet(null));
        }
        delegate.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }
}
