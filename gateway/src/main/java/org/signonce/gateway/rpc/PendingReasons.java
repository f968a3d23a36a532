package org.signonce.gateway.rpc;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;

/** The reasons of the latest {@code PENDING} outcomes, for {@link GatewayMethods#GET_PENDING_REASONS}. */
final class PendingReasons {
    /** A client asks one round trip after its outcome. One that misses a reason still has a true answer. */
    private static final int MAX_COUNT = 4 * GatewayMethods.MAX_BATCH_SIZE;

    /** The key includes the signature, so only a holder of the signed spend can read a reason. */
    private final SequencedMap<SignedSpend, RefusalCode> reasonsBySpend = new LinkedHashMap<>();

    void recordOutcome(SignedSpend spend, PaymentOutcome outcome) {
        RefusalCode reason = outcome.reason();
        if (reason != null) {
            reasonsBySpend.putLast(spend, reason);
            if (reasonsBySpend.size() > MAX_COUNT) {
                reasonsBySpend.pollFirstEntry();
            }
        } else if (outcome.status() == PaymentOutcome.Status.PENDING) {
            reasonsBySpend.remove(spend);
        }
    }

    List<Optional<RefusalCode>> listReasons(List<SignedSpend> spends) {
        return spends.stream()
                .map(spend -> Optional.ofNullable(reasonsBySpend.get(spend)))
                .toList();
    }
}
