package org.signonce.gateway.payment;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;

/**
 * The clients of whose recent payments more than a fifth were forged. An invalid signature makes the verification of
 * its whole batch more expensive, so their payments share a small limit. A client is a
 * credential, or the connection of a caller without one.
 */
final class SuspectClients {
    private static final int MAX_CLIENTS = 1 << 14;
    private static final int FORGERY_SCORE = 4;
    private static final int MIN_SUSPECT_SCORE = 16 * FORGERY_SCORE;

    /** Bounds the number of accepted payments after which a client is no longer suspect. */
    private static final int MAX_SCORE = 2 * MIN_SUSPECT_SCORE;

    private final SequencedMap<Object, Integer> scoresByClient = new LinkedHashMap<>();

    boolean contains(PaymentRequest request, long connectionId) {
        return !scoresByClient.isEmpty()
                && scoresByClient.getOrDefault(getClient(request, connectionId), 0) >= MIN_SUSPECT_SCORE;
    }

    void recordOutcome(PaymentRequest request, long connectionId, PaymentOutcome outcome) {
        RefusalCode refusal = outcome.refusal();
        if (refusal == RefusalCode.INVALID_SIGNATURE || refusal == RefusalCode.INVALID_LOCK_PROOF) {
            Object client = getClient(request, connectionId);
            scoresByClient.putLast(client, Math.min(MAX_SCORE, scoresByClient.getOrDefault(client, 0) + FORGERY_SCORE));
            if (scoresByClient.size() > MAX_CLIENTS) {
                scoresByClient.pollFirstEntry();
            }
        } else if (outcome.isAccepted() && !scoresByClient.isEmpty()) {
            scoresByClient.computeIfPresent(
                    getClient(request, connectionId), (_, score) -> score == 1 ? null : score - 1);
        }
    }

    private static Object getClient(PaymentRequest request, long connectionId) {
        GatewayCredential credential = request.credential();
        return credential == null ? connectionId : credential;
    }
}
