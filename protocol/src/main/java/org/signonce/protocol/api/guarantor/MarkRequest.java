package org.signonce.protocol.api.guarantor;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/** Reversed payments of one shard, and at most one proof for each of them. */
public record MarkRequest(VoteRequest voteRequest, List<ReversalProof> proofs) implements Encodable {
    public MarkRequest {
        proofs = List.copyOf(proofs);
        Arguments.requireInRange(
                "proof count", proofs.size(), 1, voteRequest.payments().size());
    }

    public static MarkRequest readFrom(ByteReader reader) {
        return new MarkRequest(
                VoteRequest.readFrom(reader),
                reader.readList("proof count", VoteRequest.MAX_PAYMENTS, ReversalProof::readFrom));
    }

    /** Returns the encoding of the request whose {@code voteRequest} is already encoded. */
    public static byte[] appendProofs(byte[] voteRequest, List<ReversalProof> proofs) {
        return new ByteWriter().writeRaw(voteRequest).writeList(proofs).toByteArray();
    }

    /** Returns whether every proof is valid and every payment is named by one. */
    public boolean verifyProofs(NetworkParameters parameters) {
        Set<Hash> reversedIds = new HashSet<>();
        proofs.forEach(proof -> reversedIds.addAll(proof.spendIds()));
        return voteRequest.payments().stream().allMatch(payment -> reversedIds.contains(payment.id()))
                && proofs.stream().allMatch(proof -> proof.verify(parameters));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(voteRequest).writeList(proofs);
    }
}
