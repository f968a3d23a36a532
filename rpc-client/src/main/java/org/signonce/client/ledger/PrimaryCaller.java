package org.signonce.client.ledger;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.access.QuerySigner;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;

/** Sends requests to the primaries of the ledger, with retries. */
final class PrimaryCaller {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

    private final Environment environment;
    private final LedgerRouting routing;
    private final Duration retryTimeout;
    private final QuerySigner signer;

    PrimaryCaller(Environment environment, LedgerRouting routing, Duration retryTimeout) {
        this.environment = environment;
        this.routing = routing;
        this.retryTimeout = retryTimeout;
        this.signer =
                new QuerySigner(environment, routing.directory().parameters().networkId());
    }

    void setReaderKey(Supplier<SigningKey> keySource) {
        signer.setReaderKey(keySource);
    }

    static <R> CallResult<R> requireValid(CallResult<R> result, Predicate<R> hasValidSignature) {
        return result instanceof CallResult.Success<R>(R value) && !hasValidSignature.test(value)
                ? new CallResult.Failure<>(ErrorCode.MALFORMED, "the ledger's signature is invalid")
                : result;
    }

    <Q, R> void call(int partition, Method<Q, R> method, Q request, Consumer<CallResult<R>> callback) {
        poll(partition, method, request, Duration.ZERO, callback);
    }

    <Q, R> void callOnce(
            int partition, Method<Q, R> method, Q request, Duration timeout, Consumer<CallResult<R>> callback) {
        signer.sendQuery(
                routing.getPrimary(partition), EncodedRequest.of(method, request), List.of(), timeout, callback);
    }

    /** Like {@link #call}, but answers {@code absentValue} at once if the primary's version lacks {@code method}. */
    <Q, R> void callIfSupported(
            int partition, Method<Q, R> method, Q request, R absentValue, Consumer<CallResult<R>> callback) {
        attemptCall(
                routing.getPrimary(partition),
                EncodedRequest.of(method, request),
                ATTEMPT_TIMEOUT,
                environment.getMonotonicMillis() + retryTimeout.toMillis(),
                createBackoff(),
                absentValue,
                callback);
    }

    /** Like {@link #call}, for a request that the ledger may hold for {@code waitDuration}. */
    <Q, R> void poll(
            int partition, Method<Q, R> method, Q request, Duration waitDuration, Consumer<CallResult<R>> callback) {
        attemptCall(
                routing.getPrimary(partition),
                EncodedRequest.of(method, request),
                ATTEMPT_TIMEOUT.plus(waitDuration),
                environment.getMonotonicMillis() + retryTimeout.toMillis(),
                createBackoff(),
                null,
                callback);
    }

    private Backoff createBackoff() {
        return new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1), environment.getRandom());
    }

    private <R> void attemptCall(
            Endpoint endpoint,
            EncodedRequest<R> request,
            Duration timeout,
            long deadlineMillis,
            Backoff backoff,
            @Nullable R absentValue,
            Consumer<CallResult<R>> callback) {
        signer.sendQuery(endpoint, request, List.of(), timeout, result -> {
            if (absentValue != null
                    && result instanceof CallResult.Failure<R> failure
                    && failure.code() == ErrorCode.UNKNOWN_METHOD) {
                callback.accept(new CallResult.Success<>(absentValue));
            } else if (result instanceof CallResult.Failure<R> failure
                    && failure.code().isRetryable()
                    && environment.getMonotonicMillis() < deadlineMillis) {
                environment.schedule(
                        backoff.nextDelay(),
                        () -> attemptCall(endpoint, request, timeout, deadlineMillis, backoff, absentValue, callback));
            } else {
                callback.accept(result);
            }
        });
    }
}
