package org.signonce.gateway.payment;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.receiver.CertificateRequest;
import org.signonce.client.receiver.CollectionResult;
import org.signonce.gateway.admission.Permit;
import org.signonce.gateway.payment.PaymentTimeline.Stage;
import org.signonce.gateway.replication.PaymentIdDecider;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Committee;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.Environment;

/**
 * One admitted payment, from its admission to its outcome. Equal concurrent requests share one attempt. Only {@link
 * PaymentService} changes its state, and these are the legal transitions:
 *
 * <pre>
 * CHECKING_MERCHANT, the first state if the merchant is not known to have registered the reversal key, to
 *     QUEUED    the ledger shows the key
 *     RESOLVING the ledger shows otherwise
 *     FINISHED  the ledger does not answer before the deadline
 *
 * QUEUED, the first state otherwise, to
 *     VOTING    its batch starts
 *     RESOLVING a lock has expired when its batch starts
 *     FINISHED  there is no time bound when its batch starts, or too little time remains to start
 *
 * VOTING, in which the payment ID's home is asked too, to
 *     AWAITING_PAYMENT_ID it is certified before the home has answered
 *     STORING   it is certified in time, is not reversed, and the home has decided for it
 *     EXPIRED   the deadline passes; the outcome is TIMED_OUT, or PENDING for a spend that cannot be reversed
 *     RESOLVING it is refused for a reason that the retry of an accepted payment can have, or the home gives no decision
 *     FINISHED  it is refused otherwise, or its round ends after the deadline; a certificate is discarded
 *
 * AWAITING_PAYMENT_ID to
 *     any state that VOTING leads to, except that a missed deadline gives PENDING
 *
 * STORING to
 *     EXPIRED   the deadline passes; the outcome is PENDING
 *     FINISHED  the write has ended. The outcome can be ACCEPTED.
 *
 * RESOLVING to
 *     FINISHED  the {@link RetryResolver} has decided. The outcome is ACCEPTED if the ledger holds the payment.
 *
 * EXPIRED to
 *     FINISHED  the round or the write has ended; the outcome stays
 * </pre>
 *
 * The attempt occupies admission capacity until it is RESOLVING or FINISHED, and has an outcome when it is EXPIRED or FINISHED.
 */
final class PaymentAttempt implements CertificateRequest {
    /** Bounds the memory that repeated requests for one payment occupy. */
    private static final int MAX_LISTENERS = 8;

    enum State {
        CHECKING_MERCHANT,
        QUEUED,
        VOTING,
        AWAITING_PAYMENT_ID,
        /** The certificate has entered the outbox, so the spend may be settled whatever the outcome. */
        STORING,
        RESOLVING,
        /** The caller has its outcome, but the work goes on. */
        EXPIRED,
        FINISHED;

        boolean canTransitionTo(State next) {
            return switch (this) {
                case CHECKING_MERCHANT -> next == QUEUED || next == RESOLVING || next == FINISHED;
                case QUEUED -> next == VOTING || next == RESOLVING || next == FINISHED;
                case VOTING -> next == AWAITING_PAYMENT_ID || AWAITING_PAYMENT_ID.canTransitionTo(next);
                case AWAITING_PAYMENT_ID -> next == STORING || next == RESOLVING || next == EXPIRED || next == FINISHED;
                case STORING -> next == EXPIRED || next == FINISHED;
                case RESOLVING, EXPIRED -> next == FINISHED;
                case FINISHED -> false;
            };
        }
    }

    final PaymentRequest request;
    final Permit permit;
    final long admissionMillis;
    final long deadlineMillis;
    final PaymentTimeline timeline;

    /** The operators' refusal, if that has ended the vote. */
    CollectionResult.@Nullable Refused<PaymentAttempt> voteRefusal;

    /** The answer of the payment ID's home, or null before it. A spend that pays no merchant needs none. */
    PaymentIdDecider.@Nullable Decision paymentIdDecision;

    /** The votes of an attempt that is AWAITING_PAYMENT_ID. */
    CollectionResult.@Nullable Certified<PaymentAttempt> heldQuorum;

    private Consumer<PaymentAttempt> validationListener = _ -> {};
    private final int extraVotes;
    private final List<PaymentListener> listeners = new ArrayList<>(1);
    private State state;
    private long votingStartMillis = Long.MAX_VALUE;
    private @Nullable Certificate certificate;
    private @Nullable PaymentOutcome outcome;

    PaymentAttempt(
            Environment environment,
            PaymentOrigin origin,
            PaymentRequest request,
            Permit permit,
            int extraVotes,
            long deadlineMillis,
            boolean isMerchantKnown) {
        this.request = request;
        this.admissionMillis = environment.getMonotonicMillis();
        this.permit = permit;
        this.extraVotes = extraVotes;
        this.deadlineMillis = deadlineMillis;
        this.state = isMerchantKnown ? State.QUEUED : State.CHECKING_MERCHANT;
        this.timeline = new PaymentTimeline(environment, origin);
        timeline.beginStage(Stage.BATCH_WAIT);
    }

