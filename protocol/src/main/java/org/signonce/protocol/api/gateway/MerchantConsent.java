package org.signonce.protocol.api.gateway;

import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/** The signature with which a merchant lets its acquirer register the account, without giving it the account's key. */
public final class MerchantConsent {
    private static final long NONCE = 0;

    private MerchantConsent() {}

    public static Signature sign(NetworkId networkId, PublicKey reversalKey, SigningKey merchantKey) {
        return SignedOperation.sign(networkId, new Operation.RegisterReversalKey(reversalKey), NONCE, merchantKey)
                .signature();
    }

    /** Returns the ledger operation for which {@code signature} is meant. It does not verify the signature. */
    public static SignedOperation toOperation(
            NetworkId networkId, PublicKey reversalKey, PublicKey merchant, Signature signature) {
        return SignedOperation.attachSignature(
                networkId, merchant, NONCE, new Operation.RegisterReversalKey(reversalKey), signature);
    }
}
