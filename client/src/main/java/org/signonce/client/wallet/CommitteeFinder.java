package org.signonce.client.wallet;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.PublicKey;

/** Finds the best committee that takes new locks and answers with a quorum. */
final class CommitteeFinder {
    private final WalletState state;
    private final CommitteeSelector committees;
    private final CommitteePoller poller;
    private final @Nullable Integer preferredId;

    CommitteeFinder(
            WalletState state, CommitteeSelector committees, CommitteePoller poller, @Nullable Integer preferredId) {
        this.state = state;
        this.committees = committees;
        this.poller = poller;
        this.preferredId = preferredId;
    }

    /** @param needsNoCheck true for a committee that gets no lock, or only one that its own quorum must certify */
    CompletableFuture<Optional<Integer>> findCommittee(PublicKey owner, IntPredicate needsNoCheck) {
        return findFirst(committees.rankCommittees(state, preferredId), owner, needsNoCheck);
    }

    /** No quorum certifies the move of a return, so its own committee {@code sourceId} is checked too, unless there is no other choice. */
    CompletableFuture<Optional<Integer>> findReturnCommittee(int sourceId) {
        List<Integer> rankedIds = committees.rankCommittees(state, preferredId);
        return findFirst(rankedIds, state.owner, _ -> rankedIds.equals(List.of(sourceId)))
                .thenApply(found -> found.or(() -> Optional.of(sourceId).filter(rankedIds::contains)));
    }

    /** Returns the best committee without asking its members. */
    Optional<Integer> findBestCommittee() {
        return committees.rankCommittees(state, preferredId).stream().findFirst();
    }

    /** Like {@link #findCommittee}, but fails with {@code NO_COMMITTEE} if there is none. */
    CompletableFuture<Integer> requireCommittee(PublicKey owner, IntPredicate needsNoCheck) {
        return findCommittee(owner, needsNoCheck)
                .thenApply(committeeId -> committeeId.orElseThrow(() -> new WalletException(
                        WalletException.Code.NO_COMMITTEE,
                        "no committee that takes new locks answers with a quorum; asked committeeIds=%s"
                                .formatted(committees.rankCommittees(state, preferredId)))));
    }

    private CompletableFuture<Optional<Integer>> findFirst(
            List<Integer> committeeIds, PublicKey owner, IntPredicate needsNoCheck) {
        if (committeeIds.isEmpty() || needsNoCheck.test(committeeIds.getFirst())) {
            return CompletableFuture.completedFuture(committeeIds.stream().findFirst());
        }
        return poller.checkQuorum(committees.getCommittee(committeeIds.getFirst()), owner)
                .thenCompose(hasQuorum -> hasQuorum
                        ? CompletableFuture.completedFuture(Optional.of(committeeIds.getFirst()))
                        : findFirst(committeeIds.subList(1, committeeIds.size()), owner, needsNoCheck));
    }
}
