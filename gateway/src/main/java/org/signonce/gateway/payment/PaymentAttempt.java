package org.signonce.gateway.payment;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.client.receiver.CertificateRequest;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;

/** One admitted payment, from its admission to its outcome. Equal concurrent requests share one attempt. */
final class PaymentAttempt extends CertificateRequest {
    /** Bounds the memory that repeated requests for one payment occupy. */
    private static final int MAX_LISTENERS = 8;

    final PaymentRequest request;
    final long connectionId;
    final long startMillis;
    final long deadlineMillis;
    /** Whether the certificate has entered the outbox, after which the spend may be settled whatever the outcome. */
    boolean isStored;

    /** Whether the client was one of the {@link SuspectClients} at admission. */
    boolean isSuspect;

    private final List<PaymentListener> listeners = new ArrayList<>(1);
    private @Nullable PaymentOutcome outcome;

    PaymentAttempt(PaymentRequest request, int extraVotes, long connectionId, long startMillis, long deadlineMillis) {
        super(request.payment(), extraVotes);
        this.request = request;
        this.connectionId = connectionId;
        this.startMillis = startMillis;
        this.deadlineMillis = deadlineMillis;
    }

    /** Compares the signature and the proofs too, so that an invalid copy cannot decide a valid one. */
    boolean matches(PaymentRequest other) {
        return request.payment().equals(other.payment())
                && request.extraVotes() == other.extraVotes()
                && request.includeCertificate() == other.includeCertificate()
                && (request.credential() == null) == (other.credential() == null);
    }

    boolean tryAddListener(PaymentListener listener) {
        return listeners.size() < MAX_LISTENERS && listeners.add(listener);
    }

    @Nullable
    PaymentOutcome getOutcome() {
        return outcome;
    }

    /** Sets the outcome and returns whether any listener took it. */
    boolean finish(PaymentOutcome finalOutcome) {
        outcome = finalOutcome;
        boolean isDelivered = false;
        for (PaymentListener listener : listeners) {
            isDelivered |= listener.onOutcome(finalOutcome);
        }
        listeners.clear();
        return isDelivered;
    }

    /** Returns the outcome of an attempt that ran out of time. */
    PaymentOutcome getTimeoutOutcome() {
        return isStored || request.credential() == null ? PaymentOutcome.PENDING : PaymentOutcome.TIMED_OUT;
    }

    @Override
    protected boolean isAbandoned() {
        return outcome != null;
    }
}
