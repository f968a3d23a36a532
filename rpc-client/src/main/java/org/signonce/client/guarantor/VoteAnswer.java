package org.signonce.client.guarantor;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedRoot;

/**
 * One shard's answer for some payments of a {@link VoteBatch}.
 *
 * @param root not yet verified; null if there is no vote
 * @param votedIndexes the batch index of each leaf of {@code root}; must not be modified
 */
@SuppressWarnings("ArrayRecordComponent")
public record VoteAnswer(@Nullable SignedRoot root, int[] votedIndexes, List<VoteOutcome.Refused> refusals) {
    static VoteAnswer ofRefusals(int[] indexes, RefusalCode code) {
        List<VoteOutcome.Refused> refusals = new ArrayList<>(indexes.length);
        for (int index : indexes) {
            refusals.add(new VoteOutcome.Refused(index, code, null));
        }
        return new VoteAnswer(null, new int[0], refusals);
    }

    public int countPayments() {
        return votedIndexes.length + refusals.size();
    }

    /** Returns one outcome for each payment, in batch order. */
    List<VoteOutcome> listOutcomes() {
        List<VoteOutcome> outcomes = new ArrayList<>(refusals);
        for (int leafIndex = 0; root != null && leafIndex < votedIndexes.length; leafIndex++) {
            outcomes.add(new VoteOutcome.Voted(votedIndexes[leafIndex], root.getVote(leafIndex)));
        }
        outcomes.sort(Comparator.comparingInt(VoteOutcome::index));
        return outcomes;
    }
}
