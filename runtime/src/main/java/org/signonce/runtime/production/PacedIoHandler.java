package org.signonce.runtime.production;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Batches the wake-ups of a thread that serves sockets. It polls them at most once per interval, because thousands of
 * connections would otherwise wake it for every message, and it wakes the event loop once for all the tasks of a poll. A
 * task from another thread, and input after an idle interval, are handled at once. See journal/wake-ups.md.
 */
final class PacedIoHandler implements IoHandler {
    static final long POLL_INTERVAL_NANOS = 2_000_000;

    /** Bounds the delay of a task during a long poll. */
    private static final int MAX_DEFERRED_TASKS = 64;

    private static final ThreadLocal<PacedIoHandler> CURRENT = new ThreadLocal<>();

    private final IoHandler delegate;
    private final long intervalNanos;
    private final @Nullable EventLoop consumer;
    private final AtomicReference<@Nullable Thread> parkedThread = new AtomicReference<>();
    private long pollNanos = System.nanoTime();
    private long previousPollNanos = pollNanos;
    private int deferredTaskCount;

    private PacedIoHandler(IoHandler delegate, long intervalNanos, @Nullable EventLoop consumer) {
        this.delegate = delegate;
        this.intervalNanos = intervalNanos;
        this.consumer = consumer;
    }

    /** {@code consumer} is the event loop to which the threads pass their input, or null if they handle it themselves. */
    static IoHandlerFactory createFactory(long intervalNanos, @Nullable EventLoop consumer) {
        return executor -> new PacedIoHandler(
                NettyChannels.createIoHandlerFactory().newHandler(executor), intervalNanos, consumer);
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
        long dueNanos = pollNanos + intervalNanos;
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
        pollNanos = System.nanoTime();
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
