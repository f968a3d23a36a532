package org.signonce.client.terminal;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentLookup;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Looks up a tap by its payment ID, at one gateway after another. */
record PaymentFinder(Environment environment, GatewayRouter router, GatewayClient client) {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(3);

    /** Repeats after a retryable error, and with {@code awaitsArrival} also after {@code NOT_FOUND}, until {@code deadlineMillis}. */
    void findPayment(
            PaymentLookup lookup, boolean awaitsArrival, long deadlineMillis, Consumer<CallResult<Spend>> callback) {
        Predicate<ErrorCode> isRepeated = code -> environment.getMonotonicMillis() < deadlineMillis
                && (code.isRetryable() || (awaitsArrival && code == ErrorCode.NOT_FOUND));
        attemptLookup(
                lookup,
                isRepeated,
                new Backoff(Duration.ofMillis(100), Duration.ofSeconds(2), environment.getRandom()),
                0,
                callback);
    }

    private void attemptLookup(
            PaymentLookup lookup,
            Predicate<ErrorCode> isRepeated,
            Backoff backoff,
            int attemptIndex,
            Consumer<CallResult<Spend>> callback) {
        client.findPayment(router.selectGateway(0, attemptIndex), lookup, ATTEMPT_TIMEOUT, result -> {
            if (result instanceof CallResult.Failure<Spend> failure && isRepeated.test(failure.code())) {
                int nextIndex = failure.code().isRetryable() ? attemptIndex + 1 : attemptIndex;
                environment.schedule(
                        backoff.nextDelay(), () -> attemptLookup(lookup, isRepeated, backoff, nextIndex, callback));
            } else {
                callback.accept(result);
            }
        });
    }
}
