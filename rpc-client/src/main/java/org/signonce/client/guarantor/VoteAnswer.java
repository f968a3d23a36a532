package org.signonce.client.guarantor;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.crypto.Hash;

/**
 * One shard's answer for some payments of a {@link VoteBatch}.
 *
 * @param votes not yet verified; null if there is no vote
 */
public record VoteAnswer(@Nullable Votes votes, List<Refusals> refusals) {
    /** One operator's votes for the payments of {@code tree}. */
    public record Votes(BatchTree tree, SignedRoot root) {}

    /** The same {@link VoteOutcome.Refused refusal} for the payments at {@code indexes}, which must not be modified. */
    public record Refusals(
            BitSet indexes, RefusalCode code, @Nullable Hash conflictingSpendId) {}

    static VoteAnswer ofRefusals(BitSet indexes, RefusalCode code) {
        return new VoteAnswer(null, List.of(new Refusals(indexes, code, null)));
    }

    public int countPayments() {
        int count = votes == null ? 0 : votes.tree.getTree().getLeafCount();
        for (Refusals refused : refusals) {
            count += refused.indexes.cardinality();
        }
        return count;
    }

    /** Returns one outcome for each payment, in batch order. */
    List<VoteOutcome> listOutcomes() {
        List<VoteOutcome> outcomes = new ArrayList<>();
        for (Refusals refused : refusals) {
            refused.indexes.stream()
                    .forEach(index ->
                            outcomes.add(new VoteOutcome.Refused(index, refused.code, refused.conflictingSpendId)));
        }
        if (votes instanceof Votes(BatchTree tree, SignedRoot root)) {
            tree.getIndexes().stream()
                    .forEach(index ->
                            outcomes.add(new VoteOutcome.Voted(index, root.getVote(tree.getLeafIndex(index)))));
        }
        outcomes.sort(Comparator.comparingInt(VoteOutcome::index));
        return outcomes;
    }
}
