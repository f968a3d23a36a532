package org.signonce.client.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.WeightedOutcomes;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Sends payments to gateways, and reports one outcome for each by its deadline. Payments of one event loop turn share a
 * request. The same bytes go to another gateway at once if the first is unavailable, and once more if it is silent. A
 * refusal for overload triggers that hedge, but not after a failed tap, when it would add to the overload.
 */
public final class PaymentDispatcher {
    private static final int MAX_ATTEMPTS = 3;

    /** The gateway's timeout is shorter by this much, so that its answer to a late payment does not pass for silence. */
    private static final long REPLY_MARGIN_MILLIS = 10;

    /** A reply this long after the deadline decides nothing, but still carries advice and shows that the gateway is alive. */
    private static final long LATE_REPLY_MILLIS = 1_000;

    private final Environment environment;
    private final GatewayRouter router;
    private final GatewayClient client;
    private final TapThrottle throttle;
    private final WeightFollower follower;
    private final HedgePolicy hedgePolicy;
    private final long hedgeDelayMillis;
    private final SequencedMap<GatewayLink, Call> unsentCalls = new LinkedHashMap<>();
    private final Set<Call> unansweredCalls = new LinkedHashSet<>();
    private long lastPartitionKey;
    private boolean isLastPaymentAccepted;

    /** One payment in flight. */
    public static final class Dispatch {
        private final PaymentRequest request;
        private final long startMillis;
        private final long deadlineMillis;
        private final Consumer<PaymentOutcome> callback;
        private final List<Endpoint> gateways = new ArrayList<>(1);
        private int unansweredCount;
        private boolean isHedged;
        private boolean isFinished;
        private boolean isAccepted;

        /** The first attempt's latency if it has ended while a hedge was open, and otherwise 0. */
        private long hedgedLatencyMillis;

        private Dispatch(
                PaymentRequest request, long startMillis, long deadlineMillis, Consumer<PaymentOutcome> callback) {
            this.request = request;
            this.startMillis = startMillis;
            this.deadlineMillis = deadlineMillis;
            this.callback = callback;
        }

        /** Stops further attempts and suppresses the callback. An attempt that was sent may still be accepted. */
        public void cancel() {
            isFinished = true;
        }

        private void finish(PaymentOutcome outcome) {
            isFinished = true;
            isAccepted = outcome.isAccepted();
            // No reversal follows a wallet's spend, and one gateway's refusal does not cover another's attempt.
            boolean isUndecided = request.credential() == null
                    && gateways.size() > 1
                    && !outcome.isAccepted()
                    && outcome.reason() == null;
            callback.accept(isUndecided ? PaymentOutcome.PENDING : outcome);
        }
    }

    public PaymentDispatcher(Environment environment, GatewayRouter router, long hedgeDelayMillis) {
        this.environment = environment;
        this.router = router;
        this.client = new GatewayClient(environment, 2 * REPLY_MARGIN_MILLIS + LATE_REPLY_MILLIS);
        this.throttle = new TapThrottle(environment);
        this.follower = new WeightFollower(environment, throttle, this::applyWeights);
        this.hedgePolicy = new HedgePolicy(environment::getMonotonicMillis, hedgeDelayMillis);
        this.hedgeDelayMillis = hedgeDelayMillis;
    }

    /** Decides whether to take one more tap: not while no gateway answers, and in an overload only the advised share. */
    public boolean tryAdmitTap() {
        // Slow gateways whose hedges overtake each other can all count as silent, although they accept every payment.
        boolean isAccepting = isLastPaymentAccepted && !throttle.needsAdvice();
        if (!router.hasUsableGateway() && !isAccepting) {
            return false;
        }
        boolean isAdmitted = throttle.tryAdmit();
        if (!isAdmitted) {
            // The second gateway answers, so that one slow gateway cannot keep the terminal throttled.
            throttle.scheduleRenewal(() -> client.fetchAdvice(router.selectGateway(lastPartitionKey, 1), throttle));
        }
        return isAdmitted;
    }

