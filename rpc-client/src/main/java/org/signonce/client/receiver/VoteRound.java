package org.signonce.client.receiver;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteAnswer;
import org.signonce.client.guarantor.VoteBatch;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.protocol.Committee;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.Statement;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;

/**
 * Collects the votes for one batch of valid payments of one committee.
 *
 * <p>It asks the best-ranked quorum first, unless configured to ask everyone. When members fail a payment or outlast the hedge
 * delay, it asks the next members for the shortfall. That delay starts once so many members have answered that the others could
 * be replaced. No earlier hedge could complete a quorum, and a delay that all members share causes none.
 *
 * <p>Votes are verified together, when a decision depends on them. The round goes on after its decisions, until every call has
 * ended, so that late votes reach the watchtowers.
 */
final class VoteRound<T extends CertificateRequest> {
    /** The final refusals that an honest operator can give a valid payment. */
    private static final Set<RefusalCode> STATE_REFUSALS =
            Set.of(RefusalCode.CONFLICT, RefusalCode.LOCK_EXPIRED, RefusalCode.REVERSED);

    /** Votes wait this long for the rest of their round, so that each spend is normally reported once. */
    private static final Duration REPORT_DELAY = Duration.ofMillis(100);

    /** Fewer roots are verified faster one by one, and cost the event loop less than a hand-over to a worker delays them. */
    private static final int MIN_OFFLOADED_ROOTS = 8;

    /** The votes of a quorum that {@link #isQuorumNear} does not wait for. */
    private static final int LAST_VOTE_COUNT = 3;

    /** This many silent members remain substitutes, because one that has just restarted is found only by its next poll. */
    private static final int SILENT_SUBSTITUTE_COUNT = 2;

    private final Context context;
    private final Environment environment;
    private final Committee committee;
    private final OperatorSelector selector;
    private final HedgeDelay hedgeDelay;
    private final CollectionPurpose purpose;
    private final VoteBatch batch;
    private final TallyTable<T> table;
    private final Duration callTimeout;
    private final Consumer<List<CollectionResult<T>>> listener;
    private final long startNanos;
    private final Duration usedHedgeDelay;

    /** The calls that have not become latency samples yet, which they do once they have ended and every payment is decided. */
    private final List<MemberCall> unsampledCalls = new ArrayList<>();

    private List<UnverifiedVotes> unverifiedVotes = new ArrayList<>();
    private int runningVerificationCount;
    private int undecidedCount;
    private int openCallCount;
    private Cancellable hedgeTimer = Cancellable.NONE;
    private @Nullable Cancellable reportTimer;

    /** The time from the round's start to the start of its hedge delay, or null before that. */
    private @Nullable Duration baseLatency;

    private MemberSet skippedMembers = MemberSet.EMPTY;

    private boolean isHedged;
    /** The members because of which the round has hedged. */
    private MemberSet hedgedMembers = MemberSet.EMPTY;

    private boolean hasHedgedTwice;
    private boolean isLastVoteFromHedge;

    /** What all rounds of one receiver share. */
    record Context(
            Environment environment,
            ReceiverOptions options,
            GuarantorClient guarantors,
            CommitteeRegistry registry,
            VoteReporter reporter,
            Counter requestedVotes,
            Counter invalidVotes,
            Counter hedgedRounds) {}

    /** What all rounds of one committee share. */
    record CommitteeState(Committee committee, OperatorSelector selector, HedgeDelay hedgeDelay) {
        CommitteeState(Committee committee, ReceiverOptions options) {
            this(
                    committee,
                    new OperatorSelector(committee.size()),
                    new HedgeDelay(
                            options.minHedgeDelayMillis(),
                            options.maxHedgeDelayMillis(),
                            committee.size(),
                            committee.threshold()));
        }
    }

    /** A request to one member, which each of its shards answers separately. */
    private final class MemberCall {
        final int member;
        final BitSet indexes;
        final long askedNanos = environment.getMonotonicNanos();
        final boolean isHedge = isHedged;
        int unansweredCount;
        int unverifiedRootCount;
        boolean hasFailure;
        boolean isLate;
        double latencyMillis;

