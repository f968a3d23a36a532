package org.signonce.client.guarantor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Payment;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.MarkRequest;
import org.signonce.protocol.api.guarantor.ReversalProof;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.rpc.EncodedRequest;

/**
 * Payments for which several operators are asked. The work that does not depend on the operator is done once: each payment
 * is encoded once, its locks are looked up once, and operators that vote for the same payments share a tree.
 *
 * <p>It may be created on a worker thread, and is then used on the event loop of one {@link GuarantorClient}.
 */
public final class VoteBatch {
    private final List<Payment> payments;
    private final long[] partitionKeys;
    private final byte[][] encodingsWithProofs;
    private final byte[][] encodingsWithoutProofs;

    /** Empty unless the payments are to be marked as reversed. */
    private final Map<Hash, ReversalProof> proofsBySpendId;

    private final List<CachedTree> trees = new ArrayList<>();
    private long @Nullable [] lockHolderMasks;
    private @Nullable CachedRequest lastRequest;

    @SuppressWarnings("ArrayRecordComponent")
    private record CachedTree(int[] indexes, VoteTree tree) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record CachedRequest(long routingVersion, byte[][] encodings, EncodedRequest<VoteResponse> request) {}

    private VoteBatch(List<Payment> payments, Map<Hash, ReversalProof> proofsBySpendId) {
        this.payments = List.copyOf(payments);
        this.proofsBySpendId = proofsBySpendId;
        this.partitionKeys = new long[payments.size()];
        this.encodingsWithProofs = new byte[payments.size()][];
        this.encodingsWithoutProofs = new byte[payments.size()][];
        for (int index = 0; index < partitionKeys.length; index++) {
            Payment payment = this.payments.get(index);
            partitionKeys[index] = payment.spend().partitionKey();
            encodingsWithProofs[index] = VoteRequest.encodePayment(payment);
            encodingsWithoutProofs[index] = VoteRequest.encodePayment(VoteRequest.withoutProofs(payment));
        }
    }

    public static VoteBatch ofPayments(List<Payment> payments) {
        return new VoteBatch(payments, Map.of());
    }

    /**
     * Returns a batch of reversed payments, which an operator also marks so that it refuses every later request for them.
     *
     * @param proofs the ledger's proofs, which must name every payment
     */
    public static VoteBatch ofReversals(List<Payment> payments, Collection<ReversalProof> proofs) {
        Map<Hash, ReversalProof> proofsBySpendId = new HashMap<>();
        for (ReversalProof proof : proofs) {
            proof.spendIds().forEach(spendId -> proofsBySpendId.put(spendId, proof));
        }
        for (Payment payment : payments) {
            if (!proofsBySpendId.containsKey(payment.id())) {
                throw new IllegalArgumentException("proofs must name every payment, but omit " + payment.id());
            }
        }
        return new VoteBatch(payments, proofsBySpendId);
    }

    /** Returns the index of every payment. */
    public int[] listIndexes() {
        int[] indexes = new int[payments.size()];
        Arrays.setAll(indexes, index -> index);
        return indexes;
    }

    Payment getPayment(int index) {
        return payments.get(index);
    }

    long getPartitionKey(int index) {
        return partitionKeys[index];
    }

    /** Returns {@link KnownLocks#findHolderMask} of each payment, as it was at the first call. */
    long[] getLockHolderMasks(KnownLocks knownLocks) {
        if (lockHolderMasks == null) {
            lockHolderMasks = new long[payments.size()];
            Arrays.setAll(lockHolderMasks, index -> knownLocks.findHolderMask(payments.get(index)));
        }
        return lockHolderMasks;
    }

    /** Returns the request for the payments at {@code indexes}; {@code omitsProofs} has one flag for each of them. */
    EncodedRequest<VoteResponse> encodeRequest(long routingVersion, int[] indexes, boolean[] omitsProofs) {
        byte[][] encodings = new byte[indexes.length][];
        for (int position = 0; position < indexes.length; position++) {
            encodings[position] =
                    (omitsProofs[position] ? encodingsWithoutProofs : encodingsWithProofs)[indexes[position]];
        }
        if (lastRequest == null
                || lastRequest.routingVersion != routingVersion
                || !Arrays.equals(lastRequest.encodings, encodings)) {
            byte[] body = VoteRequest.joinEncodings(routingVersion, encodings);
            lastRequest = new CachedRequest(routingVersion, encodings, createRequest(body, indexes));
        }
        return lastRequest.request;
    }

    private EncodedRequest<VoteResponse> createRequest(byte[] voteRequest, int[] indexes) {
        if (proofsBySpendId.isEmpty()) {
            return new EncodedRequest<>(GuarantorMethods.VOTE, voteRequest, /* isRepeatable= */ true);
        }
        List<ReversalProof> proofs = Arrays.stream(indexes)
                .mapToObj(index -> Objects.requireNonNull(
                        proofsBySpendId.get(payments.get(index).id())))
                .distinct()
                .toList();
        return new EncodedRequest<>(GuarantorMethods.MARK_REVERSED, MarkRequest.appendProofs(voteRequest, proofs));
    }

    /** Returns the tree whose leaves are the payments at {@code indexes}. */
    VoteTree getOrBuildTree(NetworkId networkId, int[] indexes) {
        for (CachedTree cached : trees) {
            if (Arrays.equals(cached.indexes, indexes)) {
                return cached.tree;
            }
        }
        Hash[] spendIds = new Hash[indexes.length];
        Arrays.setAll(spendIds, position -> payments.get(indexes[position]).id());
        VoteTree tree = VoteTree.build(networkId, Arrays.asList(spendIds));
        trees.add(new CachedTree(indexes, tree));
        return tree;
    }
}
