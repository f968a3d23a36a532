package org.signonce.runtime.production;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.storage.IoQueue;

/** A serial queue on a shared thread pool. No task starts after the environment halts. */
final class ThreadIoQueue implements IoQueue {
    private final ProductionEnvironment environment;
    private final Executor threadPool;
    private final Queue<Action> actions = new ArrayDeque<>();
    private boolean isDraining;

    ThreadIoQueue(ProductionEnvironment environment, Executor threadPool) {
        this.environment = environment;
        this.threadPool = threadPool;
    }

    @Override
    public synchronized <T> void submit(Task<T> task, Consumer<T> callback) {
        actions.add(() -> {
            T result = task.call();
            environment.execute(() -> callback.accept(result));
        });
        if (!isDraining) {
            isDraining = true;
            threadPool.execute(this::drainActions);
        }
    }

    private synchronized @Nullable Action pollAction() {
        Action action = environment.isStopped() ? null : actions.poll();
        isDraining = action != null;
        return action;
    }

    private void drainActions() {
        try {
            for (Action action = pollAction(); action != null; action = pollAction()) {
                action.run();
            }
        } catch (IOException | RuntimeException | Error failure) {
            environment.halt("disk operation failed", failure);
        }
    }
}
