package org.signonce.gateway;

import org.signonce.protocol.crypto.SigningKey;

/**
 * The secrets that all gateways of one acquirer share.
 *
 * @param tokenSecret the secret of the acquirer's {@link TokenAuthority}
 * @param reversalKey signs reversals; each merchant registers its public key on the ledger
 */
public record AcquirerSecrets(byte[] tokenSecret, SigningKey reversalKey) {
    /** Omits the secrets. */
    @Override
    public String toString() {
        return "AcquirerSecrets[reversalKey=" + reversalKey.getPublicKey() + "]";
    }
}
