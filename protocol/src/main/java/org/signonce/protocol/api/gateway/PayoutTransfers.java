package org.signonce.protocol.api.gateway;

import java.nio.charset.StandardCharsets;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.NetworkId;

/** The ledger transfers of a merchant's payout. They depend only on its content, so repeating a payout pays nothing twice. */
public final class PayoutTransfers {
    public static final int MAX_COUNT = 1000;

    private static final Domain NONCE_DOMAIN = new Domain("gateway/payout");

    private PayoutTransfers() {}

    /** Returns the nonce of every transfer of the payout. */
    public static long computeNonce(NetworkId networkId, String payoutId) {
        return networkId
                .hash(NONCE_DOMAIN, payoutId.getBytes(StandardCharsets.UTF_8))
                .word0();
    }
}
