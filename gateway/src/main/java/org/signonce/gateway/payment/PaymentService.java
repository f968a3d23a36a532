package org.signonce.gateway.payment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.signonce.client.receiver.CollectionPurpose;
import org.signonce.client.receiver.CollectionResult;
import org.signonce.client.receiver.Receiver;
import org.signonce.gateway.admission.AdmissionControl;
import org.signonce.gateway.admission.Permit;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.gateway.registry.EarlyReversals;
import org.signonce.gateway.registry.MerchantRegistry;
import org.signonce.gateway.replication.GatewayRecovery;
import org.signonce.gateway.replication.GroupStateSynchronizer;
import org.signonce.gateway.replication.PaymentIdDecider;
import org.signonce.gateway.replication.PaymentIdDecider.Decision;
import org.signonce.gateway.store.CertificateStore;
import org.signonce.gateway.store.RecentReversals;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/**
 * Accepts payments, independently of the transport. Used on the event loop.
 *
 * <p>A payment is authorized and admitted, joins a batch of its committee, gets its certificate from the {@link
 * Receiver} while its payment ID's home decides, and is accepted once the outbox holds that certificate on two gateways. A certificate that forms after the
 * payment was refused or timed out is discarded. {@link PaymentAttempt} lists the states.
 */
public final class PaymentService {
    /**
     * A merchant's request joins an attempt, or takes its stored outcome, only if the votes were requested less than this
     * time ago. A reversal is final this long after the guarantors' marks, so a later submission never gets older votes.
     * All gateways of a network must use the same value.
     */
    public static final Duration MAX_VOTE_AGE = Duration.ofMillis(400);

    private static final int MAX_TIMEOUT_MILLIS = 10_000;

    /** A terminal that ignores the advice gets a refusal for overload up to this much later, when it has no time to repeat the tap. */
    private static final long MAX_REFUSAL_HOLD_MILLIS = 150;

    private static final long REFUSAL_MARGIN_MILLIS = 10;

    /** Deadlines within one batch are checked at most this often. */
    private static final long DEADLINE_RESOLUTION_MILLIS = 5;

    /** How long a certificate waits for the payment IDs of its batch's other homes, if its own ID was late or most are still open. Each further bundle repeats the signed root of every voter. */
    private static final Duration BUNDLE_LINGER = Duration.ofMillis(8);

    private final Environment environment;
    private final GatewayConfig config;
    private final Authorizer authorizer;
    private final AdmissionControl admission;
    private final Receiver receiver;
    private final CertificateStore certificates;
    private final RecentReversals recentReversals;
    private final EarlyReversals earlyReversals;
    private final MerchantRegistry merchants;
    private final GroupStateSynchronizer groupState;
    private final PaymentIdDecider paymentIds;
    private final GatewayRecovery recovery;
    private final RetryResolver retries;
    private final PaymentMetrics metrics;
    private final StageRecorder stages;
    private final RecentConflicts conflicts = new RecentConflicts();
    private final AttemptTable attempts = new AttemptTable();
    private final Map<Integer, PaymentQueue> queuesByCommittee = new HashMap<>();
    private boolean isStopping;

    public PaymentService(
            Environment environment,
            GatewayConfig config,
            Authorizer authorizer,
            AdmissionControl admission,
            Receiver receiver,
            CertificateStore certificates,
            RecentReversals recentReversals,
            EarlyReversals earlyReversals,
            MerchantRegistry merchants,
            GroupStateSynchronizer groupState,
            PaymentIdDecider paymentIds,
            GatewayRecovery recovery,
            RetryResolver retries) {
        this.environment = environment;
        this.config = config;
        this.authorizer = authorizer;
        this.admission = admission;
        this.receiver = receiver;
        this.certificates = certificates;
        this.recentReversals = recentReversals;
        this.earlyReversals = earlyReversals;
        this.merchants = merchants;
        this.groupState = groupState;
        this.paymentIds = paymentIds;
        this.recovery = recovery;
        this.retries = retries;
        this.metrics = new PaymentMetrics(environment.getMetrics());
        this.stages = new StageRecorder(environment);
    }

