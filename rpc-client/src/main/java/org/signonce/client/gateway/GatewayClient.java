package org.signonce.client.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.AdvisedPayments;
import org.signonce.protocol.api.gateway.CaptureRequest;
import org.signonce.protocol.api.gateway.CompletionRequest;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.PaymentLookup;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.ReleaseOutcome;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.StatusRequest;
import org.signonce.protocol.api.gateway.WeightedOutcomes;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;

/**
 * Calls gateways. It sends each list at once and neither retries nor chooses a gateway. A callback receives a request's
 * index and outcome exactly once. A failed call becomes an outcome, so callers have no separate error path.
 */
public final class GatewayClient {
    private final Environment environment;
    private final long replyMarginMillis;

    /** Receives the outcome of the request at {@code index}. */
    @FunctionalInterface
    public interface OutcomeCallback<T> {
        void onOutcome(int index, T outcome);
    }

    /** A terminal that takes only the advised share of its taps. */
    public interface AdviceFollower {
        int getAdmitPercent();

        void recordAdvice(int admitPercent);

        /** Returns null unless the gateways are known to {@linkplain GatewayClient#fetchWeights give weights}. */
        default @Nullable Consumer<WeightedOutcomes> findWeightListener() {
            return null;
        }
    }

    public GatewayClient(Environment environment) {
        this(environment, 0);
    }

    /** The client awaits a payment's outcome {@code replyMarginMillis} longer than the timeout that its request states. */
    public GatewayClient(Environment environment, long replyMarginMillis) {
        this.replyMarginMillis = replyMarginMillis;
        this.environment = environment;
    }

    /**
     * Submits payments and follows up those that are in progress, so no outcome is {@code IN_PROGRESS}. It also fetches the
     * {@linkplain PaymentOutcome#reason reason} of a pending one, if time remains. A call that may
     * have reached the gateway yields {@code PENDING} for a wallet's request; a terminal's request yields {@code
     * TIMED_OUT} or a refusal with {@code UNAVAILABLE}, and must be reversed unless another attempt is accepted.
     */
    public void submitPayments(
            Endpoint gateway, List<PaymentRequest> requests, OutcomeCallback<PaymentOutcome> callback) {
        splitIntoBatches(
                requests,
                GatewayMethods.MAX_BATCH_SIZE,
                callback,
                (batch, batchCallback) -> submitBatch(gateway, batch, null, batchCallback));
    }

    /** Like {@link #submitPayments}, and passes {@link AdvisedOutcomes#admitPercent} of each reply to {@code follower}. */
    public void submitPaymentsWithAdvice(
            Endpoint gateway,
            List<PaymentRequest> requests,
            AdviceFollower follower,
            OutcomeCallback<PaymentOutcome> callback) {
        splitIntoBatches(
                requests,
                GatewayMethods.MAX_BATCH_SIZE,
                callback,
                (batch, batchCallback) -> submitBatch(gateway, batch, follower, batchCallback));
    }

    /** Passes {@link AdvisedOutcomes#admitPercent} to {@code follower}, unless the call fails. */
    public void fetchAdvice(Endpoint gateway, AdviceFollower follower) {
        callWithAdvice(gateway, List.of(), Duration.ofMillis(AdvisedOutcomes.VALIDITY_MILLIS), follower, _ -> {});
    }

    /** Succeeds only once every gateway of the acquirer gives weights. */
    public void fetchWeights(Endpoint gateway, Duration timeout, Consumer<CallResult<WeightedOutcomes>> callback) {
        environment
                .getNetwork()
                .call(
                        gateway,
                        GatewayMethods.SUBMIT_PAYMENTS_WITH_WEIGHTS,
                        new AdvisedPayments(List.of(), AdvisedOutcomes.ADMIT_ALL),
                        timeout,
                        callback);
    }

