package org.signonce.ledger.service;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;

/** Each owner's share of a nearly full disk. A wallet submits no transfer that the ledger has not registered, so registrations must continue. */
final class RegistrationBudget {
    /** Holds any submission of a wallet's payout list. */
    static final long BURST_BYTES = 1 << 20;

    private static final long BYTES_PER_MILLISECOND = 1;

    /** Bounds the heap to about 4 MB. An evicted owner starts with a full share, as each further key would. */
    private static final int MAX_OWNER_COUNT = 16_384;

    /** When each owner's share is full again, least recently charged first. */
    private final SequencedMap<PublicKey, Long> refillMillisByOwner = new LinkedHashMap<>();

    /** Returns whether {@code operations}, whose signatures are verified, are registrations of one owner whose share holds {@code byteCount}. */
    boolean tryCharge(List<SignedOperation> operations, long byteCount, long nowMillis) {
        if (operations.isEmpty()) {
            return false;
        }
        PublicKey owner = operations.getFirst().signer();
        long refillMillis = Math.max(nowMillis, refillMillisByOwner.getOrDefault(owner, nowMillis))
                + byteCount / BYTES_PER_MILLISECOND;
        if (refillMillis - nowMillis > BURST_BYTES / BYTES_PER_MILLISECOND
                || !operations.stream()
                        .allMatch(signed -> signed.operation() instanceof Operation.RegisterTransfer
                                && signed.signer().equals(owner))) {
            return false;
        }
        refillMillisByOwner.putLast(owner, refillMillis);
        if (refillMillisByOwner.size() > MAX_OWNER_COUNT) {
            refillMillisByOwner.pollFirstEntry();
        }
        return true;
    }
}
