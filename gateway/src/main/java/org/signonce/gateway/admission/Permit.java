package org.signonce.gateway.admission;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.gateway.PaymentRequest;

/** One payment's share of the gateway's capacity, from {@link AdmissionControl#tryAdmit} to {@link AdmissionControl#free}. */
public final class Permit {
    final PaymentRequest request;
    final long connectionId;
    final int followedPercent;
    final long arrivalMillis;
    final long deadlineMillis;

    /** Whether the client was one of the {@link SuspectClients} at admission. */
    boolean isSuspect;

    /** Set while the payment is in a batch. */
    CommitteeLoad.@Nullable Batch batch;

    boolean isCertified;
    boolean countsAsDemand;

    /**
     * @param connectionId distinguishes callers that have no credential
     * @param followedPercent the share of its taps that the terminal takes, or 0 if it states none
     * @param arrivalMillis the monotonic time from which the request has waited for this process
     */
    public Permit(
            PaymentRequest request, long connectionId, int followedPercent, long arrivalMillis, long deadlineMillis) {
        this.request = request;
        this.connectionId = connectionId;
        this.followedPercent = followedPercent;
        this.arrivalMillis = arrivalMillis;
        this.deadlineMillis = deadlineMillis;
    }

    /** Returns whether the caller is a terminal that states no share, and so may repeat a refused tap at once. */
    public boolean mayIgnoreAdvice() {
        return request.credential() != null && followedPercent <= 0;
    }

    /** A retry or a hedge comes with less than half of {@code tapDeadlineMillis}. Its failure says nothing about the capacity. */
    boolean isRetry(int tapDeadlineMillis) {
        return 2 * request.timeoutMillis() < tapDeadlineMillis;
    }

    long getTerminalFingerprint() {
        return Objects.requireNonNull(request.credential()).token().word0();
    }
}