    /**
     * Sends {@code request} with the others of this event loop turn. An answer after {@code deadlineMillis}, on the
     * monotonic clock, is discarded.
     */
    public Dispatch dispatch(PaymentRequest request, long deadlineMillis, Consumer<PaymentOutcome> callback) {
        Dispatch dispatch = new Dispatch(request, environment.getMonotonicMillis(), deadlineMillis, outcome -> {
            isLastPaymentAccepted = outcome.isAccepted();
            // Only a failed tap counts: an attempt also fails when another wins, or when its tap is aborted.
            if (outcome.indicatesOverload() && request.credential() != null) {
                throttle.recordOverload();
            }
            callback.accept(outcome);
        });
        lastPartitionKey = request.payment().spend().partitionKey();
        queueAttempt(dispatch);
        return dispatch;
    }

    private boolean queueAttempt(Dispatch dispatch) {
        Endpoint gateway = dispatch.gateways.size() == MAX_ATTEMPTS
                ? null
                : router.selectPaymentGateway(dispatch.request.payment().spend(), dispatch.gateways);
        if (gateway == null) {
            return false;
        }
        dispatch.gateways.add(gateway);
        dispatch.unansweredCount++;
        if (unsentCalls.isEmpty()) {
            environment.execute(this::sendCalls);
        }
        unsentCalls
                .computeIfAbsent(router.getLink(gateway), Call::new)
                .dispatches
                .add(dispatch);
        return true;
    }

    /** The payments that wait for a gateway which has fallen silent are hedged at once. */
    private void applyWeights(WeightedOutcomes reply) {
        hedgePolicy.recordPermission(reply.allowsHedges());
        if (router.recordWeights(reply.weights())) {
            unansweredCalls.stream()
                    .filter(call -> call.link.isReportedSilent())
                    .forEach(Call::hedgeDispatches);
        }
    }

    private HedgePolicy.RoundTrips getRoundTrips(GatewayLink firstLink) {
        long maxMillis = 0;
        for (GatewayLink link : router.listKeptLinks()) {
            maxMillis = Math.max(maxMillis, link.getKnownRoundTripMillis());
        }
        return new HedgePolicy.RoundTrips(firstLink.getKnownRoundTripMillis(), maxMillis);
    }

    /**
     * A wallet that asks for a certificate takes a refusal only as advice to recover its coins, which makes the ledger decide. The reason
     * of a pending outcome is the same advice.
     */
    private static PaymentOutcome convertReasonToAdvice(PaymentRequest request, PaymentOutcome outcome) {
        RefusalCode reason = outcome.reason();
        return request.credential() == null && request.includeCertificate() && reason != null && !reason.isRetryable()
                ? PaymentOutcome.ofRefusal(reason)
                : outcome;
    }

    private void sendCalls() {
        while (!unsentCalls.isEmpty()) {
            unsentCalls.pollFirstEntry().getValue().send();
        }
    }

    private void recordLatency(Dispatch dispatch, GatewayLink link, PaymentOutcome outcome, long latencyMillis) {
        if (outcome.isAccepted() && dispatch.gateways.size() == 1) {
            hedgePolicy.recordUsualLatency(latencyMillis);
        } else if (outcome.isAccepted() && !link.endpoint.equals(dispatch.gateways.getFirst())) {
            hedgePolicy.recordHedgeAcceptance(latencyMillis);
        }
        if (dispatch.isAccepted) {
            // The latency of an overtaken gateway would end the hedging that has just saved a payment.
            return;
        }
        boolean isOverloaded = throttle.needsAdvice();
        if (isTimeout(outcome)) {
            hedgePolicy.recordTimeout(isOverloaded);
        } else if (outcome.refusal() == RefusalCode.OVERLOADED && isOverloaded) {
            // A refusal is fast. As a latency, it would hedge each payment that an overloaded gateway admits.
            hedgePolicy.recordLatency(dispatch.deadlineMillis - dispatch.startMillis, true);
        } else {
            hedgePolicy.recordLatency(latencyMillis, isOverloaded);
        }
    }

