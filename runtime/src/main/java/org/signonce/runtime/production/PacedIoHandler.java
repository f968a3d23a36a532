package org.signonce.runtime.production;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;

/**
 * Polls sockets at most once per interval. A thread with thousands of connections would otherwise be woken for every
 * message, and would wake the event loop for each. Input after an idle interval is read at once. See journal/io-threads.md.
 */
final class PacedIoHandler implements IoHandler {
    static final IoHandlerFactory FACTORY = executor ->
            new PacedIoHandler(NettyChannels.createIoHandlerFactory().newHandler(executor));

    private static final long POLL_INTERVAL_NANOS = 2_000_000;

    private final IoHandler delegate;
    private long lastPollNanos = System.nanoTime();

    private PacedIoHandler(IoHandler delegate) {
        this.delegate = delegate;
    }

    @Override
    public int run(IoHandlerContext context) {
        if (context.canBlock()) {
            LockSupport.parkNanos(lastPollNanos + POLL_INTERVAL_NANOS - System.nanoTime());
        }
        lastPollNanos = System.nanoTime();
        return delegate.run(context);
    }

    @Override
    public void initialize() {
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
        delegate.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }
}