    /** Asks whether {@code gateway} takes payments. See {@link GatewayMethods#SUBMIT_PAYMENTS} for the failures. */
    public void probeGateway(Endpoint gateway, Duration timeout, Consumer<CallResult<?>> callback) {
        environment.getNetwork().call(gateway, GatewayMethods.SUBMIT_PAYMENTS, List.of(), timeout, callback::accept);
    }

    /**
     * Reverses taps. Repeat a request while its outcome {@link SettlementOutcome#isRetryable is retryable}.
     */
    public void reverseTaps(
            Endpoint gateway,
            List<NamedReversal> reversals,
            Duration timeout,
            OutcomeCallback<SettlementOutcome> callback) {
        callSettlementMethod(gateway, GatewayMethods.REVERSE_PAYMENTS, reversals, timeout, callback);
    }

    /** Reverses payments whose payment IDs the caller has compared with those that it issued, and awaits finality. */
    public void reversePayments(
            Endpoint gateway,
            List<ReversalRequest> requests,
            Duration timeout,
            OutcomeCallback<SettlementOutcome> callback) {
        List<NamedReversal> reversals = requests.stream()
                .map(request -> NamedReversal.ofCheckedSpend(request, /* awaitsFinality= */ true))
                .toList();
        reverseTaps(gateway, reversals, timeout, callback);
    }

    public void refundPayments(
            Endpoint gateway,
            List<RefundRequest> requests,
            Duration timeout,
            OutcomeCallback<SettlementOutcome> callback) {
        callSettlementMethod(gateway, GatewayMethods.REFUND_PAYMENTS, requests, timeout, callback);
    }

    public void captureHolds(
            Endpoint gateway,
            List<CaptureRequest> requests,
            Duration timeout,
            OutcomeCallback<SettlementOutcome> callback) {
        callSettlementMethod(gateway, GatewayMethods.CAPTURE_HOLDS, requests, timeout, callback);
    }

    public void getPaymentStatus(
            Endpoint gateway,
            List<StatusRequest> requests,
            Duration timeout,
            OutcomeCallback<SettlementOutcome> callback) {
        callSettlementMethod(gateway, GatewayMethods.GET_PAYMENT_STATUS, requests, timeout, callback);
    }

    /** See {@link GatewayMethods#FIND_PAYMENT}. */
    public void findPayment(
            Endpoint gateway, PaymentLookup lookup, Duration timeout, Consumer<CallResult<Spend>> callback) {
        environment.getNetwork().call(gateway, GatewayMethods.FIND_PAYMENT, lookup, timeout, callback);
    }

    /** Asks for the completion of voided spends. */
    public void completeSpends(
            Endpoint gateway,
            List<CompletionRequest> requests,
            Duration timeout,
            OutcomeCallback<SettlementOutcome> callback) {
        callSettlementMethod(gateway, GatewayMethods.COMPLETE_SPENDS, requests, timeout, callback);
    }

    /** Asks for the release of coins. A gateway waits up to 4 s for operators, so {@code timeout} should exceed that. */
    public void releaseCoins(
            Endpoint gateway, List<ReleaseOrder> orders, Duration timeout, OutcomeCallback<ReleaseOutcome> callback) {
        splitIntoBatches(
                orders,
                ReleaseRequest.MAX_LIST_SIZE,
                callback,
                (batch, batchCallback) -> environment
                        .getNetwork()
                        .call(
                                gateway,
                                GatewayMethods.RELEASE_COINS,
                                batch,
                                timeout,
                                result -> deliverResult(
                                        result, batch.size(), _ -> ReleaseOutcome.UNAVAILABLE, batchCallback)));
    }

    /** Fetches the gateway's upper bound on ledger time, in milliseconds. */
    public void getTimeBound(Endpoint gateway, Duration timeout, Consumer<CallResult<Long>> callback) {
        environment.getNetwork().call(gateway, GatewayMethods.GET_TIME_BOUND, Empty.INSTANCE, timeout, callback);
    }

