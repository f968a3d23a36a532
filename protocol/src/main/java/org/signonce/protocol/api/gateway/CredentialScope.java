package org.signonce.protocol.api.gateway;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The holder of a {@link GatewayCredential}.
 *
 * @param terminalId null for the merchant's own credential
 */
public record CredentialScope(PublicKey merchant, @Nullable Long terminalId) {
    public CredentialScope {
        Objects.requireNonNull(merchant);
        if (terminalId != null) {
            Arguments.requireNonNegative("terminalId", terminalId);
        }
    }
}
