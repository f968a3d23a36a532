package org.signonce.client.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Sends payments to gateways in batches, and reports one outcome for each by its deadline. The same bytes go to another
 * gateway at once if the first is unavailable or overloaded, and after the hedge delay if it is silent. That delay is
 * twice the mean latency, so it suits a local network and distant sites alike. One timer serves all payments.
 */
public final class PaymentDispatcher {
    private static final Duration TICK = Duration.ofMillis(5);
    private static final int MAX_ATTEMPTS = 3;

    /** Only a payment that is accepted quickly earns hedges, so hedging stops in an overload. */
    private static final double HEDGES_PER_PAYMENT = 0.1;

    private static final double MAX_HEDGE_BUDGET = 5_000;
    private static final double LATENCY_GAIN = 0.02;

    private final Environment environment;
    private final GatewayRouter router;
    private final GatewayClient client;
    private final long minHedgeDelayMillis;

    /** When each gateway last accepted or refused a payment. */
    private final Map<Endpoint, Long> lastAnswerMillis = new HashMap<>();

    private Map<Endpoint, List<Dispatch>> unsentByGateway = new LinkedHashMap<>();
    private List<Dispatch> active = new ArrayList<>();
    private double hedgeBudget = MAX_HEDGE_BUDGET;
    private double meanLatencyMillis;
    private boolean tickScheduled;

    /** One payment in flight. */
    public static final class Dispatch {
        private final PaymentRequest request;
        private final long startMillis;
        private final long deadlineMillis;
        private final Consumer<PaymentOutcome> callback;
        private final List<Endpoint> gateways = new ArrayList<>(1);
        private long hedgeTimeMillis;
        private int unansweredCount;
        private boolean finished;

        private Dispatch(
                PaymentRequest request, long startMillis, long deadlineMillis, Consumer<PaymentOutcome> callback) {
            this.request = request;
            this.startMillis = startMillis;
            this.deadlineMillis = deadlineMillis;
            this.callback = callback;
        }

        /** Stops further attempts and suppresses the callback. An attempt that was sent may still be accepted. */
        public void cancel() {
            finished = true;
        }

        private void finish(PaymentOutcome outcome) {
            finished = true;
            // No reversal follows a wallet's spend, and one gateway's refusal does not cover another's attempt.
            boolean undecided = request.credential() == null && gateways.size() > 1 && !outcome.isAccepted();
            callback.accept(undecided ? PaymentOutcome.PENDING : outcome);
        }
    }

    public PaymentDispatcher(Environment environment, GatewayRouter router, long minHedgeDelayMillis) {
        this.environment = environment;
        this.router = router;
        this.client = new GatewayClient(environment);
        this.minHedgeDelayMillis = minHedgeDelayMillis;
    }

    /**
     * Sends {@code request} with the others of this event loop turn. An answer after {@code deadlineMillis}, on the
     * monotonic clock, is discarded.
     */
    public Dispatch dispatch(PaymentRequest request, long deadlineMillis, Consumer<PaymentOutcome> callback) {
        Dispatch dispatch = new Dispatch(request, environment.getMonotonicMillis(), deadlineMillis, callback);

        active.add(dispatch);
        queueAttempt(dispatch);
        scheduleTick();
        return dispatch;
    }

    private boolean queueAttempt(Dispatch dispatch) {
        dispatch.hedgeTimeMillis = Long.MAX_VALUE;
        Endpoint gateway = dispatch.gateways.size() == MAX_ATTEMPTS ? null : selectGateway(dispatch);
        if (gateway == null) {
            return false;
        }
        dispatch.gateways.add(gateway);
        dispatch.unansweredCount++;
        if (unsentByGateway.isEmpty()) {
            environment.execute(this::sendQueued);
        }
        unsentByGateway.computeIfAbsent(gateway, _ -> new ArrayList<>()).add(dispatch);
        return true;
    }

    /** Two silent gateways suggest that their site is unreachable, so the next attempt prefers another group. */
    private @Nullable Endpoint selectGateway(Dispatch dispatch) {
        long partitionKey = dispatch.request.payment().spend().partitionKey();
        Endpoint gateway = dispatch.unansweredCount < 2
                ? null
                : router.selectGateway(partitionKey, router.listGroupMembers(dispatch.gateways));
        return gateway == null ? router.selectGateway(partitionKey, dispatch.gateways) : gateway;
    }

    private boolean queueHedge(Dispatch dispatch) {
        boolean queued = hedgeBudget >= 1 && queueAttempt(dispatch);
        hedgeBudget -= queued ? 1 : 0;
        return queued;
    }