    private static boolean isTimeout(PaymentOutcome outcome) {
        return outcome.indicatesOverload() && outcome.refusal() != RefusalCode.OVERLOADED;
    }

    /** Reports those of the first {@code attemptCount} gateways of {@code dispatch} that have been silent. */
    private void recordSilence(Dispatch dispatch, int attemptCount) {
        for (int index = 0; index < attemptCount; index++) {
            router.getLink(dispatch.gateways.get(index)).recordSilence(dispatch.startMillis + hedgeDelayMillis / 3);
        }
    }

    private void finishAtDeadline(Dispatch dispatch) {
        if (dispatch.deadlineMillis - dispatch.startMillis > hedgeDelayMillis) {
            // One probe of each is cheaper than finding out with further taps.
            if (dispatch.unansweredCount > 1) {
                router.listAttemptLinks(dispatch.request.payment().spend().partitionKey())
                        .forEach(link -> link.recordSilence(dispatch.startMillis));
            }
            recordSilence(dispatch, dispatch.gateways.size());
        }
        dispatch.finish(dispatch.request.credential() == null ? PaymentOutcome.PENDING : PaymentOutcome.TIMED_OUT);
    }

    /** One request to one gateway, with one timer for the hedges and deadlines of its payments. */
    private final class Call {
        private final GatewayLink link;
        private final List<Dispatch> dispatches = new ArrayList<>(1);
        private Cancellable timer = Cancellable.NONE;
        private long sentMillis;
        private int unansweredCount;

        Call(GatewayLink link) {
            this.link = link;
        }

        void send() {
            sentMillis = environment.getMonotonicMillis();
            expireDispatches(sentMillis);
            dispatches.removeIf(dispatch -> dispatch.isFinished);
            List<PaymentRequest> requests = new ArrayList<>(dispatches.size());
            long remainingMillis = Long.MAX_VALUE;
            for (Dispatch dispatch : dispatches) {
                remainingMillis = Math.min(remainingMillis, dispatch.deadlineMillis - sentMillis);
                requests.add(dispatch.request.withTimeoutMillis(Math.clamp(
                        dispatch.deadlineMillis - sentMillis - REPLY_MARGIN_MILLIS,
                        1,
                        PaymentRequest.MAX_TIMEOUT_MILLIS)));
            }
            unansweredCount = requests.size();
            scheduleTimer(
                    sentMillis,
                    sentMillis
                            + hedgePolicy.computeDelayMillis(
                                    getRoundTrips(link), remainingMillis, throttle.needsAdvice()));
            if (!requests.isEmpty()) {
                unansweredCalls.add(this);
                client.submitPaymentsWithAdvice(link.endpoint, requests, follower, this::handleOutcome);
                if (requests.getFirst().credential() != null) {
                    follower.queryAvailability(link.endpoint);
                }
            }
        }

        private void scheduleTimer(long nowMillis, long hedgeMillis) {
            long dueMillis = Long.MAX_VALUE;
            for (Dispatch dispatch : dispatches) {
                dueMillis = dispatch.isFinished
                        ? dueMillis
                        : Math.min(dueMillis, Math.min(hedgeMillis, dispatch.deadlineMillis));
            }
            if (dueMillis != Long.MAX_VALUE) {
                timer = environment.schedule(Duration.ofMillis(dueMillis - nowMillis), () -> handleTimer(hedgeMillis));
            }
        }

        private void handleTimer(long hedgeMillis) {
            long nowMillis = environment.getMonotonicMillis();
            expireDispatches(nowMillis);
            if (nowMillis >= hedgeMillis && hedgePolicy.allowsSecondAttempt(link.getWeightPercent())) {
                hedgeDispatches();
            }
            scheduleTimer(nowMillis, nowMillis >= hedgeMillis ? Long.MAX_VALUE : hedgeMillis);
        }

