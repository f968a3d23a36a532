package org.signonce.client.terminal;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.crypto.PublicKey;

/** Supplies credentials for the reversals that a host resumes after a restart. The intent log holds no secret. */
@FunctionalInterface
public interface CredentialSource {
    /** Returns the credential of this terminal or of its merchant, or null if the host has none. */
    @Nullable
    GatewayCredential findCredential(PublicKey merchant, long terminalId);
}
