package org.signonce.runtime.transport;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Learns which peers serve one method that an earlier release lacks. Used on the event loop.
 *
 * <p>A peer that answers {@code UNKNOWN_METHOD} has not handled the request, so the caller may repeat it with an older
 * method. The answer is remembered for {@link #RECHECK_INTERVAL_MILLIS}, after which the peer may have been upgraded.
 */
public final class MethodSupport {
    public static final long RECHECK_INTERVAL_MILLIS = 2_000;

    private final Environment environment;
    private final Map<Endpoint, Long> recheckMillisByPeer = new HashMap<>();

    /** Sends one request and passes its result to {@code callback}. */
    @FunctionalInterface
    public interface Call<R> {
        void send(Consumer<CallResult<R>> callback);
    }

    public MethodSupport(Environment environment) {
        this.environment = environment;
    }

    /** Returns whether {@code result} says that the peer lacks the method. */
    public static boolean isUnknownMethod(CallResult<?> result) {
        return result instanceof CallResult.Failure<?> failure && failure.code() == ErrorCode.UNKNOWN_METHOD;
    }

    /** Sends {@code preferred} to {@code peer}, or {@code fallback} if the peer lacks the method of {@code preferred}. */
    public <R> void call(Endpoint peer, Call<R> preferred, Call<R> fallback, Consumer<CallResult<R>> callback) {
        if (environment.getMonotonicMillis() < recheckMillisByPeer.getOrDefault(peer, Long.MIN_VALUE)) {
            fallback.send(callback);
            return;
        }
        preferred.send(result -> {
            if (isUnknownMethod(result)) {
                recheckMillisByPeer.put(peer, environment.getMonotonicMillis() + RECHECK_INTERVAL_MILLIS);
                fallback.send(callback);
            } else {
                callback.accept(result);
            }
        });
    }
}
