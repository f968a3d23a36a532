package org.signonce.protocol.api.ledger;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.NetworkId;

/**
 * Maps a refund ID to the nonce of its operation. A number is its own nonce, and any other text is hashed. Stored refunds
 * may have the hash of a number's text instead, so the ledger treats that hash as an alias of the number.
 */
public final class RefundIds {
    /** The first rules version under which a number and the hash of its text identify one refund. */
    public static final int ALIAS_RULES_VERSION = 4;

    private static final Domain DOMAIN = new Domain("gateway/refund-id");

    private RefundIds() {}

    public static long hashText(NetworkId networkId, String refundId) {
        return networkId.hash(DOMAIN, refundId.getBytes(StandardCharsets.UTF_8)).word0();
    }

    /** A negative {@code nonce} has two texts, because Java reads it as signed and TypeScript as unsigned. */
    public static List<Long> listAliases(NetworkId networkId, long nonce) {
        return Stream.of(Long.toString(nonce), Long.toUnsignedString(nonce))
                .distinct()
                .map(text -> hashText(networkId, text))
                .toList();
    }

    /** Returns the number whose decimal form is exactly {@code refundId}, or null: "007" and "+7" are texts. */
    public static @Nullable Long parseNumber(String refundId) {
        try {
            long number = Long.parseLong(refundId);
            return Long.toString(number).equals(refundId) ? Long.valueOf(number) : null;
        } catch (NumberFormatException _) {
            return null;
        }
    }
}