    private void submitBatch(
            Endpoint gateway,
            List<PaymentRequest> requests,
            @Nullable AdviceFollower follower,
            OutcomeCallback<PaymentOutcome> callback) {
        long startMillis = environment.getMonotonicMillis();
        int timeoutMillis = 0;
        for (PaymentRequest request : requests) {
            timeoutMillis = Math.max(timeoutMillis, request.timeoutMillis());
        }
        Duration timeout = Duration.ofMillis(timeoutMillis + replyMarginMillis);
        Consumer<CallResult<List<PaymentOutcome>>> onResult = result -> {
            switch (checkOutcomeCount(result, requests.size())) {
                case CallResult.Success<List<PaymentOutcome>> success -> {
                    long elapsedMillis = environment.getMonotonicMillis() - startMillis;
                    deliverOutcomes(gateway, requests, success.value(), elapsedMillis, follower, callback);
                }
                case CallResult.Failure<List<PaymentOutcome>> failure -> {
                    for (int index = 0; index < requests.size(); index++) {
                        callback.onOutcome(index, toPaymentOutcome(requests.get(index), failure.code()));
                    }
                }
            }
        };
        if (follower == null) {
            environment.getNetwork().call(gateway, GatewayMethods.SUBMIT_PAYMENTS, requests, timeout, onResult);
        } else {
            callWithAdvice(gateway, requests, timeout, follower, onResult);
        }
    }

    private void callWithAdvice(
            Endpoint gateway,
            List<PaymentRequest> requests,
            Duration timeout,
            AdviceFollower follower,
            Consumer<CallResult<List<PaymentOutcome>>> onResult) {
        var payments = new AdvisedPayments(requests, follower.getAdmitPercent());
        Consumer<CallResult<AdvisedOutcomes>> onAdvice = result -> {
            if (result instanceof CallResult.Success<AdvisedOutcomes>(AdvisedOutcomes reply)) {
                follower.recordAdvice(reply.admitPercent());
            }
            onResult.accept(result.map(AdvisedOutcomes::outcomes));
        };
        Consumer<WeightedOutcomes> weightListener = follower.findWeightListener();
        Network network = environment.getNetwork();
        if (weightListener == null) {
            network.call(gateway, GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE, payments, timeout, onAdvice);
            return;
        }
        network.call(gateway, GatewayMethods.SUBMIT_PAYMENTS_WITH_WEIGHTS, payments, timeout, result -> {
            if (result instanceof CallResult.Success<WeightedOutcomes>(WeightedOutcomes reply)) {
                weightListener.accept(reply);
            }
            onAdvice.accept(result.map(WeightedOutcomes::advised));
        });
    }

    private void deliverOutcomes(
            Endpoint gateway,
            List<PaymentRequest> requests,
            List<PaymentOutcome> outcomes,
            long elapsedMillis,
            @Nullable AdviceFollower follower,
            OutcomeCallback<PaymentOutcome> callback) {
        List<PaymentRequest> followUps = new ArrayList<>();
        List<Integer> followUpIndexes = new ArrayList<>();
        List<Integer> pendingIndexes = new ArrayList<>();
        for (int index = 0; index < requests.size(); index++) {
            PaymentRequest request = requests.get(index);
            if (outcomes.get(index).equals(PaymentOutcome.PENDING) && elapsedMillis < request.timeoutMillis()) {
                pendingIndexes.add(index);
            } else if (outcomes.get(index).status() != PaymentOutcome.Status.IN_PROGRESS) {
                callback.onOutcome(index, outcomes.get(index));
            } else if (elapsedMillis >= request.timeoutMillis()) {
                callback.onOutcome(index, toPaymentOutcome(request, ErrorCode.TIMEOUT));
            } else {
                followUps.add(request.withTimeoutMillis(request.timeoutMillis() - (int) elapsedMillis));
                followUpIndexes.add(index);
            }
        }
        if (!pendingIndexes.isEmpty()) {
            fetchPendingReasons(
                    gateway,
                    pendingIndexes.stream().map(requests::get).toList(),
                    elapsedMillis,
                    (index, outcome) -> callback.onOutcome(pendingIndexes.get(index), outcome));
        }
        if (!followUps.isEmpty()) {
            submitBatch(
                    gateway,
                    followUps,
                    follower,
                    (index, outcome) -> callback.onOutcome(followUpIndexes.get(index), outcome));
        }
    }