        MemberCall(int member, BitSet indexes) {
            this.member = member;
            this.indexes = indexes;
            this.unansweredCount = indexes.cardinality();
        }
    }

    private final class UnverifiedVotes {
        final MemberCall call;
        final VoteAnswer.Votes votes;

        UnverifiedVotes(MemberCall call, VoteAnswer.Votes votes) {
            this.call = call;
            this.votes = votes;
        }
    }

    /** {@code batch} holds the payments of {@code requests}, in the same order. */
    VoteRound(
            Context context,
            CommitteeState state,
            CollectionPurpose purpose,
            List<T> requests,
            VoteBatch batch,
            Duration callTimeout,
            Consumer<List<CollectionResult<T>>> listener) {
        this.context = context;
        this.environment = context.environment;
        this.committee = state.committee;
        this.selector = state.selector;
        this.hedgeDelay = state.hedgeDelay;
        this.purpose = purpose;
        this.batch = batch;
        this.table = new TallyTable<>(requests, committee.threshold());
        this.callTimeout = callTimeout;
        this.listener = listener;
        this.startNanos = environment.getMonotonicNanos();
        this.usedHedgeDelay = hedgeDelay.getDelay();
        this.undecidedCount = requests.size();
    }

    void start() {
        TallyRule rule = createRule();
        MemberSet excluded = rule.getFirstExcluded(table.getTallies());
        if (committee.size() - excluded.size() >= committee.threshold()) {
            int requiredVotes = 0;
            for (VoteTally tally : table.getTallies()) {
                requiredVotes = Math.max(requiredVotes, tally.requiredVotes);
            }
            List<Integer> silentMembers =
                    listSilentMembers(committee.getMembers().subtract(excluded), requiredVotes);
            skippedMembers =
                    toMemberSet(silentMembers.subList(0, Math.max(0, silentMembers.size() - SILENT_SUBSTITUTE_COUNT)));
            OperatorSelector.Selection selection = selector.selectMembers(
                    context.options.askAllGuarantors() ? committee.size() : requiredVotes,
                    excluded.union(toMemberSet(silentMembers)),
                    rule.isCompletion(),
                    startNanos);
            BitSet abandoned = table.findAbandonedIndexes();
            // The requests share one link, and the slowest members decide when the quorum is complete.
            for (int member : selector.sortSlowestFirst(selection.quorum())) {
                askMember(member, batch.getAllIndexes(), abandoned, true);
            }
            selection.probes().stream().forEach(member -> askMember(member, batch.getAllIndexes(), abandoned, false));
            // If too few members answer for a quorum, the others can still complete a refusal.
            scheduleHedge(Duration.ofMillis(2L * context.options.maxHedgeDelayMillis()));
        }
        advanceRound();
    }

    /** Returns the silent members, such as those of a lost site, with the longest silence first. It always leaves enough for a quorum. */
    private List<Integer> listSilentMembers(MemberSet candidates, int requiredVotes) {
        if (candidates.size() <= requiredVotes + SILENT_SUBSTITUTE_COUNT) {
            return List.of();
        }
        long[] silenceMillis = new long[committee.size()];
        candidates.stream()
                .forEach(member -> silenceMillis[member] = context.guarantors.pollSilenceMillis(
                        committee.operators().get(member)));
        return candidates.stream()
                .filter(member -> silenceMillis[member] > 0)
                .boxed()
                .sorted(Comparator.comparingLong(member -> -silenceMillis[member]))
                .limit(candidates.size() - requiredVotes)
                .toList();
    }

    private static MemberSet toMemberSet(List<Integer> members) {
        return members.stream().reduce(MemberSet.EMPTY, MemberSet::with, MemberSet::union);
    }

