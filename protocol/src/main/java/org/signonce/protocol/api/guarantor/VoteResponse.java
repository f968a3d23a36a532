package org.signonce.protocol.api.guarantor;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/**
 * The answer to a {@link VoteRequest}. Every spend without a refusal has a vote.
 *
 * @param refusals sorted by index
 * @param signature signs the {@link VoteTree} of the spends without a refusal, in request order; null if there are none
 * @param routingTable present if it is newer than the caller's
 */
public record VoteResponse(
        List<VoteRefusal> refusals,
        @Nullable Signature signature,
        @Nullable RoutingTable routingTable) implements Encodable {
    public VoteResponse {
        refusals = List.copyOf(refusals);
        for (int position = 1; position < refusals.size(); position++) {
            if (refusals.get(position).index() <= refusals.get(position - 1).index()) {
                throw new IllegalArgumentException("refusal indexes must increase strictly");
            }
        }
    }

    /** Signs every one of {@code spendIds} that {@code refusals} does not name. */
    public static VoteResponse sign(
            NetworkId networkId,
            SigningKey operatorKey,
            List<Hash> spendIds,
            List<VoteRefusal> refusals,
            @Nullable RoutingTable routingTable) {
        VoteTree tree = buildTree(networkId, spendIds, refusals);
        return new VoteResponse(
                refusals,
                tree == null ? null : SignedRoot.sign(tree, operatorKey).signature(),
                routingTable);
    }

    public static VoteResponse readFrom(ByteReader reader) {
        return new VoteResponse(
                reader.readList("refusal count", VoteRequest.MAX_PAYMENTS, VoteRefusal::readFrom),
                reader.readOptional(Signature::readFrom),
                reader.readOptional(RoutingTable::readFrom));
    }

    private static @Nullable VoteTree buildTree(NetworkId networkId, List<Hash> spendIds, List<VoteRefusal> refusals) {
        List<Hash> votedIds = new ArrayList<>(spendIds.size());
        int position = 0;
        for (int index = 0; index < spendIds.size(); index++) {
            if (position < refusals.size() && refusals.get(position).index() == index) {
                position++;
            } else {
                votedIds.add(spendIds.get(index));
            }
        }
        return votedIds.isEmpty() ? null : VoteTree.build(networkId, votedIds);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(refusals).writeOptional(signature).writeOptional(routingTable);
    }
}
