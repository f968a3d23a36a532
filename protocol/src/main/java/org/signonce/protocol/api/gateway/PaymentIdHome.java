package org.signonce.protocol.api.gateway;

import org.signonce.protocol.Arguments;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/** Selects the gateway group that decides which spend a merchant's payment ID belongs to. */
public final class PaymentIdHome {
    private static final Domain DOMAIN = new Domain("payment home");

    private PaymentIdHome() {}

    /** Returns an index among the {@code groupCount} gateway groups of the merchant's acquirer, in directory order. */
    public static int selectGroup(NetworkId networkId, PublicKey merchant, PaymentId paymentId, int groupCount) {
        return groupCount == 1 ? 0 : selectGroup(computeHash(networkId, merchant, paymentId), groupCount);
    }

    /** Returns 32 bits. The groups divide their range into equal contiguous parts. */
    public static long computeHash(NetworkId networkId, PublicKey merchant, PaymentId paymentId) {
        return networkId
                        .hash(DOMAIN, new ByteWriter().write(merchant).write(paymentId))
                        .word0()
                >>> 32;
    }

    public static int selectGroup(long hash, int groupCount) {
        Arguments.requirePositive("groupCount", groupCount);
        return (int) ((hash * groupCount) >>> 32);
    }
}
