package org.signonce.gateway.http;

import org.signonce.protocol.api.gateway.AcquirerKey;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** The holder of a request's verified API key. */
sealed interface ApiCaller {
    /** Counts as the merchant of the acquirer's requests, in every {@link MerchantLimiter}. Nobody has its private key. */
    PublicKey ACQUIRER_LIMITER_KEY = new PublicKey(Hash.fromHex("ac".repeat(Hash.BYTES - 1) + "00"));

    /** A merchant or one of its terminals. */
    record Merchant(GatewayCredential credential) implements ApiCaller {}

    record Acquirer(AcquirerKey key) implements ApiCaller {}

    default PublicKey getLimiterKey() {
        return switch (this) {
            case Merchant(GatewayCredential credential) -> credential.merchant();
            case Acquirer _ -> ACQUIRER_LIMITER_KEY;
        };
    }
}
