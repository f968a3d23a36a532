package org.signonce.protocol.api.gateway;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** The ledger transfers of a merchant's payout. They depend only on its content, so repeating a payout pays nothing twice. */
public final class PayoutTransfers {
    public static final int MAX_COUNT = 1000;

    private static final Domain NONCE_DOMAIN = new Domain("gateway/payout");

    private static final Domain DIGEST_DOMAIN = new Domain("gateway/payout-digest");

    /** The first word of a subject. Gateways use 1 and 2 for taps and refunds. */
    private static final int SUBJECT_TAG = 3;

    private PayoutTransfers() {}

    /** Returns the nonce of every transfer of the payout. */
    public static long computeNonce(NetworkId networkId, String payoutId) {
        return networkId
                .hash(NONCE_DOMAIN, payoutId.getBytes(StandardCharsets.UTF_8))
                .word0();
    }

    /** Returns the subject of the ledger note that decides which transfers with {@code nonce} may run. */
    public static Hash createSubject(long nonce) {
        return new Hash(SUBJECT_TAG, nonce, 0, 0);
    }

    /** Returns the text of the note that lets exactly these {@code transfers} run. */
    public static String computeDigest(NetworkId networkId, Collection<SignedOperation> transfers) {
        List<Hash> ids = transfers.stream().map(SignedOperation::id).sorted().toList();
        return networkId.hash(DIGEST_DOMAIN, new ByteWriter().writeList(ids)).toString();
    }
}
