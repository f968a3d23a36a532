package org.signonce.client.guarantor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.MarkRequest;
import org.signonce.protocol.api.guarantor.ReversalProof;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteRequestEncoder;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.rpc.EncodedRequest;

/**
 * Payments for which several operators are asked. The work that does not depend on the operator is done once: each payment
 * is encoded once, its locks are looked up and updated once, and operators share equal requests and equal trees.
 *
 * <p>It may be created on a worker thread, and is then used on the event loop of one {@link GuarantorClient}. No set of
 * indexes that it takes or returns may be modified afterwards.
 */
public final class VoteBatch {
    private final NetworkId networkId;
    private final List<Payment> payments;
    private final BitSet allIndexes = new BitSet();
    private final long[] partitionKeys;
    private final long minPartitionKey;
    private final long maxPartitionKey;
    private final VoteRequestEncoder encoder;

    /** Empty unless the payments are to be marked as reversed. */
    private final Map<Hash, ReversalProof> proofsBySpendId;

    private final Map<BitSet, BatchTree> treesByIndexes = new LinkedHashMap<>();

    /** Holds the requests since the last response, so that a silent operator retains few of them. */
    private final Map<RequestContent, EncodedRequest<VoteResponse>> recentRequests = new HashMap<>();

    /** {@link KnownLocks#findHolderMask} of each payment, from the first request on. */
    private long @Nullable [] holderMasks;

    private int openRequestCount;

    /** Determines the bytes of a request for the payments at {@code indexes}. */
    record RequestContent(long routingVersion, BitSet indexes, BitSet prooflessIndexes, boolean isCompact) {}

    private VoteBatch(
            NetworkId networkId,
            List<Payment> payments,
            VoteRequestEncoder encoder,
            Map<Hash, ReversalProof> proofsBySpendId) {
        this.networkId = networkId;
        this.payments = List.copyOf(payments);
        this.proofsBySpendId = proofsBySpendId;
        this.encoder = encoder;
        this.partitionKeys = new long[payments.size()];
        Arrays.setAll(partitionKeys, index -> this.payments.get(index).spend().partitionKey());
        this.minPartitionKey = Arrays.stream(partitionKeys).min().orElse(0);
        this.maxPartitionKey = Arrays.stream(partitionKeys).max().orElse(0);
        allIndexes.set(0, payments.size());
    }

    public static VoteBatch ofPayments(NetworkId networkId, List<Payment> payments) {
        return new VoteBatch(networkId, payments, new VoteRequestEncoder(networkId, payments), Map.of());
    }

    /**
     * Returns a batch of reversed payments, which an operator also marks so that it refuses every later request for them.
     *
     * @param proofs the ledger's proofs, which must name every payment
     */
    public static VoteBatch ofReversals(NetworkId networkId, List<Payment> payments, Collection<ReversalProof> proofs) {
        Map<Hash, ReversalProof> proofsBySpendId = new HashMap<>();
        for (ReversalProof proof : proofs) {
            proof.spendIds().forEach(spendId -> proofsBySpendId.put(spendId, proof));
        }
        for (Payment payment : payments) {
            if (!proofsBySpendId.containsKey(payment.id())) {
                throw new IllegalArgumentException("proofs must name every payment, but omit " + payment.id());
            }
        }
        return new VoteBatch(networkId, payments, new VoteRequestEncoder(networkId, payments), proofsBySpendId);
    }

    /** Returns the payments of {@code parts} in order, without encoding them again. All parts must be of the same kind. */
    public static VoteBatch joinBatches(List<VoteBatch> parts) {
        List<Payment> payments = new ArrayList<>();
        Map<Hash, ReversalProof> proofsBySpendId = new HashMap<>();
        for (VoteBatch part : parts) {
            payments.addAll(part.payments);
            proofsBySpendId.putAll(part.proofsBySpendId);
        }
        VoteRequestEncoder encoder = VoteRequestEncoder.joinEncoders(
                parts.stream().map(part -> part.encoder).toList());
        return new VoteBatch(parts.getFirst().networkId, payments, encoder, proofsBySpendId);
    }

    public BitSet getAllIndexes() {
        return allIndexes;
    }

    long getPartitionKey(int index) {
        return partitionKeys[index];
    }

    long getMinPartitionKey() {
        return minPartitionKey;
    }

    long getMaxPartitionKey() {
        return maxPartitionKey;
    }

    /** Returns those of {@code indexes} whose locks the operator with {@code holderBit} held at the batch's first request. */
    BitSet selectHeldIndexes(KnownLocks knownLocks, long holderBit, BitSet indexes) {
        long[] masks = getHolderMasks(knownLocks);
        long[] words = new long[Math.ceilDiv(masks.length, Long.SIZE)];
        int shift = Long.numberOfTrailingZeros(holderBit);
        for (int index = 0; index < masks.length; index++) {
            words[index / Long.SIZE] |= ((masks[index] >>> shift) & 1) << (index % Long.SIZE);
        }
        BitSet heldIndexes = BitSet.valueOf(words);
        heldIndexes.and(indexes);
        return heldIndexes;
    }

    private long[] getHolderMasks(KnownLocks knownLocks) {
        if (holderMasks == null) {
            holderMasks = new long[payments.size()];
            Arrays.setAll(holderMasks, index -> knownLocks.findHolderMask(payments.get(index)));
        }
        return holderMasks;
    }

    /** Returns the request to send. The caller passes its end to {@link #finishRequest}. */
    EncodedRequest<VoteResponse> beginRequest(RequestContent content) {
        openRequestCount++;
        return recentRequests.computeIfAbsent(content, this::encodeRequest);
    }

    /** After the last open request, adds the voters of all trees to {@code knownLocks}, with one update for each lock. */
    void finishRequest(KnownLocks knownLocks) {
        recentRequests.clear();
        if (--openRequestCount > 0) {
            return;
        }
        long[] masks = getHolderMasks(knownLocks);
        for (BatchTree tree : treesByIndexes.values()) {
            BitSet indexes = tree.getIndexes();
            for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
                if ((tree.voterBits & ~masks[index]) != 0) {
                    knownLocks.addHolders(payments.get(index), tree.voterBits);
                    masks[index] |= tree.voterBits;
                }
            }
        }
    }

    private EncodedRequest<VoteResponse> encodeRequest(RequestContent content) {
        byte[] voteRequest = content.isCompact
                ? encoder.encodeRequest(content.routingVersion, content.indexes, content.prooflessIndexes)
                : createVoteRequest(content).encode();
        if (proofsBySpendId.isEmpty()) {
            return new EncodedRequest<>(GuarantorMethods.VOTE, voteRequest, /* isRepeatable= */ true);
        }
        List<ReversalProof> proofs = content.indexes.stream()
                .mapToObj(index -> Objects.requireNonNull(
                        proofsBySpendId.get(payments.get(index).id())))
                .distinct()
                .toList();
        return new EncodedRequest<>(GuarantorMethods.MARK_REVERSED, MarkRequest.appendProofs(voteRequest, proofs));
    }

    private VoteRequest createVoteRequest(RequestContent content) {
        return new VoteRequest(
                content.routingVersion,
                content.indexes.stream()
                        .mapToObj(index -> content.prooflessIndexes.get(index)
                                ? VoteRequest.withoutProofs(payments.get(index))
                                : payments.get(index))
                        .toList());
    }

    /** Returns the tree whose leaves are the payments at {@code indexes}. */
    BatchTree getOrBuildTree(BitSet indexes) {
        return treesByIndexes.computeIfAbsent(indexes, _ -> new BatchTree(networkId, payments, indexes));
    }
}
