package org.signonce.client.receiver;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.signonce.client.guarantor.BatchTree;
import org.signonce.client.guarantor.VoteAnswer;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.SignedTree;
import org.signonce.protocol.VoteList;

/** Partitions the requests of one {@link VoteRound} into tallies, which it splits wherever an operator treats payments differently. */
final class TallyTable<T extends CertificateRequest> {
    private final List<T> requests;
    private final List<VoteTally> tallies = new ArrayList<>();
    private final VoteTally[] talliesByIndex;

    TallyTable(List<T> requests, int threshold) {
        this.requests = requests;
        this.talliesByIndex = new VoteTally[requests.size()];
        Map<Integer, BitSet> paymentIndexesByExtraVotes = new TreeMap<>();
        Map<Integer, BitSet> ownIndexesByExtraVotes = new TreeMap<>();
        for (int index = 0; index < requests.size(); index++) {
            T request = requests.get(index);
            (request.getPayment().spend().isToOwner() ? ownIndexesByExtraVotes : paymentIndexesByExtraVotes)
                    .computeIfAbsent(request.getExtraVotes(), _ -> new BitSet())
                    .set(index);
        }
        paymentIndexesByExtraVotes.forEach((extraVotes, indexes) ->
                addTally(new VoteTally(indexes, threshold + extraVotes, /* isToOwner= */ false)));
        ownIndexesByExtraVotes.forEach((extraVotes, indexes) ->
                addTally(new VoteTally(indexes, threshold + extraVotes, /* isToOwner= */ true)));
    }

    /** Returns a live view, to which {@link #updateTallies} appends. */
    List<VoteTally> getTallies() {
        return tallies;
    }

    int countRequests() {
        return requests.size();
    }

    /** Applies {@code update} to exactly the payments at {@code indexes}. It first splits each tally that also has others. */
    void updateTallies(BitSet indexes, Consumer<VoteTally> update) {
        BitSet remaining = (BitSet) indexes.clone();
        for (int index = remaining.nextSetBit(0); index >= 0; index = remaining.nextSetBit(index)) {
            VoteTally tally = talliesByIndex[index];
            BitSet common = (BitSet) tally.indexes.clone();
            common.and(remaining);
            remaining.andNot(common);
            if (!common.equals(tally.indexes)) {
                tally = tally.splitOff(common);
                addTally(tally);
            }
            update.accept(tally);
        }
    }

    private void addTally(VoteTally tally) {
        tallies.add(tally);
        for (int index = tally.indexes.nextSetBit(0); index >= 0; index = tally.indexes.nextSetBit(index + 1)) {
            talliesByIndex[index] = tally;
        }
    }

    void forEachRequest(VoteTally tally, Consumer<T> action) {
        for (int index = tally.indexes.nextSetBit(0); index >= 0; index = tally.indexes.nextSetBit(index + 1)) {
            action.accept(requests.get(index));
        }
    }

    BitSet findAbandonedIndexes() {
        BitSet indexes = new BitSet();
        for (int index = 0; index < requests.size(); index++) {
            if (requests.get(index).isAbandoned()) {
                indexes.set(index);
            }
        }
        return indexes;
    }

    /** Returns the result of each request of {@code tally}, which has just been decided. */
    List<CollectionResult<T>> createResults(VoteTally tally) {
        List<CollectionResult<T>> results = new ArrayList<>(tally.indexes.cardinality());
        VoteTally.Refusal refusal = tally.getRefusal();
        if (refusal == null) {
            List<Certificate> certificates = createCertificates(tally, 0);
            forEachRequest(
                    tally,
                    request ->
                            results.add(new CollectionResult.Certified<>(request, certificates.get(results.size()))));
        } else {
            forEachRequest(
                    tally,
                    request -> results.add(new CollectionResult.Refused<>(
                            request,
                            refusal.code(),
                            tally.getFinalRefusers().size(),
                            refusal.isProven(),
                            tally.getContradictors().size(),
                            tally.hasNamedSpend,
                            tally.getFinalAnswerers())));
        }
        return results;
    }

    /** Returns the spends of {@code tally}, in batch order, with its votes from {@code firstVoteIndex} on. That is at least one. */
    List<Certificate> createCertificates(VoteTally tally, int firstVoteIndex) {
        Map<BatchTree, List<SignedRoot>> rootsByTree = new LinkedHashMap<>();
        for (VoteAnswer.Votes votes : tally.votes.subList(firstVoteIndex, tally.votes.size())) {
            rootsByTree.computeIfAbsent(votes.tree(), _ -> new ArrayList<>()).add(votes.root());
        }
        List<BatchTree> trees = List.copyOf(rootsByTree.keySet());
        List<SignedTree> signedTrees = new ArrayList<>(trees.size());
        rootsByTree.forEach((tree, roots) -> signedTrees.add(new SignedTree(tree.getTree(), roots)));
        List<Certificate> certificates = new ArrayList<>(tally.indexes.cardinality());
        for (int index = tally.indexes.nextSetBit(0); index >= 0; index = tally.indexes.nextSetBit(index + 1)) {
            VoteList votes =
                    VoteList.of(signedTrees.getFirst(), trees.getFirst().getLeafIndex(index));
            for (int treeIndex = 1; treeIndex < trees.size(); treeIndex++) {
                votes = votes.plus(
                        signedTrees.get(treeIndex), trees.get(treeIndex).getLeafIndex(index));
            }
            certificates.add(new Certificate(requests.get(index).getPayment().signedSpend(), votes));
        }
        return certificates;
    }
}
