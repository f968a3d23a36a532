package org.signonce.gateway.lane;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import org.signonce.gateway.admission.FairShareLimiter;
import org.signonce.gateway.health.HealthReporter;
import org.signonce.gateway.lane.LaneMethods.ForwardReply;
import org.signonce.gateway.lane.LaneMethods.ForwardedPayment;
import org.signonce.gateway.lane.LaneMethods.GatewayState;
import org.signonce.gateway.payment.Authorizer;
import org.signonce.gateway.payment.PaymentListener;
import org.signonce.gateway.payment.PaymentOrigin;
import org.signonce.gateway.payment.PaymentService;
import org.signonce.gateway.payment.PaymentTimeline;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Passes each client's payment to the {@link PaymentService} of its lane: this gateway's, or that of the lane's nearest member.
 *
 * <p>A payment goes to the lane's next member if one is unavailable or answers no call at all, and is served here after the last. So that
 * forwarding does not multiply an overload, a slow answer causes no other attempt, and a refusal for overload causes one only at a member
 * that has not refused recently.
 */
public final class PaymentForwarder {
    /** The least time between two calls to one member. */
    private static final long MIN_CALL_INTERVAL_MILLIS = 4;

    /** A call should arrive this long before the member's next batch, which its payments would wait for anyway. */
    private static final long ARRIVAL_MARGIN_MILLIS = 4;

    /** A member with an open call is probed once it has answered none for this time, and is silent after as long again. */
    private static final long PROBE_DELAY_MILLIS = 50;

    /** The lane's timeout is shorter by this much and the round trip, so that its answer arrives in time. */
    private static final long REPLY_MARGIN_MILLIS = 5;

    /** A reply this long after the deadline decides nothing, but shows that the member runs. */
    private static final long LATE_REPLY_MILLIS = 1_000;

    /** Applies to all merchants, and again to all callers without a credential. */
    private static final int MAX_FORWARDS = 1 << 14;

    /** The refusals whose cause may be the state of one gateway. */
    private static final Set<RefusalCode> GATEWAY_FAULTS =
            EnumSet.of(RefusalCode.UNAVAILABLE, RefusalCode.NO_TIME_BOUND, RefusalCode.REVERSAL_KEY_UNREGISTERED);

    private static final long NO_PROBE = Long.MAX_VALUE;

