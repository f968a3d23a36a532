package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/** A submission of {@link Operation.ReverseSigned} operations that all carry one signature, of the list of their spends' IDs. */
public final class ReversalBatch {
    /** Every ledger primary accepts the shared signature once this rules version has started. */
    public static final int MIN_RULES_VERSION = 6;

    private static final Domain DOMAIN = new Domain("ledger/reversal-batch");
    private static final long NONCE = 0;

    private ReversalBatch() {}

    /** Returns the reversals of {@code spends}. They are valid only as one whole submission, in this order. */
    public static List<SignedOperation> signReversals(
            NetworkId networkId, List<SignedSpend> spends, SigningKey signerKey) {
        Signature signature = signerKey.sign(
                computeDigest(networkId, spends.stream().map(SignedSpend::id).toList()));
        return spends.stream()
                .map(spend -> SignedOperation.attachSignature(
                        networkId, signerKey.getPublicKey(), NONCE, new Operation.ReverseSigned(spend), signature))
                .toList();
    }

    /** Returns whether {@code operations} are such a batch, and its signature is valid. It checks no owner's signature. */
    public static boolean verifySignature(NetworkId networkId, List<SignedOperation> operations) {
        if (operations.isEmpty()) {
            return false;
        }
        SignedOperation first = operations.getFirst();
        Hash[] spendIds = new Hash[operations.size()];
        for (int index = 0; index < spendIds.length; index++) {
            SignedOperation signed = operations.get(index);
            if (!(signed.operation() instanceof Operation.ReverseSigned(SignedSpend spend))
                    || signed.nonce() != NONCE
                    || !signed.signer().equals(first.signer())
                    || !signed.signature().equals(first.signature())) {
                return false;
            }
            spendIds[index] = spend.id();
        }
        return first.signer().verify(computeDigest(networkId, List.of(spendIds)), first.signature());
    }

    private static Hash computeDigest(NetworkId networkId, List<Hash> spendIds) {
        return networkId.hash(DOMAIN, new ByteWriter().writeList(spendIds));
    }
}