    @Override
    public Payment getPayment() {
        return request.payment();
    }

    @Override
    public int getExtraVotes() {
        return extraVotes;
    }

    @Override
    public boolean isAbandoned() {
        return state == State.EXPIRED;
    }

    @Override
    public void onValidated() {
        if (state == State.VOTING) {
            timeline.beginStage(Stage.QUORUM);
            validationListener.accept(this);
        }
    }

    @Override
    public void onLateMembers(Committee committee, MemberSet members) {
        timeline.addLateMembers(committee, members);
    }

    /** Compares the signature and the proofs too, so that an invalid copy cannot decide a valid one. */
    boolean matches(PaymentRequest other) {
        return request.payment().equals(other.payment())
                && request.extraVotes() == other.extraVotes()
                && request.includeCertificate() == other.includeCertificate()
                && (request.credential() == null) == (other.credential() == null);
    }

    /** Returns whether a request that arrives now may share the votes. See {@link PaymentService#MAX_VOTE_AGE}. */
    boolean isJoinable(long nowMillis) {
        return request.credential() == null || votingStartMillis > nowMillis - PaymentService.MAX_VOTE_AGE.toMillis();
    }

    boolean tryAddListener(PaymentListener listener) {
        return listeners.size() < MAX_LISTENERS && listeners.add(listener);
    }

    /** Returns the outcome, or null unless the attempt is EXPIRED or FINISHED. */
    @Nullable
    PaymentOutcome getOutcome() {
        return outcome;
    }

    /** Returns whether the deadline would move the attempt to EXPIRED. */
    boolean canExpire() {
        return state.canTransitionTo(State.EXPIRED);
    }

    /** Returns whether this attempt has put a certificate into the outbox. */
    boolean hasCertificate() {
        return certificate != null;
    }

    /** Returns the outcome if time runs out in the current state. */
    PaymentOutcome getTimeoutOutcome() {
        return state == State.STORING || state == State.AWAITING_PAYMENT_ID || request.credential() == null
                ? PaymentOutcome.PENDING
                : PaymentOutcome.TIMED_OUT;
    }

    PaymentOutcome getAcceptedOutcome() {
        return request.includeCertificate()
                ? PaymentOutcome.ofCertificate(Objects.requireNonNull(certificate))
                : PaymentOutcome.ACCEPTED;
    }

    void transitionToQueued() {
        transitionTo(State.QUEUED);
    }

    void transitionToVoting(long nowMillis, Consumer<PaymentAttempt> onValidated) {
        transitionTo(State.VOTING);
        timeline.beginStage(Stage.VALIDATION);
        votingStartMillis = nowMillis;
        validationListener = onValidated;
    }

    void transitionToAwaitingPaymentId(CollectionResult.Certified<PaymentAttempt> quorum) {
        transitionTo(State.AWAITING_PAYMENT_ID);
        timeline.beginStage(Stage.PAYMENT_ID);
        heldQuorum = quorum;
    }

    void transitionToStoring(Certificate quorumCertificate) {
        if (getPayment().spend().isMerchantPayment() && paymentIdDecision != PaymentIdDecider.Decision.THIS_SPEND) {
            throw new IllegalStateException("payment %s cannot be stored with paymentIdDecision=%s"
                    .formatted(getPayment().id(), paymentIdDecision));
        }
        transitionTo(State.STORING);
        timeline.beginStage(Stage.OUTBOX);
        certificate = quorumCertificate;
    }

    /** The ledger's answer ages like votes, so an attempt that has requested none is joinable from now. */
    void transitionToResolving(long nowMillis) {
        transitionTo(State.RESOLVING);
        votingStartMillis = Math.min(votingStartMillis, nowMillis);
    }

    void transitionToExpired() {
        PaymentOutcome timeoutOutcome = getTimeoutOutcome();
        transitionTo(State.EXPIRED);
        outcome = timeoutOutcome;
    }

    /** An attempt that has expired keeps its outcome. */
    void transitionToFinished(PaymentOutcome finalOutcome) {
        if (finalOutcome.isAccepted() && state != State.STORING && state != State.RESOLVING && state != State.EXPIRED) {
            throw new IllegalStateException("payment %s cannot be accepted in state %s"
                    .formatted(getPayment().id(), state));
        }
        transitionTo(State.FINISHED);
        outcome = outcome == null ? finalOutcome : outcome;
    }

    /** Passes the outcome to the listeners, and returns whether any of them took it. */
    boolean notifyListeners() {
        timeline.beginStage(Stage.REPLY);
        boolean isDelivered = false;
        for (PaymentListener listener : listeners) {
            listener.onTimeline(timeline);
            isDelivered |= listener.onOutcome(Objects.requireNonNull(outcome));
        }
        listeners.clear();
        return isDelivered;
    }

    private void transitionTo(State next) {
        if (!state.canTransitionTo(next)) {
            throw new IllegalStateException(
                    "payment %s cannot go from %s to %s".formatted(getPayment().id(), state, next));
        }
        state = next;
    }
}