        private void hedgeDispatches() {
            for (Dispatch dispatch : dispatches) {
                if (!dispatch.isFinished && !dispatch.isHedged) {
                    dispatch.isHedged = true;
                    hedgePolicy.recordHedgeStart();
                    queueAttempt(dispatch);
                }
            }
        }

        private void expireDispatches(long nowMillis) {
            for (Dispatch dispatch : dispatches) {
                if (!dispatch.isFinished && nowMillis >= dispatch.deadlineMillis) {
                    finishAtDeadline(dispatch);
                }
            }
        }

        private void handleOutcome(int index, PaymentOutcome answer) {
            Dispatch dispatch = dispatches.get(index);
            PaymentOutcome outcome = convertReasonToAdvice(dispatch.request, answer);
            dispatch.unansweredCount--;
            if (--unansweredCount == 0) {
                timer.cancel();
                unansweredCalls.remove(this);
            }
            long nowMillis = environment.getMonotonicMillis();
            RefusalCode refusal = outcome.refusal();
            boolean isUnavailable = refusal == RefusalCode.UNAVAILABLE || refusal == RefusalCode.NO_TIME_BOUND;
            boolean isLate = nowMillis >= dispatch.deadlineMillis;
            if (isUnavailable) {
                link.recordUnavailable();
            } else if (nowMillis < dispatch.deadlineMillis + LATE_REPLY_MILLIS) {
                link.recordAnswer();
                recordLatency(dispatch, link, outcome, nowMillis - sentMillis);
            }
            if (link.endpoint.equals(dispatch.gateways.getFirst())) {
                boolean hasWastedHedge = dispatch.isHedged && !dispatch.isAccepted;
                hedgePolicy.recordPayment(hasWastedHedge);
                dispatch.hedgedLatencyMillis = hasWastedHedge ? nowMillis - sentMillis : 0;
            } else if (outcome.isAccepted() && dispatch.hedgedLatencyMillis > 0) {
                hedgePolicy.recordWastedHedgeLatency(nowMillis - sentMillis, dispatch.hedgedLatencyMillis);
            }
            if (isTimeout(outcome) && dispatch.isAccepted && link.endpoint.equals(dispatch.gateways.getFirst())) {
                // Another gateway had capacity, so the advice of this one concerns only its own fault.
                throttle.recordAdvice(AdvisedOutcomes.ADMIT_ALL);
            }
            if (dispatch.isFinished) {
                return;
            }
            if (isLate) {
                finishAtDeadline(dispatch);
            } else if (outcome.isAccepted() || (refusal != null && !refusal.isRetryable())) {
                recordSilence(dispatch, dispatch.gateways.indexOf(link.endpoint));
                dispatch.finish(outcome);
            } else {
                boolean mayRepeat = dispatch.deadlineMillis - nowMillis > 2 * REPLY_MARGIN_MILLIS
                        && (dispatch.request.credential() == null
                                || hedgePolicy.allowsSecondAttempt(link.getWeightPercent()));
                // A gateway that drains the backlog of its pause refuses taps for which its peers have capacity.
                boolean needsHedge = refusal == RefusalCode.OVERLOADED
                        && dispatch.request.credential() != null
                        && !dispatch.isHedged
                        && !throttle.needsAdvice();
                dispatch.isHedged |= needsHedge;
                // Another gateway would meet a conflict at the same operators.
                boolean mayPassElsewhere =
                        outcome.status() == PaymentOutcome.Status.PENDING && outcome.reason() != RefusalCode.CONFLICT;
                boolean isRetried =
                        (isUnavailable || ((needsHedge || mayPassElsewhere) && mayRepeat)) && queueAttempt(dispatch);
                if (!isRetried && dispatch.unansweredCount == 0) {
                    dispatch.finish(outcome);
                }
            }
        }
    }
}
