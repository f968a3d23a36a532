package org.signonce.protocol.api.ledger;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.guarantor.ReversalProof;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;

/** The statuses of the spends of one query, and the proofs for those that are reversed. */
public record SignedStatuses(List<SpendStatus> statuses, List<ReversalProof> proofs) implements Encodable {
    public SignedStatuses {
        statuses = List.copyOf(statuses);
        proofs = List.copyOf(proofs);
    }

    /** Requires one status per spend. */
    public static SignedStatuses sign(
            NetworkId networkId, List<Spend> spends, List<SpendStatus> statuses, SigningKey ledgerKey) {
        List<Hash> reversedIds = IntStream.range(0, spends.size())
                .filter(index -> statuses.get(index).reversal() != null)
                .mapToObj(index -> spends.get(index).id())
                .toList();
        return new SignedStatuses(statuses, ReversalProof.signAll(networkId, reversedIds, ledgerKey));
    }

    public static SignedStatuses readFrom(ByteReader reader) {
        return new SignedStatuses(
                reader.readList("status count", LedgerMethods.MAX_PROVEN_SPENDS, SpendStatus::readFrom),
                reader.readList("proof count", LedgerMethods.MAX_PROVEN_SPENDS, ReversalProof::readFrom));
    }

    /** Returns whether there is one status for each of {@code spends}, and the ledger signed every proof. */
    public boolean verify(NetworkParameters parameters, List<Spend> spends) {
        return statuses.size() == spends.size() && proofs.stream().allMatch(proof -> proof.verify(parameters));
    }

    /** Returns one result for each of the query's {@code spends}. */
    public List<ReversalStatus> matchProofs(List<Spend> spends) {
        Map<Hash, ReversalProof> proofsBySpendId = new HashMap<>();
        proofs.forEach(proof -> proof.spendIds().forEach(spendId -> proofsBySpendId.put(spendId, proof)));
        return IntStream.range(0, spends.size())
                .mapToObj(index -> new ReversalStatus(
                        statuses.get(index),
                        proofsBySpendId.get(spends.get(index).id())))
                .toList();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(statuses).writeList(proofs);
    }
}