    /**
     * Passes the outcome of {@code request} to {@code listener} exactly once, possibly inside this call, and at the
     * latest shortly after the request's timeout. The outcome is never {@code IN_PROGRESS}.
     */
    public void submitPayment(PaymentOrigin origin, PaymentRequest request, PaymentListener listener) {

        long nowMillis = environment.getMonotonicMillis();
        Validation authorization = authorizer.checkPayment(request);
        Validation validation = authorization instanceof Validation.Valid
                ? admitRequest(origin, request, listener, nowMillis)
                : authorization;
        if (validation instanceof Validation.Refused(RefusalCode refusal)) {
            Consumer<PaymentOutcome> deliver = outcome -> {
                metrics.countOutcome(outcome);
                listener.onOutcome(outcome);
            };
            Spend spend = request.payment().spend();
            long deadlineMillis = getDeadlineMillis(request, origin.getArrivalMillis());
            if (refusal == RefusalCode.UNKNOWN_COMMITTEE) {
                receiver.getRegistry()
                        .resolveUnknownCommittee(
                                spend.committeeId(),
                                Duration.ofMillis(Math.max(0, deadlineMillis - nowMillis) / 2),
                                code -> deliver.accept(PaymentOutcome.ofRefusal(code)));
            } else if (authorization instanceof Validation.Valid
                    && !earlyReversals.containsSpend(spend)
                    && !recentReversals.hasReceipt(spend)
                    && retries.needsResolution(refusal)) {
                boolean isProven = refusal == RefusalCode.INSUFFICIENT_VOTES
                        && receiver.exceedsCommitteeSize(spend, request.extraVotes());
                retries.resolveRefusal(request, refusal, isProven, deadlineMillis, deliver);
            } else if (!authorizer.canAuthenticate()
                    && refusal == RefusalCode.UNAVAILABLE
                    && AdmissionControl.isBacklog(request, nowMillis - origin.getArrivalMillis())) {
                // A pause also ends the lease, for one round trip. Its backlog is refused as after a shorter one.
                deliver.accept(PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED));
            } else {
                deliver.accept(PaymentOutcome.ofRefusal(refusal));
            }
        }
    }

    /** Returns false while every new payment is refused as unavailable. */
    public boolean isAdmitting() {
        return !isStopping && recovery.mayAcceptPayments() && certificates.isWritable();
    }

    /** Returns whether this gateway refuses the committee of a terminal's payment, whatever another gateway would do. */
    public boolean isBelowFloor(PaymentRequest request) {
        return request.credential() != null
                && receiver.checkFloors(request.payment().spend()) instanceof Validation.Refused;
    }

    /** Returns the share of their taps that terminals should take now. */
    public int getAdmitPercent() {
        return admission.getAdmitPercent();
    }

    /** Returns the usual time between two batches of a committee, or 0 if it is unknown. Batches start at its multiples on the wall clock. */
    public long computeBatchIntervalMicros(int committeeId) {
        var committee = receiver.getRegistry().findCommittee(committeeId);
        return committee == null
                ? 0
                : admission.getLoad(committeeId).computeUnloadedIntervalMicros(committee.threshold());
    }

    /** Refuses new payments from now on. Admitted ones continue. */
    public void stopAdmission() {
        isStopping = true;
    }

    private Validation admitRequest(
            PaymentOrigin origin, PaymentRequest request, PaymentListener listener, long nowMillis) {
        if (recentReversals.isReversed(request.payment().spend())
                || earlyReversals.containsSpend(request.payment().spend())) {
            return Validation.ofRefusal(RefusalCode.REVERSED);
        }
        PaymentAttempt running = attempts.findAttempt(request, nowMillis);
        return running == null ? startAttempt(origin, request, listener, nowMillis) : joinAttempt(running, listener);
    }

    private Validation joinAttempt(PaymentAttempt attempt, PaymentListener listener) {
        PaymentOutcome outcome = attempt.getOutcome();
        if (outcome == null) {
            return Validation.require(attempt.tryAddListener(listener), RefusalCode.OVERLOADED);
        }
        attempts.remove(attempt);
        // A stored acceptance is repeated later than it was decided, so the time bound must still allow it.
        boolean isStale = outcome.isAccepted()
                && attempt.hasCertificate()
                && createTimeCheck().validatePayment(attempt.getPayment()) instanceof Validation.Refused;
        listener.onOutcome(isStale ? PaymentOutcome.PENDING : outcome);
        return Validation.VALID;
    }

    private Validation startAttempt(
            PaymentOrigin origin, PaymentRequest request, PaymentListener listener, long nowMillis) {
        Spend spend = request.payment().spend();
        if (!isAdmitting() || !groupState.mayAcceptPayments(spend.committeeId())) {
            return Validation.ofRefusal(RefusalCode.UNAVAILABLE);
        }
        int extraVotes = getExtraVotes(request);
        GatewayCredential credential = request.credential();
        if (credential != null && merchants.exceedsMaxAmount(spend)) {
            return Validation.ofRefusal(RefusalCode.AMOUNT_LIMIT_EXCEEDED);
        }
        // A transfer cannot be reversed, so a refusal for a floor would strand the coins of one that already has votes.
        Validation committee = credential == null
                ? receiver.checkMembers(spend, extraVotes)
                : receiver.checkCommittee(spend, extraVotes);
        if (committee instanceof Validation.Refused refused) {
            return refused;
        }
        long deadlineMillis = getDeadlineMillis(request, origin.getArrivalMillis());
        var permit = new Permit(
                request, origin.connectionId(), origin.followedPercent(), origin.getReadyMillis(), deadlineMillis);
        if (!admission.tryAdmit(permit, nowMillis)) {
            return Validation.ofRefusal(RefusalCode.OVERLOADED);
        }
        boolean isMerchantKnown = credential == null || merchants.isRegistered(credential.merchant(), nowMillis);
        PaymentAttempt attempt =
                new PaymentAttempt(environment, origin, request, permit, extraVotes, deadlineMillis, isMerchantKnown);
        attempt.tryAddListener(listener);
        attempts.add(attempt);
        if (isMerchantKnown) {
            queueAttempt(attempt);
        } else {
            merchants.fetchRegistration(
                    spend.payee().key(),
                    Duration.ofMillis(deadlineMillis - nowMillis),
                    registration -> handleRegistration(attempt, registration));
        }
        return Validation.VALID;
    }

    private static long getDeadlineMillis(PaymentRequest request, long arrivalMillis) {
        return arrivalMillis + Math.min(request.timeoutMillis(), MAX_TIMEOUT_MILLIS);
    }

    /** The acquirer's demand does not apply to a spend to its owner, which may be leaving a weakened committee. */
    private int getExtraVotes(PaymentRequest request) {
        Spend spend = request.payment().spend();
        boolean isDemanded = config.extraVotes() > 0
                && spend.amount() >= config.extraVoteAmount()
                && !spend.payee().key().equals(spend.owner());
        return Math.max(request.extraVotes(), isDemanded ? config.extraVotes() : 0);
    }

    private void handleRegistration(PaymentAttempt attempt, MerchantRegistry.Registration registration) {
        long nowMillis = environment.getMonotonicMillis();
        switch (registration) {
            case REGISTERED -> {
                attempt.transitionToQueued();
                queueAttempt(attempt);
            }
            case UNREGISTERED ->
                finishAttempt(attempt, PaymentOutcome.ofRefusal(RefusalCode.REVERSAL_KEY_UNREGISTERED), nowMillis);
            case UNKNOWN -> finishAttempt(attempt, PaymentOutcome.ofRefusal(RefusalCode.UNAVAILABLE), nowMillis);
        }
    }

    private void queueAttempt(PaymentAttempt attempt) {
        queuesByCommittee
                .computeIfAbsent(attempt.getPayment().spend().committeeId(), this::createQueue)
                .addAttempt(attempt);
    }

    private PaymentQueue createQueue(int committeeId) {
        return new PaymentQueue(
                environment,
                admission.getLoad(committeeId),
                Objects.requireNonNull(receiver.getRegistry().findCommittee(committeeId))
                        .threshold(),
                config.maxBatchSize(),
                this::collectVotes,
                this::refuseForOverload);
    }

    private void refuseForOverload(PaymentAttempt attempt) {
        Runnable refuse = () -> finishAttempt(
                attempt, PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED), environment.getMonotonicMillis());
        long holdMillis = Math.min(
                MAX_REFUSAL_HOLD_MILLIS,
                attempt.deadlineMillis - environment.getMonotonicMillis() - REFUSAL_MARGIN_MILLIS);
        if (attempt.permit.mayIgnoreAdvice() && holdMillis > 0) {
            environment.schedule(Duration.ofMillis(holdMillis), refuse);
        } else {
            refuse.run();
        }
    }

    private void collectVotes(List<PaymentAttempt> admitted) {
        RunningBatch running = new RunningBatch(admitted);
        metrics.recordBatchSize(admitted.size());
        long nowMillis = environment.getMonotonicMillis();
        long latestDeadlineMillis = nowMillis;
        Receiver.TimeCheck timeCheck = createTimeCheck();
        Consumer<PaymentAttempt> onValidated = running::requestPaymentId;
        List<PaymentAttempt> batch = new ArrayList<>(admitted.size());
        for (PaymentAttempt attempt : admitted) {
            if (timeCheck.validatePayment(attempt.getPayment()) instanceof Validation.Refused(RefusalCode refusal)) {
                finishAttempt(attempt, PaymentOutcome.ofRefusal(refusal), nowMillis);
                running.finishAttempts(List.of(attempt));
            } else {
                attempt.transitionToVoting(nowMillis, onValidated);
                batch.add(attempt);
                latestDeadlineMillis = Math.max(latestDeadlineMillis, attempt.deadlineMillis);
            }
        }
        if (!batch.isEmpty()) {
            running.expireAttempts();
            receiver.collectCertificates(
                    batch,
                    CollectionPurpose.ACCEPTANCE,
                    Duration.ofMillis(latestDeadlineMillis - nowMillis),
                    decided -> storeCertified(decided, running, 2 * running.openQueryCount > admitted.size()));
        }
    }

    private void storeCertified(
            List<CollectionResult<PaymentAttempt>> decided, RunningBatch running, boolean awaitsOtherHomes) {
        long nowMillis = environment.getMonotonicMillis();
        Receiver.TimeCheck timeCheck = createTimeCheck();
        List<CollectionResult.Certified<PaymentAttempt>> certified = new ArrayList<>(decided.size());
        List<PaymentAttempt> finished = new ArrayList<>();
        for (CollectionResult<PaymentAttempt> result : decided) {
            PaymentAttempt attempt = result.request();
            if (result instanceof CollectionResult.Certified<PaymentAttempt>) {
                admission.recordQuorum(attempt.permit, nowMillis);
            }
            if (attempt.getOutcome() != null || nowMillis >= attempt.deadlineMillis) {
                finishAttempt(attempt, attempt.getTimeoutOutcome(), nowMillis);
            } else if (attempt.paymentIdDecision == Decision.OTHER_SPEND) {
                finishAttempt(attempt, PaymentOutcome.ofRefusal(RefusalCode.WRONG_PAYMENT_ID), nowMillis);
            } else {
                switch (result) {
                    case CollectionResult.Refused<PaymentAttempt> refused -> {
                        attempt.voteRefusal = refused;
                        finishAttempt(attempt, PaymentOutcome.ofRefusal(refused.code()), nowMillis);
                    }
                    case CollectionResult.Certified<PaymentAttempt> quorum
                    when attempt.paymentIdDecision == null
                            && attempt.getPayment().spend().isMerchantPayment() -> {
                        attempt.transitionToAwaitingPaymentId(quorum);
                        continue;
                    }
                    case CollectionResult.Certified<PaymentAttempt> quorum
                    when attempt.paymentIdDecision == Decision.THIS_SPEND && awaitsOtherHomes -> {
                        attempt.transitionToAwaitingPaymentId(quorum);
                        running.enqueueQuorum(quorum);
                        continue;
                    }
                    case CollectionResult.Certified<PaymentAttempt> _
                    when attempt.paymentIdDecision != null && attempt.paymentIdDecision != Decision.THIS_SPEND -> {
                        // This may be the retry of a payment that the ledger has paid.
                        retries.resolveOutcome(
                                attempt.request,
                                PaymentOutcome.PENDING,
                                attempt.deadlineMillis,
                                beginResolving(attempt, nowMillis));
                        admission.free(attempt.permit, PaymentOutcome.PENDING, nowMillis);
                    }
                    case CollectionResult.Certified<PaymentAttempt> quorum -> {
                        if (tryBeginStoring(attempt, quorum.certificate(), timeCheck, nowMillis)) {
                            certified.add(quorum);
                            continue;
                        }
                    }
                }
            }
            finished.add(attempt);
        }
        running.finishAttempts(finished);
        certificates.storeCertificates(certified, (stored, result) -> {
            acceptStored(stored, result);
            running.finishAttempts(stored);
        });
    }

    /** Moves a certified attempt to STORING, or refuses it if a condition has changed since its admission. */
    private boolean tryBeginStoring(
            PaymentAttempt attempt, Certificate certificate, Receiver.TimeCheck timeCheck, long nowMillis) {
        Spend spend = attempt.getPayment().spend();
        Validation validation = recentReversals.isReversed(spend)
                ? Validation.ofRefusal(RefusalCode.REVERSED)
                : timeCheck.validatePayment(attempt.getPayment());
        if (validation instanceof Validation.Refused(RefusalCode refusal)) {
            finishAttempt(attempt, PaymentOutcome.ofRefusal(refusal), nowMillis);
            return false;
        }
        metrics.recordQuorumLatency(nowMillis - attempt.admissionMillis);
        attempt.transitionToStoring(certificate);
        return true;
    }

    /** An attempt whose certificate any outbox may hold is never refused. */
    private void acceptStored(List<PaymentAttempt> stored, CertificateStore.Result result) {
        long nowMillis = environment.getMonotonicMillis();
        Receiver.TimeCheck timeCheck = createTimeCheck();
        stored.forEach(attempt -> attempt.timeline.beginStage(PaymentTimeline.Stage.REPLY));
        for (PaymentAttempt attempt : stored) {
            PaymentOutcome outcome = PaymentOutcome.PENDING;
            if (result == CertificateStore.Result.DURABLE
                    && !recentReversals.isReversed(attempt.getPayment().spend())
                    && receiver.checkFloors(attempt.getPayment().spend()) instanceof Validation.Valid
                    && timeCheck.validatePayment(attempt.getPayment()) instanceof Validation.Valid) {
                outcome = attempt.getAcceptedOutcome();
            }
            finishAttempt(attempt, outcome, nowMillis);
        }
    }

    /** Ends the work on {@code attempt}. If it has expired, its caller already has another outcome. */
    private void finishAttempt(PaymentAttempt attempt, PaymentOutcome outcome, long nowMillis) {
        boolean hasExpired = attempt.getOutcome() != null;
        RefusalCode refusal = outcome.refusal();
        if (hasExpired) {
            attempt.transitionToFinished(outcome);
        } else if (refusal != null
                && !(refusal == RefusalCode.REVERSED
                        && recentReversals.hasReceipt(attempt.getPayment().spend()))
                && retries.needsResolution(refusal)) {
            boolean isProven = attempt.voteRefusal != null && attempt.voteRefusal.isProven();
            retries.resolveRefusal(
                    attempt.request, refusal, isProven, attempt.deadlineMillis, beginResolving(attempt, nowMillis));
        } else {
            attempt.transitionToFinished(outcome);
            deliverOutcome(attempt, nowMillis);
        }
        admission.free(attempt.permit, outcome, nowMillis);
    }

    /** Moves {@code attempt} to RESOLVING, and returns the callback for the resolver's outcome. */
    private Consumer<PaymentOutcome> beginResolving(PaymentAttempt attempt, long nowMillis) {
        attempt.transitionToResolving(nowMillis);
        return resolved -> {
            attempt.transitionToFinished(resolved);
            deliverOutcome(attempt, environment.getMonotonicMillis());
        };
    }

    /** See {@link RecentConflicts}. */
    public List<Long> listRecentConflicts() {
        return conflicts.listFingerprints();
    }

    private void deliverOutcome(PaymentAttempt attempt, long nowMillis) {
        PaymentOutcome outcome = Objects.requireNonNull(attempt.getOutcome());
        metrics.countOutcome(outcome);
        // A home without a majority fails its payments at any load, so they are no reason to take fewer.
        if (attempt.paymentIdDecision != Decision.UNDECIDED) {
            admission.recordOutcome(attempt.permit, outcome);
        }
        if (outcome.code() == RefusalCode.CONFLICT
                && attempt.voteRefusal != null
                && attempt.voteRefusal.namesOtherSpend()) {
            conflicts.addSpend(attempt.request.payment().spend());
        }
        if (outcome.isAccepted()) {
            metrics.recordAcceptLatency(nowMillis - attempt.admissionMillis);
        }
        boolean isDelivered = attempt.notifyListeners();
        stages.recordPayment(attempt.timeline, attempt.getPayment().spend(), outcome);
        // A request that follows a timeout is a retry and gets a new attempt.
        if (isDelivered || nowMillis >= attempt.deadlineMillis) {
            attempts.remove(attempt);
        } else {
            attempts.removeLater(attempt, nowMillis);
        }
    }

    private Receiver.TimeCheck createTimeCheck() {
        return receiver.createTimeCheck(certificates.getBacklogAgeMillis());
    }

    /** Tracks the attempts of one batch to their end, with one timer for all deadlines. */
    private final class RunningBatch {
        private final List<PaymentAttempt> batch;

        /** The held quorums whose payment IDs are decided. They share one bundle. */
        private final List<CollectionResult<PaymentAttempt>> queuedQuorums = new ArrayList<>();

        private Cancellable timer = Cancellable.NONE;
        private Cancellable lingerTimer = Cancellable.NONE;
        private int openQueryCount;
        private int unfinishedCount;

        RunningBatch(List<PaymentAttempt> batch) {
            this.batch = batch;
            this.unfinishedCount = batch.size();
        }

        /** Runs after the validation, so that a forged spend takes no payment ID. */
        void requestPaymentId(PaymentAttempt attempt) {
            Spend spend = attempt.getPayment().spend();
            if (spend.isMerchantPayment()) {
                openQueryCount++;
                paymentIds.decidePaymentId(spend, attempt.deadlineMillis, decision -> {
                    attempt.paymentIdDecision = decision;
                    if (attempt.heldQuorum != null) {
                        enqueueQuorum(attempt.heldQuorum);
                    }
                    if (--openQueryCount == 0 && !queuedQuorums.isEmpty()) {
                        environment.execute(this::storeQueuedQuorums);
                    }
                });
            }
        }

        void enqueueQuorum(CollectionResult<PaymentAttempt> quorum) {
            queuedQuorums.add(quorum);
            if (queuedQuorums.size() == 1) {
                lingerTimer = environment.schedule(BUNDLE_LINGER, this::storeQueuedQuorums);
            }
        }

        private void storeQueuedQuorums() {
            lingerTimer.cancel();
            List<CollectionResult<PaymentAttempt>> quorums = List.copyOf(queuedQuorums);
            queuedQuorums.clear();
            storeCertified(quorums, this, /* awaitsOtherHomes= */ false);
        }

        void finishAttempts(List<PaymentAttempt> finished) {
            unfinishedCount -= finished.size();
            if (unfinishedCount == 0) {
                timer.cancel();
            }
        }

        void expireAttempts() {
            long nowMillis = environment.getMonotonicMillis();
            long nextDeadlineMillis = Long.MAX_VALUE;
            for (PaymentAttempt attempt : batch) {
                if (attempt.canExpire() && attempt.deadlineMillis <= nowMillis) {

                    attempt.transitionToExpired();
                    deliverOutcome(attempt, nowMillis);
                } else if (attempt.canExpire()) {
                    nextDeadlineMillis = Math.min(nextDeadlineMillis, attempt.deadlineMillis);
                }
            }
            if (nextDeadlineMillis != Long.MAX_VALUE) {
                long delayMillis = Math.max(DEADLINE_RESOLUTION_MILLIS, nextDeadlineMillis - nowMillis);
                timer = environment.schedule(Duration.ofMillis(delayMillis), this::expireAttempts);
            }
        }
    }
}