    private void askMember(int member, BitSet candidateIndexes, BitSet abandonedIndexes, boolean isAwaited) {
        table.updateTallies(candidateIndexes, tally -> tally.addRequest(member, isAwaited));
        BitSet indexes = candidateIndexes;
        if (selector.isSaturated(member) || candidateIndexes.intersects(abandonedIndexes)) {
            BitSet skippedIndexes = (BitSet) candidateIndexes.clone();
            if (!selector.isSaturated(member)) {
                skippedIndexes.and(abandonedIndexes);
            }
            table.updateTallies(skippedIndexes, tally -> tally.addRefusal(member, RefusalCode.OVERLOADED));
            indexes = (BitSet) candidateIndexes.clone();
            indexes.andNot(skippedIndexes);
        }
        if (indexes.isEmpty()) {
            return;
        }
        MemberCall call = new MemberCall(member, indexes);
        unsampledCalls.add(call);
        openCallCount++;
        selector.addOutstandingPayments(member, call.unansweredCount);
        context.requestedVotes.add(call.unansweredCount);
        context.guarantors.requestVotes(
                committee.operators().get(member), batch, indexes, callTimeout, answer -> handleAnswer(call, answer));
    }

    private void handleAnswer(MemberCall call, VoteAnswer answer) {
        int paymentCount = answer.countPayments();
        selector.addOutstandingPayments(call.member, -paymentCount);
        call.unansweredCount -= paymentCount;
        if (call.unansweredCount == 0) {
            call.latencyMillis = getMillisSince(call.askedNanos);
            openCallCount--;
        }
        VoteAnswer.Votes votes = answer.votes();
        if (votes != null) {
            table.updateTallies(votes.tree().getIndexes(), tally -> tally.addUnverifiedVote(call.member));
            unverifiedVotes.add(new UnverifiedVotes(call, votes));
            call.unverifiedRootCount++;
        }
        for (VoteAnswer.Refusals refused : answer.refusals()) {
            call.hasFailure = true;
            table.updateTallies(refused.indexes(), tally -> addRefusal(tally, call.member, refused));
        }
        advanceRound();
    }

    private void addRefusal(VoteTally tally, int member, VoteAnswer.Refusals refused) {
        if (purpose instanceof CollectionPurpose.Completion && !VoteOutcome.isMark(refused.code())) {
            // A completion must outlast an operator that lags, such as one that does not know the committee yet.
            tally.addRefusal(member, RefusalCode.UNAVAILABLE);
        } else if (!refused.code().isRetryable() && !STATE_REFUSALS.contains(refused.code())) {
            // This receiver has verified the payment and its committee, so the operator lies or lags.
            tally.addRefusal(member, RefusalCode.UNAVAILABLE);
        } else {
            Hash namedId = refused.code() == RefusalCode.CONFLICT ? refused.conflictingSpendId() : null;
            // A conflict without a name may be the spend's own coalesced record.
            if (namedId != null || refused.code() == RefusalCode.REVERSED) {
                tally.addContradictor(member);
            }
            tally.hasNamedSpend |= namedId != null && !Statement.RELEASED.equals(namedId);
            tally.addRefusal(member, refused.code());
            notifyIfQuorumAnswered(tally);
        }
    }

    private void notifyIfQuorumAnswered(VoteTally tally) {
        if (!tally.hasQuorumOfAnswers && tally.getFinalAnswerers().size() >= committee.threshold()) {
            tally.hasQuorumOfAnswers = true;
            table.forEachRequest(tally, CertificateRequest::onQuorumAnswered);
        }
    }