    private static final PaymentOutcome OVERLOADED = PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED);

    private final Environment environment;
    private final LaneRouter router;
    private final Authorizer authorizer;
    private final PaymentService payments;
    private final HealthReporter health;
    private final HedgeFilter hedgeFilter;
    private final LaneAdvice advice;
    private final Map<Endpoint, MemberQueue> queuesByMember = new HashMap<>();
    private final FairShareLimiter<Object> merchantForwards = new FairShareLimiter<>();
    private final FairShareLimiter<Object> anonymousForwards = new FairShareLimiter<>();
    private final Counter forwardCounter;
    private final Counter fallbackCounter;

    public PaymentForwarder(
            Environment environment,
            LaneRouter router,
            Authorizer authorizer,
            PaymentService payments,
            HealthReporter health,
            int deadlineMillis) {
        this.environment = environment;
        this.router = router;
        this.authorizer = authorizer;
        this.payments = payments;
        this.health = health;
        this.hedgeFilter = new HedgeFilter(health, deadlineMillis);
        this.advice = new LaneAdvice(environment, router);
        this.forwardCounter = environment
                .getMetrics()
                .getCounter("signonce_gateway_forwarded_payments_total", "Payments that arrived for another lane.");
        this.fallbackCounter = environment
                .getMetrics()
                .getCounter(
                        "signonce_gateway_lane_fallbacks_total",
                        "Payments of another lane that this gateway served, because no gateway of that lane did.");
    }

    /** Has the contract of {@link PaymentService#submitPayment}. */
    public void submitPayment(PaymentOrigin origin, PaymentRequest request, PaymentListener listener) {
        boolean isHedge = hedgeFilter.isHedge(request);
        if (isHedge && router.isInImpairedOtherLane(request.payment().spend().partitionKey())) {
            // The lane has just been too slow for this payment, and its weights need some 300 ms to show that.
            servePayment(origin, request, listener);
        } else if (isHedge
                && hedgeFilter.isUseless(request)
                && authorizer.checkPayment(request) instanceof Validation.Valid) {
            ignoreHedge(request, listener);
        } else if (router.isOwnKey(request.payment().spend().partitionKey())
                || !payments.isAdmitting()
                || payments.isBelowFloor(request)
                || authorizer.checkPayment(request) instanceof Validation.Refused) {
            servePayment(origin, request, listener);
        } else {
            forwardCounter.increment();
            new Forward(origin, request, listener).start();
        }
    }

    /** An earlier answer would make the terminal repeat the request while its first one is still open. */
    private void ignoreHedge(PaymentRequest request, PaymentListener listener) {
        environment.schedule(
                Duration.ofMillis(request.timeoutMillis()), () -> listener.onOutcome(PaymentOutcome.PENDING));
    }

    /** Serves the payment at this gateway, whatever its key, and lets its latency count toward this gateway's weight. */
    public void servePayment(PaymentOrigin origin, PaymentRequest request, PaymentListener listener) {
        if (hedgeFilter.isTooLate(request) && authorizer.checkPayment(request) instanceof Validation.Valid) {
            ignoreHedge(request, listener);
            return;
        }
        payments.submitPayment(origin, request, new PaymentListener() {
            @Override
            public void onTimeline(PaymentTimeline timeline) {
                listener.onTimeline(timeline);
            }

            @Override
            public boolean onOutcome(PaymentOutcome outcome) {
                health.recordOutcome(request, outcome, origin.arrivalNanos());
                return listener.onOutcome(outcome);
            }
        });
    }

    /** Returns the share of their taps that terminals should take now. See {@link LaneAdvice}. */
    public int getAdmitPercent() {
        return advice.combineAdvice(payments.getAdmitPercent());
    }

    /** Returns the number of payments for other lanes that have no outcome yet. */
    public int countOpenForwards() {
        return merchantForwards.getTotalCount() + anonymousForwards.getTotalCount();
    }

    /** One payment for another lane, and its attempts. */
    private final class Forward {
        private final PaymentOrigin origin;
        private final PaymentRequest request;
        private final PaymentListener listener;
        private final FairShareLimiter<Object> limiter;
        private final Object client;
        private final long deadlineMillis;
        private final List<Endpoint> askedMembers = new ArrayList<>(1);
        private Cancellable timer = Cancellable.NONE;
        private int openAttemptCount;
        private boolean isServedLocally;

        /** Whether an attempt that is no longer open may have stored a certificate. */
        private boolean mayBeSettled;

        private boolean isFinished;

        Forward(PaymentOrigin origin, PaymentRequest request, PaymentListener listener) {
            GatewayCredential credential = request.credential();
            this.origin = origin;
            this.request = request;
            this.listener = listener;
            this.limiter = credential == null ? anonymousForwards : merchantForwards;
            this.client = credential == null ? origin.connectionId() : credential.merchant();
            this.deadlineMillis = Math.floorDiv(origin.arrivalNanos(), 1_000_000L) + request.timeoutMillis();
        }

        /** A request that has waited here for half of its timeout is the backlog of a pause or an overload. */
        void start() {
            if (2 * getRemainingMillis() >= request.timeoutMillis() && limiter.tryAcquire(client, MAX_FORWARDS)) {
                startNextAttempt();
            } else {
                listener.onOutcome(OVERLOADED);
            }
        }

        long getRemainingMillis() {
            return deadlineMillis - environment.getMonotonicMillis();
        }

        PaymentRequest createRequest(long marginMillis) {
            return request.withTimeoutMillis(
                    Math.clamp(getRemainingMillis() - marginMillis, 1, request.timeoutMillis()));
        }

        void handleOutcome(PaymentOutcome outcome) {
            openAttemptCount--;
            mayBeSettled |= outcome.status() == PaymentOutcome.Status.PENDING;
            RefusalCode refusal = outcome.refusal();
            if (refusal != null && GATEWAY_FAULTS.contains(refusal)) {
                continueAfterFailure(outcome);
            } else if (refusal == RefusalCode.OVERLOADED && canAvoidOverload()) {
                startNextAttempt();
            } else if (openAttemptCount == 0 || !outcome.indicatesOverload()) {
                finish(outcome);
            }
        }

        /** The member may have handled the request. */
        void handleCallFailure() {
            openAttemptCount--;
            mayBeSettled = true;
            continueAfterFailure(PaymentOutcome.PENDING);
        }

        private boolean canAvoidOverload() {
            return !isFinished
                    && !isServedLocally
                    && askedMembers.size() == 1
                    && 2 * getRemainingMillis() >= request.timeoutMillis()
                    && router.hasReadyMember(request.payment().spend().partitionKey(), askedMembers);
        }

        private void continueAfterFailure(PaymentOutcome outcome) {
            if (!isFinished && !isServedLocally && getRemainingMillis() > REPLY_MARGIN_MILLIS) {
                startNextAttempt();
            } else if (openAttemptCount == 0) {
                finish(outcome);
            }
        }

        private void startNextAttempt() {
            Endpoint member = router.selectPaymentGateway(request.payment().spend(), askedMembers);
            openAttemptCount++;
            if (member != null) {
                askedMembers.add(member);
                MemberQueue queue = queuesByMember.computeIfAbsent(member, MemberQueue::new);
                queue.addForward(this, /* isRepeated= */ askedMembers.size() > 1);
                scheduleTimer(PROBE_DELAY_MILLIS, () -> checkSilence(queue));
                return;
            }
            isServedLocally = true;
            fallbackCounter.increment();
            scheduleTimer(Long.MAX_VALUE, () -> {});
            // The time at other gateways is no wait in this gateway's queues.
            var localOrigin =
                    new PaymentOrigin(origin.connectionId(), environment.getMonotonicNanos(), origin.followedPercent());
            servePayment(localOrigin, createRequest(REPLY_MARGIN_MILLIS), outcome -> {
                handleOutcome(outcome);
                return true;
            });
        }

        private void checkSilence(MemberQueue queue) {
            long delayMillis = queue.probeIfQuiet();
            if (delayMillis > 0) {
                scheduleTimer(delayMillis, () -> checkSilence(queue));
            } else {
                router.recordState(queue.member, GatewayState.UNAVAILABLE);
                startNextAttempt();
            }
        }

        /** Replaces the timer by one that runs {@code task} after {@code delayMillis}, unless the deadline comes first. */
        private void scheduleTimer(long delayMillis, Runnable task) {
            timer.cancel();
            timer = environment.schedule(
                    Duration.ofMillis(Math.min(delayMillis, Math.max(0, getRemainingMillis()))), () -> {
                        if (getRemainingMillis() > 0) {
                            task.run();
                        } else {
                            finish(PaymentOutcome.PENDING);
                        }
                    });
        }

        private void finish(PaymentOutcome outcome) {
            if (!isFinished) {
                isFinished = true;
                timer.cancel();
                limiter.free(client);
                listener.onOutcome(mayBeSettled || openAttemptCount > 0 ? weakenOutcome(outcome) : outcome);
            }
        }

        /**
         * One attempt's failure says nothing about another attempt. Only the final refusal of a tap holds for all, except {@code REVERSED}
         * and {@code UNAUTHENTICATED}, because the other attempt may have settled before the reversal or the key's revocation.
         */
        private PaymentOutcome weakenOutcome(PaymentOutcome outcome) {
            RefusalCode refusal = outcome.refusal();
            if (refusal == null) {
                return outcome.status() == PaymentOutcome.Status.TIMED_OUT ? PaymentOutcome.PENDING : outcome;
            }
            return refusal.isRetryable()
                            || refusal == RefusalCode.REVERSED
                            || refusal == RefusalCode.UNAUTHENTICATED
                            || request.credential() == null
                    ? PaymentOutcome.ofPending(refusal)
                    : outcome;
        }
    }

    /** The calls to one member of another lane. */
    private final class MemberQueue {
        private final Endpoint member;
        private final List<Forward> unsentForwards = new ArrayList<>();
        private Cancellable callTimer = Cancellable.NONE;
        private long scheduledCallMillis = Long.MAX_VALUE;
        private long earliestCallMillis = Long.MIN_VALUE;

        /** The last time at which a call reaches the member's batch that follows the previous call. */
        private long alignedCallMillis = Long.MIN_VALUE;

        private long lastReplyMillis;

        /** When the probe that no reply has followed becomes overdue. */
        private long probeDeadlineMillis = NO_PROBE;

        MemberQueue(Endpoint member) {
            this.member = member;
            this.lastReplyMillis = environment.getMonotonicMillis();
        }

        /** Returns the time until the next check, which is not positive if the member is silent. A probe tells silence from a slow payment. */
        long probeIfQuiet() {
            long nowMillis = environment.getMonotonicMillis();
            if (nowMillis < lastReplyMillis + PROBE_DELAY_MILLIS) {
                return lastReplyMillis + PROBE_DELAY_MILLIS - nowMillis;
            }
            if (probeDeadlineMillis == NO_PROBE) {
                probeDeadlineMillis = nowMillis + PROBE_DELAY_MILLIS + router.getRoundTripMillis(member);
                sendCall(List.of());
            }
            return probeDeadlineMillis - nowMillis;
        }

        /** A repeated payment has little time left or is already in a batch, so it does not wait for {@link #alignedCallMillis}. */
        void addForward(Forward forward, boolean isRepeated) {
            unsentForwards.add(forward);
            long nowMillis = environment.getMonotonicMillis();
            long callMillis = Math.max(nowMillis, isRepeated ? earliestCallMillis : alignedCallMillis);
            if (callMillis < scheduledCallMillis) {
                scheduledCallMillis = callMillis;
                callTimer.cancel();
                callTimer = environment.schedule(Duration.ofMillis(callMillis - nowMillis), this::sendCalls);
            }
        }

        private void updateCallTimes(int committeeId) {
            long intervalMillis = Math.max(1, payments.computeBatchIntervalMicros(committeeId) / 1_000);
            long earliestBatchWallMillis = environment.getWallMillis()
                    + MIN_CALL_INTERVAL_MILLIS
                    + router.getRoundTripMillis(member) / 2
                    + ARRIVAL_MARGIN_MILLIS;
            scheduledCallMillis = Long.MAX_VALUE;
            earliestCallMillis = environment.getMonotonicMillis() + MIN_CALL_INTERVAL_MILLIS;
            alignedCallMillis = earliestCallMillis + Math.floorMod(-earliestBatchWallMillis, intervalMillis);
        }

        private void sendCalls() {
            updateCallTimes(unsentForwards.getFirst().request.payment().spend().committeeId());
            unsentForwards.stream()
                    .filter(forward -> !forward.isFinished)
                    .gather(Gatherers.windowFixed(GatewayMethods.MAX_BATCH_SIZE))
                    .forEach(this::sendCall);
            unsentForwards.clear();
        }

        private void sendCall(List<Forward> forwards) {
            long marginMillis = REPLY_MARGIN_MILLIS + router.getRoundTripMillis(member);
            List<ForwardedPayment> requests = new ArrayList<>(forwards.size());
            long timeoutMillis = 0;
            for (Forward forward : forwards) {
                requests.add(new ForwardedPayment(
                        forward.createRequest(marginMillis),
                        forward.origin.connectionId(),
                        forward.origin.followedPercent()));
                timeoutMillis = Math.max(timeoutMillis, forward.getRemainingMillis());
            }
            environment
                    .getNetwork()
                    .call(
                            member,
                            LaneMethods.FORWARD_PAYMENTS,
                            requests,
                            Duration.ofMillis(timeoutMillis + LATE_REPLY_MILLIS),
                            result -> handleResult(forwards, result));
        }

        private void handleResult(List<Forward> forwards, CallResult<ForwardReply> result) {
            if (result instanceof CallResult.Success<ForwardReply>(ForwardReply reply)
                    && reply.outcomes().size() == forwards.size()) {
                handleReply(forwards, reply);
            } else if (result instanceof CallResult.Failure<?> failure && failure.code() == ErrorCode.OVERLOADED) {
                recordReply();
                router.recordOverload(member);
                forwards.forEach(forward -> forward.handleOutcome(OVERLOADED));
            } else {
                probeDeadlineMillis = NO_PROBE;
                router.recordState(member, GatewayState.UNAVAILABLE);
                forwards.forEach(Forward::handleCallFailure);
            }
        }

        private void recordReply() {
            lastReplyMillis = environment.getMonotonicMillis();
            probeDeadlineMillis = NO_PROBE;
        }

        private void handleReply(List<Forward> forwards, ForwardReply reply) {
            recordReply();
            router.recordState(member, reply.state());
            if (reply.outcomes().contains(OVERLOADED)) {
                router.recordOverload(member);
            }
            advice.recordAdvice(reply.admitPercent());
            for (int index = 0; index < forwards.size(); index++) {
                Forward forward = forwards.get(index);
                PaymentOutcome outcome = reply.outcomes().get(index);
                if (outcome.status() == PaymentOutcome.Status.IN_PROGRESS) {
                    // The repeated request usually joins the running attempt, but may start another.
                    forward.mayBeSettled = true;
                    addForward(forward, /* isRepeated= */ true);
                } else {
                    if (!forward.isFinished && !reply.serverTiming().isEmpty()) {
                        forward.listener.onServerTiming(reply.serverTiming());
                    }
                    forward.handleOutcome(outcome);
                }
            }
        }
    }
}
