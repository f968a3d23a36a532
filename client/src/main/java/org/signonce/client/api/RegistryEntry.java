package org.signonce.client.api;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * A merchant or a terminal, as its acquirer manages it.
 *
 * @param terminalId null for a merchant
 * @param status {@code active} or {@code revoked}
 * @param keyVersion the number of its API keys that were revoked
 * @param apiKey only in the result of a change, and only if it is valid
 */
public record RegistryEntry(
        PublicKey merchant,
        @Nullable Long terminalId,
        @Nullable String reference,
        @Nullable String name,
        @Nullable Long maxAmount,
        String status,
        long keyVersion,
        @Nullable String apiKey) {
    /** Omits the API key. */
    @Override
    public String toString() {
        return "RegistryEntry[merchant=%s, terminalId=%s, status=%s]".formatted(merchant, terminalId, status);
    }
}
