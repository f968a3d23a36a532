package org.signonce.protocol.api.ledger;

import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerklePath;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;

/**
 * The ledger's signed statement that a spend is durably reversed. One signature covers the Merkle root of many spend
 * IDs, so a verifier can cache its result by {@link #computeDigest} and {@code signature}.
 */
public record ReversalProof(MerklePath path, Signature signature) implements Encodable {
    private static final Domain DOMAIN = new Domain("ledger/reversed");

    public static ReversalProof readFrom(ByteReader reader) {
        return new ReversalProof(MerklePath.readFrom(reader), Signature.readFrom(reader));
    }

    /** Returns the digest that the ledger signs for the tree of reversed spend IDs with this {@code root}. */
    static Hash hashRoot(NetworkId networkId, Hash root) {
        return networkId.hash(DOMAIN, root);
    }

    /** Returns the digest of which {@code signature} must be the ledger key's signature. */
    public Hash computeDigest(NetworkId networkId, Hash spendId) {
        return hashRoot(networkId, path.computeRoot(networkId, spendId));
    }

    public boolean verify(NetworkParameters parameters, Hash spendId) {
        return parameters.ledgerKey().verify(computeDigest(parameters.networkId(), spendId), signature);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(path).write(signature);
    }
}
