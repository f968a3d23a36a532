package org.signonce.runtime.disk;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.UnrevertedWriteException;

/**
 * Delays the halt after a failed disk operation until the operations in flight on the other queues have run their callbacks. No operation starts
 * after the failure. So a record is durable if and only if its writer has learned of it. Used on the event loop.
 */
final class DeferredHalt {
    private record Failure(String reason, Throwable cause) {}

    private final Environment environment;
    private @Nullable Failure failure;
    private int pendingTaskCount;

    /** Also read and written on the disk threads. */
    private volatile boolean hasFailed;

    DeferredHalt(Environment environment) {
        this.environment = environment;
    }

    IoQueue wrapQueue(IoQueue queue) {
        return new IoQueue() {
            @Override
            public <T> void submit(Task<T> task, Consumer<T> callback) {
                if (failure != null) {
                    return;
                }
                pendingTaskCount++;
                queue.submit(() -> runTask(task, callback), completion -> {
                    completion.run();
                    pendingTaskCount--;
                    haltIfIdle();
                });
            }
        };
    }

    void halt(String reason, Throwable cause) {
        hasFailed = true;
        if (failure == null || cause instanceof UnrevertedWriteException) {
            failure = new Failure(reason, cause);
        }
        haltIfIdle();
    }

    /** Runs on a disk thread, and returns what the event loop does next. */
    private <T> Runnable runTask(IoQueue.Task<T> task, Consumer<T> callback) {
        if (hasFailed) {
            return () -> {};
        }
        try {
            T result = task.call();
            return () -> callback.accept(result);
        } catch (IOException | RuntimeException exception) {
            hasFailed = true;
            return () -> halt("disk operation failed", exception);
        }
    }

    private void haltIfIdle() {
        if (failure != null && pendingTaskCount == 0) {
            environment.halt(failure.reason(), failure.cause());
        }
    }
}
