package org.signonce.gateway.admission;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;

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

    boolean contains(Permit permit) {
        return !scoresByClient.isEmpty() && scoresByClient.getOrDefault(getClient(permit), 0) >= MIN_SUSPECT_SCORE;
    }

    void recordOutcome(Permit permit, PaymentOutcome outcome) {
        RefusalCode refusal = outcome.refusal();
        if (refusal == RefusalCode.INVALID_SIGNATURE || refusal == RefusalCode.INVALID_LOCK_PROOF) {
            Object client = getClient(permit);
            scoresByClient.putLast(client, Math.min(MAX_SCORE, scoresByClient.getOrDefault(client, 0) + FORGERY_SCORE));
            if (scoresByClient.size() > MAX_CLIENTS) {
                scoresByClient.pollFirstEntry();
            }
        } else if (outcome.isAccepted() && !scoresByClient.isEmpty()) {
            scoresByClient.computeIfPresent(getClient(permit), (_, score) -> score == 1 ? null : score - 1);
        }
    }

    private static Object getClient(Permit permit) {
        GatewayCredential credential = permit.request.credential();
        return credential == null ? permit.connectionId : credential;
    }
}
