package org.signonce.runtime.rpc;

import java.util.function.Consumer;
import java.util.function.Function;
import org.signonce.protocol.rpc.ErrorCode;

/** The outcome of a call. */
public sealed interface CallResult<R> {
    /** The server's response. */
    record Success<R>(R value) implements CallResult<R> {}

    /** An error. After {@code TIMEOUT} or {@code UNAVAILABLE} the server may or may not have handled the request. */
    record Failure<R>(ErrorCode code, String message) implements CallResult<R> {
        /** Returns the same failure as the result of a call with another response type. */
        public <T> Failure<T> cast() {
            return new Failure<>(code, message);
        }
    }

    /** Returns a callback that passes a value to {@code onSuccess}, and a failure to {@code callback}. */
    static <T, R> Consumer<CallResult<T>> forwardFailure(Consumer<CallResult<R>> callback, Consumer<T> onSuccess) {
        return result -> {
            switch (result) {
                case Success<T>(T value) -> onSuccess.accept(value);
                case Failure<T> failure -> callback.accept(failure.cast());
            }
        };
    }

    /** Transforms the value of a success and preserves a failure. */
    default <T> CallResult<T> map(Function<? super R, ? extends T> mapper) {
        return switch (this) {
            case Success<R> success -> new Success<>(mapper.apply(success.value()));
            case Failure<R> failure -> failure.cast();
        };
    }

    /** Returns the value of a success, or throws {@link CallFailedException}. */
    default R getOrThrow() {
        return switch (this) {
            case Success<R> success -> success.value();
            case Failure<R> failure -> throw new CallFailedException(failure.code(), failure.message());
        };
    }

    default void sendTo(Responder<R> responder) {
        switch (this) {
            case Success<R> success -> responder.respond(success.value());
            case Failure<R> failure -> responder.fail(failure.code(), failure.message());
        }
    }
}