    private void sendQueued() {
        Map<Endpoint, List<Dispatch>> batches = unsentByGateway;
        unsentByGateway = new LinkedHashMap<>();
        long nowMillis = environment.getMonotonicMillis();
        batches.forEach((gateway, batch) -> {
            batch.removeIf(dispatch -> dispatch.finished || dispatch.deadlineMillis <= nowMillis);
            List<PaymentRequest> requests = new ArrayList<>(batch.size());
            for (Dispatch dispatch : batch) {
                long remainingMillis = Math.min(dispatch.deadlineMillis - nowMillis, PaymentRequest.MAX_TIMEOUT_MILLIS);
                requests.add(dispatch.request.withTimeoutMillis((int) remainingMillis));
                dispatch.hedgeTimeMillis = nowMillis + getHedgeDelayMillis(remainingMillis);
            }
            client.submitPayments(
                    gateway, requests, (index, outcome) -> handleOutcome(batch.get(index), gateway, outcome));
        });
    }

    /** The second attempt gets at least half of {@code remainingMillis}, unless the minimum delay takes more. */
    private long getHedgeDelayMillis(long remainingMillis) {
        return Math.max(minHedgeDelayMillis, Math.min((long) (2 * meanLatencyMillis), remainingMillis / 2));
    }

    private void recordAcceptance(Dispatch dispatch, Endpoint gateway, long nowMillis) {
        if (gateway.equals(dispatch.gateways.getFirst())) {
            meanLatencyMillis += LATENCY_GAIN * (nowMillis - dispatch.startMillis - meanLatencyMillis);
        }
        if (nowMillis - dispatch.startMillis < 3 * minHedgeDelayMillis / 2) {
            hedgeBudget = Math.min(MAX_HEDGE_BUDGET, hedgeBudget + HEDGES_PER_PAYMENT);
        }
    }

    /**
     * Suspends those of the first {@code attemptCount} gateways of {@code dispatch} that have since answered nothing. One
     * late payment must not move all traffic away from a gateway that answers the others.
     */
    private void suspendSilentGateways(Dispatch dispatch, int attemptCount) {
        long sinceMillis = dispatch.startMillis + minHedgeDelayMillis / 2;
        for (int index = 0; index < attemptCount; index++) {
            Endpoint gateway = dispatch.gateways.get(index);
            if (lastAnswerMillis.getOrDefault(gateway, Long.MIN_VALUE) < sinceMillis) {
                router.suspend(gateway);
            }
        }
    }

    private void finishAtDeadline(Dispatch dispatch) {
        if (dispatch.deadlineMillis - dispatch.startMillis > 2 * minHedgeDelayMillis) {
            suspendSilentGateways(dispatch, dispatch.gateways.size());
        }
        dispatch.finish(dispatch.request.credential() == null ? PaymentOutcome.PENDING : PaymentOutcome.TIMED_OUT);
    }

    private void handleOutcome(Dispatch dispatch, Endpoint gateway, PaymentOutcome outcome) {
        dispatch.unansweredCount--;
        RefusalCode refusal = outcome.refusal();
        boolean gatewayFailed = refusal == RefusalCode.UNAVAILABLE || refusal == RefusalCode.NO_TIME_BOUND;
        if (gatewayFailed) {
            router.suspend(gateway);
        }
        long nowMillis = environment.getMonotonicMillis();
        if (outcome.isAccepted() || refusal != null) {
            lastAnswerMillis.put(gateway, nowMillis);
        }
        if (dispatch.finished) {
            return;
        }
        if (outcome.isAccepted()) {
            recordAcceptance(dispatch, gateway, nowMillis);
        }
        if (nowMillis > dispatch.deadlineMillis) {
            finishAtDeadline(dispatch);
        } else if (outcome.isAccepted() || (refusal != null && !refusal.isRetryable())) {
            suspendSilentGateways(dispatch, dispatch.gateways.indexOf(gateway));
            dispatch.finish(outcome);
        } else {
            boolean retried = (gatewayFailed || outcome.status() == PaymentOutcome.Status.PENDING)
                    ? queueAttempt(dispatch)
                    : refusal == RefusalCode.OVERLOADED && dispatch.gateways.size() == 1 && queueHedge(dispatch);
            if (!retried && dispatch.unansweredCount == 0) {
                dispatch.finish(outcome);
            }
        }
    }

    private void scheduleTick() {
        if (!tickScheduled && !active.isEmpty()) {
            tickScheduled = true;
            environment.schedule(TICK, this::checkDeadlines);
        }
    }

    private void checkDeadlines() {
        long nowMillis = environment.getMonotonicMillis();
        List<Dispatch> checked = active;
        active = new ArrayList<>(checked.size());
        for (Dispatch dispatch : checked) {
            if (dispatch.finished) {
                continue;
            }
            if (nowMillis >= dispatch.deadlineMillis) {
                finishAtDeadline(dispatch);
                continue;
            }
            if (nowMillis >= dispatch.hedgeTimeMillis) {
                queueHedge(dispatch);
            }
            active.add(dispatch);
        }
        tickScheduled = false;
        scheduleTick();
    }
}
