package org.signonce.gateway.payment;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.client.receiver.CertificateRequest;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;

/**
 * One admitted payment, from its admission to its outcome. Equal concurrent requests share one attempt. Only {@link
 * PaymentService} changes its state, and these are the legal transitions:
 *
 * <pre>
 * CHECKING_MERCHANT, the first state if the merchant is not known to have registered the reversal key, to
 *     QUEUED    the ledger says that it has
 *     FINISHED  the ledger says that it has not, or does not answer before the deadline
 *
 * QUEUED, the first state otherwise, to
 *     VOTING    its batch starts
 *     FINISHED  the time rule refuses it when its batch starts
 *
 * VOTING to
 *     STORING   it is certified in time, and is neither reversed nor a second spend for its payment ID
 *     EXPIRED   the deadline passes; the outcome is TIMED_OUT, or PENDING for a spend that cannot be reversed
 *     FINISHED  it is refused, or its round ends after the deadline; a certificate is discarded
 *
 * STORING to
 *     EXPIRED   the deadline passes; the outcome is PENDING
 *     FINISHED  the write has ended. This is the only transition that can have the outcome ACCEPTED.
 *
 * EXPIRED to
 *     FINISHED  the round or the write has ended; the outcome stays
 * </pre>
 *
 * The attempt occupies admission capacity until it is FINISHED, and has an outcome when it is EXPIRED or FINISHED.
 */
final class PaymentAttempt implements CertificateRequest {
    /** Bounds the memory that repeated requests for one payment occupy. */
    private static final int MAX_LISTENERS = 8;

    enum State {
        CHECKING_MERCHANT,
        QUEUED,
        VOTING,
        /** The certificate has entered the outbox, so the spend may be settled whatever the outcome. */
        STORING,
        /** The caller has its outcome, but the work goes on. */
        EXPIRED,
        FINISHED;

        boolean canTransitionTo(State next) {
            return switch (this) {
                case CHECKING_MERCHANT -> next == QUEUED || next == FINISHED;
                case QUEUED -> next == VOTING || next == FINISHED;
                case VOTING -> next == STORING || next == EXPIRED || next == FINISHED;
                case STORING -> next == EXPIRED || next == FINISHED;
                case EXPIRED -> next == FINISHED;
                case FINISHED -> false;
            };
        }
    }

    final PaymentRequest request;
    final AdmissionControl.Permit permit;
    final long deadlineMillis;

    private final int extraVotes;
    private final List<PaymentListener> listeners = new ArrayList<>(1);
    private State state;
    private long votingStartMillis = Long.MAX_VALUE;
    private @Nullable Certificate certificate;
    private @Nullable PaymentOutcome outcome;

    PaymentAttempt(AdmissionControl.Permit permit, int extraVotes, long deadlineMillis, boolean isMerchantKnown) {
        this.request = permit.request();
        this.permit = permit;
        this.extraVotes = extraVotes;
        this.deadlineMillis = deadlineMillis;
        this.state = isMerchantKnown ? State.QUEUED : State.CHECKING_MERCHANT;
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

    /** Returns the outcome if time runs out in the current state. */
    PaymentOutcome getTimeoutOutcome() {
        return state == State.STORING || request.credential() == null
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

    void transitionToVoting(long nowMillis) {
        transitionTo(State.VOTING);
        votingStartMillis = nowMillis;
    }

    void transitionToStoring(Certificate quorumCertificate) {
        transitionTo(State.STORING);
        certificate = quorumCertificate;
    }

    void transitionToExpired() {
        PaymentOutcome timeoutOutcome = getTimeoutOutcome();
        transitionTo(State.EXPIRED);
        outcome = timeoutOutcome;
    }

    /** An attempt that has expired keeps its outcome. */
    void transitionToFinished(PaymentOutcome finalOutcome) {
        if (finalOutcome.isAccepted() && state != State.STORING && state != State.EXPIRED) {
            throw new IllegalStateException("payment %s cannot be accepted in state %s"
                    .formatted(getPayment().id(), state));
        }
        transitionTo(State.FINISHED);
        outcome = outcome == null ? finalOutcome : outcome;
    }

    /** Passes the outcome to the listeners, and returns whether any of them took it. */
    boolean notifyListeners() {
        boolean isDelivered = false;
        for (PaymentListener listener : listeners) {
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
