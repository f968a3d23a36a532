package org.signonce.protocol.api.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/** The statuses of the spends of one query, and one signature over the IDs of those that are reversed. */
public record SignedStatuses(List<SpendStatus> statuses, Signature signature) implements Encodable {
    public SignedStatuses {
        statuses = List.copyOf(statuses);
    }

    /** Requires one status per spend. */
    public static SignedStatuses sign(
            NetworkId networkId, List<Spend> spends, List<SpendStatus> statuses, SigningKey ledgerKey) {
        Hash root = buildTree(networkId, spends, statuses).getRoot();
        return new SignedStatuses(statuses, ledgerKey.sign(ReversalProof.hashRoot(networkId, root)));
    }

    public static SignedStatuses readFrom(ByteReader reader) {
        return new SignedStatuses(
                reader.readList("status count", LedgerMethods.MAX_PROVEN_SPENDS, SpendStatus::readFrom),
                Signature.readFrom(reader));
    }

    private static MerkleTree buildTree(NetworkId networkId, List<Spend> spends, List<SpendStatus> statuses) {
        return MerkleTree.build(
                networkId,
                IntStream.range(0, spends.size())
                        .filter(index -> statuses.get(index).reversal() != null)
                        .mapToObj(index -> spends.get(index).id())
                        .toList());
    }

    /** Returns whether the ledger signed this as the answer for {@code spends}. */
    public boolean verify(NetworkParameters parameters, List<Spend> spends) {
        NetworkId networkId = parameters.networkId();
        return statuses.size() == spends.size()
                && parameters
                        .ledgerKey()
                        .verify(
                                ReversalProof.hashRoot(
                                        networkId,
                                        buildTree(networkId, spends, statuses).getRoot()),
                                signature);
    }

    /** Returns one result for each of the query's {@code spends}. */
    public List<ReversalStatus> extractProofs(NetworkId networkId, List<Spend> spends) {
        MerkleTree tree = buildTree(networkId, spends, statuses);
        List<ReversalStatus> results = new ArrayList<>();
        int leafIndex = 0;
        for (SpendStatus status : statuses) {
            results.add(new ReversalStatus(
                    status,
                    status.reversal() == null ? null : new ReversalProof(tree.getPath(leafIndex++), signature)));
        }
        return results;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(statuses).write(signature);
    }
}
