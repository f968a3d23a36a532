package org.signonce.testkit.fault.process;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.storage.Storage;

/** Forwards every call to another environment. A subclass overrides what it changes. */
public class ForwardingEnvironment implements Environment {
    private final Environment delegate;

    protected ForwardingEnvironment(Environment delegate) {
        this.delegate = delegate;
    }

    @Override
    public long getMonotonicNanos() {
        return delegate.getMonotonicNanos();
    }

    @Override
    public long getWallMillis() {
        return delegate.getWallMillis();
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        return delegate.schedule(delay, task);
    }

    @Override
    public void execute(Runnable task) {
        delegate.execute(task);
    }

    @Override
    public void executeInBackground(Runnable slice) {
        delegate.executeInBackground(slice);
    }

    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> callback) {
        delegate.offload(work, callback);
    }

    @Override
    public RandomGenerator getRandom() {
        return delegate.getRandom();
    }

    @Override
    public Network getNetwork() {
        return delegate.getNetwork();
    }

    @Override
    public Storage getStorage() {
        return delegate.getStorage();
    }

    @Override
    public Metrics getMetrics() {
        return delegate.getMetrics();
    }

    @Override
    public void halt(String reason, @Nullable Throwable cause) {
        delegate.halt(reason, cause);
    }

    @Override
    public boolean isWarm() {
        return delegate.isWarm();
    }
}
