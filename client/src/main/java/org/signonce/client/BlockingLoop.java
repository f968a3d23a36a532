package org.signonce.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallFailedException;

/** Lets any thread run an operation of a state machine and wait for its result. */
record BlockingLoop(ProductionEnvironment environment) {
    private record Completion<T>(CompletableFuture<T> result) {}

    /** Runs {@code initializer} on the event loop, and releases the environment if it throws. */
    <T> T initialize(Supplier<T> initializer) {
        try {
            return environment.callOnLoop(initializer);
        } catch (RuntimeException exception) {
            environment.close();
            throw exception;
        }
    }

    /** Waits for an operation that bounds its own duration. */
    <T> T await(Supplier<CompletableFuture<T>> operation) {
        return await(operation, Duration.ofNanos(Long.MAX_VALUE));
    }

    /** Throws {@link CallFailedException} with {@code TIMEOUT} after {@code timeout}; the operation continues. */
    <T> T await(Supplier<CompletableFuture<T>> operation, Duration timeout) {
        try {
            return startOperation(operation)
                    .get(timeout.toNanos(), TimeUnit.NANOSECONDS)
                    .result()
                    .get();
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(exception);
        } catch (TimeoutException _) {
            throw new CallFailedException(ErrorCode.TIMEOUT, "no result within timeout=" + timeout);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CallFailedException(ErrorCode.UNAVAILABLE, "interrupted; the operation continues");
        }
    }

    /** Like {@link #await(Supplier)}, but an interrupt only stays set on the thread. */
    <T> T awaitUninterruptibly(Supplier<CompletableFuture<T>> operation) {
        try {
            return startOperation(operation).join().result().join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }

    private <T> CompletableFuture<Completion<T>> startOperation(Supplier<CompletableFuture<T>> operation) {
        return environment.submit(callback -> {
            CompletableFuture<T> result = operation.get();
            var _ = result.whenComplete((_, _) -> callback.accept(new Completion<>(result)));
        });
    }
}
