package org.signonce.checker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs blocking tasks on a bounded number of threads. Unlike a parallel stream, it stops at an interrupt or a failure. */
public final class ParallelTasks {
    @FunctionalInterface
    public interface Task<T> {
        void run(T item) throws IOException, InterruptedException;
    }

    private ParallelTasks() {}

    /** Starts {@code task} for each of {@code items} in order. No task runs any more when it returns or throws. */
    public static <T> void runAll(List<T> items, int threadCount, Task<T> task)
            throws IOException, InterruptedException {
        try (ExecutorService threads = Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform().name("parallel-task-", 0).daemon().factory())) {
            try {
                var completions = new ExecutorCompletionService<Boolean>(threads);
                for (T item : items) {
                    var _ = completions.submit(() -> {
                        task.run(item);
                        return true;
                    });
                }
                for (int remaining = items.size(); remaining > 0; remaining--) {
                    completions.take().get();
                }
            } catch (ExecutionException e) {
                switch (e.getCause()) {
                    case IOException cause -> throw cause;
                    case UncheckedIOException cause -> throw new IOException(cause.getMessage(), cause);
                    case RuntimeException cause -> throw cause;
                    case Error cause -> throw cause;
                    case null, default -> throw new IllegalStateException(e);
                }
            } finally {
                threads.shutdownNow();
            }
        }
    }
}
