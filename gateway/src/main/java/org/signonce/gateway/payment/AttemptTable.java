package org.signonce.gateway.payment;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.crypto.Hash;

/** The attempts that a repeated request may join: undecided ones, and those whose outcome nobody has taken. */
final class AttemptTable {
    private static final long RETENTION_MILLIS = 1_000;

    private final Map<Hash, PaymentAttempt> attemptsBySpend = new HashMap<>();
    private final ArrayDeque<Retention> retentions = new ArrayDeque<>();

    private record Retention(PaymentAttempt attempt, long expiryMillis) {}

    void add(PaymentAttempt attempt) {
        attemptsBySpend.putIfAbsent(attempt.getPayment().id(), attempt);
    }

    @Nullable
    PaymentAttempt findAttempt(PaymentRequest request, long nowMillis) {
        while (!retentions.isEmpty() && retentions.getFirst().expiryMillis <= nowMillis) {
            remove(retentions.removeFirst().attempt);
        }
        PaymentAttempt attempt = attemptsBySpend.get(request.payment().id());
        if (attempt != null && !attempt.isJoinable(nowMillis)) {
            remove(attempt);
            return null;
        }
        return attempt != null && attempt.matches(request) ? attempt : null;
    }

    void remove(PaymentAttempt attempt) {
        attemptsBySpend.remove(attempt.getPayment().id(), attempt);
    }

    void removeLater(PaymentAttempt attempt, long nowMillis) {
        retentions.addLast(new Retention(attempt, nowMillis + RETENTION_MILLIS));
    }
}