    /** Decides what can be decided, and starts whatever the other payments need: a verification, further calls or the hedge delay. */
    private void advanceRound() {
        TallyRule rule = createRule();
        List<CollectionResult<T>> results = new ArrayList<>();
        Map<VoteTally, Integer> memberCountsToAsk = new LinkedHashMap<>();
        boolean needsVerification = false;
        boolean canHedge = false;
        boolean isAwaiting = false;
        for (VoteTally tally : table.getTallies()) {
            if (tally.isDecided()) {
                continue;
            }
            if (rule.tryDecide(tally)) {
                results.addAll(table.createResults(tally));
                continue;
            }
            isAwaiting |= !tally.getAwaited().isEmpty();
            canHedge |= rule.canReplaceAwaited(tally);
            needsVerification |= rule.needsVerification(tally);
            int memberCount = rule.countMembersToAsk(tally);
            if (memberCount > 0) {
                memberCountsToAsk.put(tally, memberCount);
            }
        }
        if (canHedge && baseLatency == null) {
            baseLatency = Duration.ofNanos(environment.getMonotonicNanos() - startNanos);
            scheduleHedge(usedHedgeDelay);
        }
        if (!results.isEmpty()) {
            deliverResults(results);
        }
        if (!memberCountsToAsk.isEmpty()) {
            if (!isAwaiting && baseLatency != null) {
                // The next members get a whole round trip.
                scheduleHedge(baseLatency.plus(usedHedgeDelay));
            }
            askForShortfall(rule, memberCountsToAsk);
            // A saturated member fails at once.
            advanceRound();
        } else if (!unverifiedVotes.isEmpty() && (needsVerification || openCallCount == 0 || isQuorumNear())) {
            verifyVotes();
        } else {
            finishStep();
        }
    }

    /** A worker verifies most votes of a large quorum while the round waits for the slowest members, so that the last votes need none. */
    private boolean isQuorumNear() {
        return undecidedCount > 0
                && unverifiedVotes.size() >= Math.max(MIN_OFFLOADED_ROOTS, committee.threshold() - LAST_VOTE_COUNT);
    }

    private void deliverResults(List<CollectionResult<T>> results) {
        undecidedCount -= results.size();
        if (undecidedCount == 0) {
            if (baseLatency != null && results.getLast().getCertificate() != null) {
                hedgeDelay.recordRound(
                        usedHedgeDelay,
                        Math.max(baseLatency.toNanos() / 1e6, selector.estimateSubstituteLatencyMillis()),
                        isLastVoteFromHedge ? MemberSet.EMPTY : hedgedMembers);
            }
            hedgeTimer.cancel();
            if (openCallCount > 0) {
                // Otherwise a silent surplus member or probe would keep its rank until its call times out.
                hedgeTimer = environment.schedule(usedHedgeDelay, () -> markCallsAsLate(committee.getMembers()));
            }
        }
        listener.accept(results);
    }

    private void verifyVotes() {
        List<UnverifiedVotes> verified = unverifiedVotes;
        unverifiedVotes = new ArrayList<>();
        if (verified.size() < MIN_OFFLOADED_ROOTS) {
            addVerifiedVotes(verified);
            return;
        }
        runningVerificationCount++;
        environment.offload(
                () -> {
                    SignedRoot.verifyAll(
                            verified.stream().map(answer -> answer.votes.root()).toList());
                    return verified;
                },
                _ -> {
                    runningVerificationCount--;
                    addVerifiedVotes(verified);
                });
    }

    private void addVerifiedVotes(List<UnverifiedVotes> verified) {
        for (UnverifiedVotes answer : verified) {
            MemberCall call = answer.call;
            BitSet indexes = answer.votes.tree().getIndexes();
            call.unverifiedRootCount--;
            if (answer.votes.root().verify()) {
                isLastVoteFromHedge = call.isHedge;
                table.updateTallies(indexes, tally -> {
                    tally.addVote(call.member, answer.votes);
                    notifyIfQuorumAnswered(tally);
                });
            } else {
                call.hasFailure = true;
                context.invalidVotes.add(indexes.cardinality());
                table.updateTallies(indexes, tally -> tally.addRefusal(call.member, RefusalCode.UNAVAILABLE));
            }
        }
        advanceRound();
    }

    private void askForShortfall(TallyRule rule, Map<VoteTally, Integer> memberCountsToAsk) {
        int[] ranking = selector.rankMembers(environment.getMonotonicNanos());
        Map<Integer, BitSet> indexesByMember = new LinkedHashMap<>();
        memberCountsToAsk.forEach((tally, memberCount) -> {
            MemberSet unasked = rule.getUnasked(tally);
            // A deadline has no time for a third hedge.
            int requestCount = hasHedgedTwice ? unasked.size() : memberCount;
            for (int rank = 0, chosenCount = 0; chosenCount < requestCount; rank++) {
                if (unasked.contains(ranking[rank])) {
                    indexesByMember
                            .computeIfAbsent(ranking[rank], _ -> new BitSet())
                            .or(tally.indexes);
                    chosenCount++;
                }
            }
        });
        BitSet abandoned = table.findAbandonedIndexes();
        indexesByMember.forEach((member, indexes) -> askMember(member, indexes, abandoned, true));
    }

