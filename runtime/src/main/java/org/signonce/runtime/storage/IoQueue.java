package org.signonce.runtime.storage;

import java.io.IOException;
import java.util.function.Consumer;

/** Runs blocking disk operations one at a time, in submission order, off the event loop. */
public interface IoQueue {
    /** A blocking operation with a result. */
    @FunctionalInterface
    interface Task<T> {
        T call() throws IOException;
    }

    /** A blocking operation without a result. */
    @FunctionalInterface
    interface Action {
        void run() throws IOException;
    }

    /** Runs {@code task}, then {@code callback} on the event loop. If the task throws, the environment halts. */
    <T> void submit(Task<T> task, Consumer<T> callback);

    /** Runs {@code action}, then {@code onDone} on the event loop. If the action throws, the environment halts. */
    default void run(Action action, Runnable onDone) {
        submit(
                () -> {
                    action.run();
                    return onDone;
                },
                Runnable::run);
    }
}