    /** Each outcome is {@code PENDING}, with or without a reason. */
    private void fetchPendingReasons(
            Endpoint gateway,
            List<PaymentRequest> requests,
            long elapsedMillis,
            OutcomeCallback<PaymentOutcome> callback) {
        int timeoutMillis =
                requests.stream().mapToInt(PaymentRequest::timeoutMillis).min().orElseThrow();
        environment
                .getNetwork()
                .call(
                        gateway,
                        GatewayMethods.GET_PENDING_REASONS,
                        requests.stream()
                                .map(request -> request.payment().signedSpend())
                                .toList(),
                        Duration.ofMillis(timeoutMillis - elapsedMillis),
                        result -> deliverResult(
                                result,
                                requests.size(),
                                _ -> Optional.empty(),
                                (index, reason) -> callback.onOutcome(
                                        index,
                                        reason.map(PaymentOutcome::ofPending).orElse(PaymentOutcome.PENDING))));
    }

    private static PaymentOutcome toPaymentOutcome(PaymentRequest request, ErrorCode code) {
        if (request.credential() == null) {
            return PaymentOutcome.PENDING;
        }
        return code == ErrorCode.TIMEOUT ? PaymentOutcome.TIMED_OUT : PaymentOutcome.ofRefusal(toRefusal(code));
    }

    private static RefusalCode toRefusal(ErrorCode code) {
        return code == ErrorCode.OVERLOADED ? RefusalCode.OVERLOADED : RefusalCode.UNAVAILABLE;
    }

    private <Q> void callSettlementMethod(
            Endpoint gateway,
            Method<List<Q>, List<SettlementOutcome>> method,
            List<Q> requests,
            Duration timeout,
            OutcomeCallback<SettlementOutcome> callback) {
        splitIntoBatches(
                requests,
                GatewayMethods.MAX_BATCH_SIZE,
                callback,
                (batch, batchCallback) -> environment
                        .getNetwork()
                        .call(
                                gateway,
                                method,
                                batch,
                                timeout,
                                result -> deliverResult(
                                        result,
                                        batch.size(),
                                        code -> SettlementOutcome.ofRefusal(toRefusal(code)),
                                        batchCallback)));
    }

    private static <T> void deliverResult(
            CallResult<List<T>> result, int count, Function<ErrorCode, T> failureOutcome, OutcomeCallback<T> callback) {
        List<T> outcomes = switch (checkOutcomeCount(result, count)) {
            case CallResult.Success<List<T>> success -> success.value();
            case CallResult.Failure<List<T>> failure ->
                Collections.nCopies(count, failureOutcome.apply(failure.code()));
        };
        for (int index = 0; index < count; index++) {
            callback.onOutcome(index, outcomes.get(index));
        }
    }

    private static <T> CallResult<List<T>> checkOutcomeCount(CallResult<List<T>> result, int expectedCount) {
        if (result instanceof CallResult.Success<List<T>> success
                && success.value().size() != expectedCount) {
            return new CallResult.Failure<>(
                    ErrorCode.MALFORMED,
                    "expected %d outcomes, got %d"
                            .formatted(expectedCount, success.value().size()));
        }
        return result;
    }

    private static <Q, T> void splitIntoBatches(
            List<Q> requests,
            int batchSize,
            OutcomeCallback<T> callback,
            BiConsumer<List<Q>, OutcomeCallback<T>> sender) {
        for (int start = 0; start < requests.size(); start += batchSize) {
            int offset = start;
            int end = Math.min(requests.size(), start + batchSize);
            sender.accept(
                    List.copyOf(requests.subList(start, end)),
                    (index, outcome) -> callback.onOutcome(offset + index, outcome));
        }
    }
}
