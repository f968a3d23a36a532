package org.signonce.client.wallet;

import org.signonce.protocol.PaymentId;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/** Derives the payment ID of a request from its key. A funding takes the upper half of that ID as its nonce. */
record RequestNonces(NetworkId networkId, SigningKey key) {
    private static final Domain REQUEST_DOMAIN = new Domain("wallet/request");
    private static final Domain REQUEST_KEY_DOMAIN = new Domain("wallet/request-key");
    private static final Domain REQUEST_NONCE_DOMAIN = new Domain("wallet/request-nonce");

    /** A transfer with this ID is the record of its own request. The secret key keeps others from guessing {@code requestKey}. */
    PaymentId derivePaymentId(String requestKey) {
        Hash nonce = networkId.hash(
                REQUEST_DOMAIN, new ByteWriter().writeRaw(key.exportSeed()).writeString(requestKey));
        return new PaymentId(0, nonce.word0(), nonce.word1());
    }

    /** A funding with this nonce is the record of its own request. */
    long selectOperationNonce(String requestKey, HistoryLog history) {
        long otherNonce = deriveTypeScriptPaymentId(requestKey).nonceHigh();
        return history.findFunding(otherNonce).isPresent()
                ? otherNonce
                : derivePaymentId(requestKey).nonceHigh();
    }

    /** Returns the ID that the TypeScript SDK gives the request. A key that it lacks, such as a payout's, has its {@link #derivePaymentId}. */
    PaymentId deriveTypeScriptPaymentId(String requestKey) {
        String sharedKey = RequestTable.findSharedKey(requestKey);
        if (sharedKey == null) {
            return derivePaymentId(requestKey);
        }
        Signature signature = key.sign(networkId.hash(REQUEST_KEY_DOMAIN, new ByteWriter().writeString(sharedKey)));
        Hash nonce = networkId.hash(REQUEST_NONCE_DOMAIN, new ByteWriter().write(signature));
        return new PaymentId(0, nonce.word0(), nonce.word1());
    }
}
