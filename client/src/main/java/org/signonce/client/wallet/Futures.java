package org.signonce.client.wallet;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.CallResult;

/** Adapts callback-style calls to futures, for sequences of calls that are off the payment path. */
public final class Futures {
    private Futures() {}

    /** Returns a future that fails with {@link CallFailedException} if the call does. */
    public static <R> CompletableFuture<R> call(Consumer<Consumer<CallResult<R>>> starter) {
        return Futures.<CallResult<R>>capture(starter).thenApply(CallResult::getOrThrow);
    }

    /** Returns a future of the value that {@code starter} passes to its callback. */
    public static <T> CompletableFuture<T> capture(Consumer<Consumer<T>> starter) {
        CompletableFuture<T> future = new CompletableFuture<>();
        starter.accept(future::complete);
        return future;
    }

    /** Completes when all of {@code futures} have, with their values or with one of their failures. */
    public static <T> CompletableFuture<List<T>> collect(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** Removes the wrapper that a dependent future puts around a failure. */
    public static Throwable unwrap(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    static CompletableFuture<Void> delay(Environment environment, Duration duration) {
        CompletableFuture<Void> elapsed = new CompletableFuture<>();
        environment.schedule(duration, () -> elapsed.complete(null));
        return elapsed;
    }

    /** Turns an exception of {@code task} into a failed future. */
    static <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> task) {
        return CompletableFuture.completedFuture(null).thenCompose(_ -> task.get());
    }

    /** Completes when all of {@code futures} have, with whether any of them is true. */
    static CompletableFuture<Boolean> matchAny(List<CompletableFuture<Boolean>> futures) {
        return collect(futures).thenApply(results -> results.contains(true));
    }
}
