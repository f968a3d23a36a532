package org.signonce.protocol.api.guarantor;

import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/** The ledger's signed statement that the reversal of each of {@code spendIds} is durable. */
public record ReversalProof(List<Hash> spendIds, Signature signature) implements Encodable {
    /** Small, because a proof travels whole to every shard that serves one of its spends. */
    public static final int MAX_SPENDS = 32;

    private static final Domain DOMAIN = new Domain("ledger/reversed");

    public ReversalProof {
        spendIds = List.copyOf(spendIds);
        Arguments.requireInRange("spend count", spendIds.size(), 1, MAX_SPENDS);
    }

    /** Returns as few proofs as name all of {@code spendIds}, in order. */
    public static List<ReversalProof> signAll(NetworkId networkId, List<Hash> spendIds, SigningKey ledgerKey) {
        List<ReversalProof> proofs = new ArrayList<>();
        for (int start = 0; start < spendIds.size(); start += MAX_SPENDS) {
            List<Hash> signedIds = spendIds.subList(start, Math.min(spendIds.size(), start + MAX_SPENDS));
            proofs.add(new ReversalProof(signedIds, ledgerKey.sign(computeDigest(networkId, signedIds))));
        }
        return proofs;
    }

    public static ReversalProof readFrom(ByteReader reader) {
        return new ReversalProof(
                reader.readList("spend count", MAX_SPENDS, Hash::readFrom), Signature.readFrom(reader));
    }

    public boolean verify(NetworkParameters parameters) {
        return parameters.ledgerKey().verify(computeDigest(parameters.networkId(), spendIds), signature);
    }

    private static Hash computeDigest(NetworkId networkId, List<Hash> spendIds) {
        return networkId.hash(DOMAIN, new ByteWriter().writeList(spendIds));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(spendIds).write(signature);
    }
}
