package org.signonce.gateway;

import java.util.function.Supplier;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;

/**
 * The secrets that all gateways of one acquirer share.
 *
 * @param tokenSecret the secret of the acquirer's {@link TokenAuthority}
 * @param reversalKeySource returns the key that signs reversals and refunds, which a rotation replaces; thread-safe
 */
public record AcquirerSecrets(byte[] tokenSecret, Supplier<SigningKey> reversalKeySource) {
    private static final Domain FINGERPRINT_DOMAIN = new Domain("gateway/fingerprint");

    public AcquirerSecrets(byte[] tokenSecret, SigningKey reversalKey) {
        this(tokenSecret, () -> reversalKey);
    }

    public SigningKey reversalKey() {
        return reversalKeySource.get();
    }

    /** Returns a value that only this acquirer's gateways know, and that reveals nothing about the secrets. */
    public long deriveFingerprintSeed(NetworkId networkId) {
        return networkId.hash(FINGERPRINT_DOMAIN, tokenSecret).word0();
    }

    /** Omits the secrets. */
    @Override
    public String toString() {
        return "AcquirerSecrets[reversalKey=" + reversalKey().getPublicKey() + "]";
    }
}
