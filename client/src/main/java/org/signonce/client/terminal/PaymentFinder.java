package org.signonce.client.terminal;

import java.time.Duration;
import java.util.List;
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
        attemptLookup(lookup, isRepeated, createBackoff(), 0, callback);
    }

    /**
     * Reports whether the ledger has any of {@code lookups}, inside this call if there is none. It repeats each until the
     * ledger has answered: any other error, such as a rejected credential, shows nothing.
     */
    void findAny(List<PaymentLookup> lookups, Consumer<Boolean> callback) {
        attemptNext(lookups, createBackoff(), 0, callback);
    }

    private void attemptNext(
            List<PaymentLookup> remaining, Backoff backoff, int attemptIndex, Consumer<Boolean> callback) {
        if (remaining.isEmpty()) {
            callback.accept(false);
            return;
        }
        client.findPayment(router.selectGateway(0, attemptIndex), remaining.getFirst(), ATTEMPT_TIMEOUT, result -> {
            // FAILED_PRECONDITION reports spends with that ID that may not be the tap's.
            if (!(result instanceof CallResult.Failure<Spend> failure)
                    || failure.code() == ErrorCode.FAILED_PRECONDITION) {
                callback.accept(true);
            } else if (failure.code() == ErrorCode.NOT_FOUND) {
                attemptNext(remaining.subList(1, remaining.size()), backoff, attemptIndex, callback);
            } else {
                environment.schedule(
                        backoff.nextDelay(), () -> attemptNext(remaining, backoff, attemptIndex + 1, callback));
            }
        });
    }

    private Backoff createBackoff() {
        return new Backoff(Duration.ofMillis(100), Duration.ofSeconds(2), environment.getRandom());
    }

    private void attemptLookup(
            PaymentLookup lookup,
            Predicate<ErrorCode> isRepeated,
            Backoff backoff,
            int attemptIndex,
            Consumer<CallResult<Spend>> callback) {
        client.findPayment(router.selectGateway(0, attemptIndex), lookup, ATTEMPT_TIMEOUT, result -> {
            if (result instanceof CallResult.Failure<Spend> failure && isRepeated.test(failure.code())) {
                int nextIndex = failure.code() == ErrorCode.NOT_FOUND ? attemptIndex : attemptIndex + 1;
                environment.schedule(
                        backoff.nextDelay(), () -> attemptLookup(lookup, isRepeated, backoff, nextIndex, callback));
            } else {
                callback.accept(result);
            }
        });
    }
}