    private void scheduleHedge(Duration delay) {
        hedgeTimer.cancel();
        hedgeTimer = environment.schedule(delay, this::hedgeLateMembers);
    }

    private void hedgeLateMembers() {
        MemberSet lateMembers = MemberSet.EMPTY;
        for (VoteTally tally : table.getTallies()) {
            MemberSet awaited = tally.getAwaited();
            if (!tally.isDecided() && !awaited.isEmpty()) {
                lateMembers = lateMembers.union(awaited);
                table.forEachRequest(tally, request -> request.onLateMembers(committee, awaited));
                tally.clearAwaited();
            }
        }
        if (baseLatency == null) {
            baseLatency = Duration.ZERO;
        }
        if (!lateMembers.isEmpty()) {
            markCallsAsLate(lateMembers);
            Duration roundAge = Duration.ofNanos(environment.getMonotonicNanos() - startNanos);
            lateMembers.stream()
                    .mapToObj(committee.operators()::get)
                    .forEach(operator -> context.guarantors.recordLateRound(operator, roundAge));
            context.hedgedRounds.add(isHedged ? 0 : 1);
            hasHedgedTwice = isHedged;
            isHedged = true;
            hedgedMembers = hedgedMembers.union(lateMembers);
        }
        // A running verification can still cause further calls.
        if (!lateMembers.isEmpty() || runningVerificationCount > 0) {
            scheduleHedge(baseLatency.plus(usedHedgeDelay));
            advanceRound();
        }
    }

    private void markCallsAsLate(MemberSet members) {
        for (MemberCall call : unsampledCalls) {
            if (call.unansweredCount > 0 && members.contains(call.member)) {
                call.isLate = true;
                selector.recordLateness(call.member, call.askedNanos);
            }
        }
    }

    /** Records latency samples and reports votes when they are due. */
    private void finishStep() {
        if (undecidedCount == 0) {
            unsampledCalls.removeIf(this::tryRecordSample);
        }
        if (openCallCount == 0 && runningVerificationCount == 0) {
            hedgeTimer.cancel();
            reportVotes();
        } else if (reportTimer == null) {
            reportTimer = environment.schedule(REPORT_DELAY, () -> {
                if (!unverifiedVotes.isEmpty()) {
                    verifyVotes();
                }
                reportVotes();
            });
        }
    }

    private boolean tryRecordSample(MemberCall call) {
        if (call.unansweredCount > 0 || call.unverifiedRootCount > 0) {
            return false;
        }
        int failedCount = 0;
        if (call.hasFailure) {
            for (VoteTally tally : table.getTallies()) {
                boolean isFailed = tally.getFaulty().contains(call.member) && tally.indexes.intersects(call.indexes);
                failedCount += isFailed ? tally.indexes.cardinality() : 0;
            }
        }
        selector.recordSample(
                call.member,
                new OperatorSelector.Sample(
                        call.latencyMillis, (double) failedCount / table.countRequests(), call.isLate),
                environment.getMonotonicNanos());
        return true;
    }

    private void reportVotes() {
        if (reportTimer != null) {
            reportTimer.cancel();
            reportTimer = null;
        }
        context.reporter.reportVotes(table);
    }

    private TallyRule createRule() {
        return switch (purpose) {
            case CollectionPurpose.Acceptance _ ->
                new TallyRule(
                        committee,
                        context.registry.getConvictedMembers(committee),
                        context.registry.getRevokedMembers(committee),
                        skippedMembers,
                        false);
            case CollectionPurpose.Completion _ ->
                new TallyRule(committee, MemberSet.EMPTY, MemberSet.EMPTY, skippedMembers, true);
        };
    }

    private double getMillisSince(long nanos) {
        return (environment.getMonotonicNanos() - nanos) / 1e6;
    }
}
