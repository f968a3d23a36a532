package org.signonce.client.receiver;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
 * delay, it asks the next members for the shortfall. The round goes on after its decisions, until every call has ended, so
 * that late votes reach the watchtowers.
 */
final class VoteRound<T extends CertificateRequest> {
    /** The final refusals that an honest operator can give a valid payment. */
    private static final Set<RefusalCode> STATE_REFUSALS =
            Set.of(RefusalCode.CONFLICT, RefusalCode.LOCK_EXPIRED, RefusalCode.REVERSED);

    /** Votes wait this long for the rest of their round, so that each spend is normally reported once. */
    private static final Duration REPORT_DELAY = Duration.ofMillis(100);

    private final Context context;
    private final Committee committee;
    private final OperatorSelector selector;
    private final HedgeDelay hedgeDelay;
    private final CollectionPurpose purpose;
    private final VoteBatch batch;
    private final int[] allIndexes;
    private final List<VoteTally<T>> tallies;
    private final Duration callTimeout;
    private final Consumer<List<CollectionResult<T>>> listener;
    private final long startNanos;
    private final Duration usedHedgeDelay;

    /** Ended calls, which become latency samples once every payment is decided. */
    private final List<MemberCall> endedCalls = new ArrayList<>();

    private Cancellable hedgeTimer = Cancellable.NONE;
    private @Nullable Cancellable reportTimer;
    private int undecidedCount;
    private int openCallCount;
    private boolean isHedged;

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
                    new HedgeDelay(options.minHedgeDelayMillis(), options.maxHedgeDelayMillis()));
        }
    }

    /** A request to one member, which each of its shards answers separately. */
    private final class MemberCall {
        final int member;
        final int[] indexes;
        final long askedNanos = context.environment.getMonotonicNanos();
        final boolean isHedge = isHedged;
        int answeredCount;
        int voteCount;
        double latencyMillis;

        MemberCall(int member, int[] indexes) {
            this.member = member;
            this.indexes = indexes;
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
        this.committee = state.committee;
        this.selector = state.selector;
        this.hedgeDelay = state.hedgeDelay;
        this.purpose = purpose;
        this.batch = batch;
        this.allIndexes = batch.listIndexes();
        this.tallies = new ArrayList<>(requests.size());
        for (T request : requests) {
            tallies.add(new VoteTally<>(request, committee.threshold()));
        }
        this.callTimeout = callTimeout;
        this.listener = listener;
        this.startNanos = context.environment.getMonotonicNanos();
        this.usedHedgeDelay = hedgeDelay.getDelay();
        this.undecidedCount = tallies.size();
    }

    void start() {
        MemberSet excluded = createRule().excluded();
        if (committee.size() - excluded.size() >= committee.threshold()) {
            int requiredVotes = context.options.askAllGuarantors() ? committee.size() : 0;
            for (VoteTally<T> tally : tallies) {
                requiredVotes = Math.max(requiredVotes, tally.requiredVotes);
            }
            OperatorSelector.Selection selection =
                    selector.selectMembers(requiredVotes, excluded, context.environment.getMonotonicMillis());
            selection.quorum().stream().forEach(member -> askMember(member, allIndexes, true));
            selection.probes().stream().forEach(member -> askMember(member, allIndexes, false));
            hedgeTimer = context.environment.schedule(usedHedgeDelay, this::hedgeLateMembers);
        }
        advanceTallies(allIndexes);
        finishStep();
    }

    private void hedgeLateMembers() {
        MemberSet lateMembers = MemberSet.EMPTY;
        for (VoteTally<T> tally : tallies) {
            if (!tally.isDecided()) {
                lateMembers = lateMembers.union(tally.getAwaited());
                tally.request.onLateMembers(committee, tally.getAwaited());
                tally.clearAwaited();
            }
        }
        if (lateMembers.isEmpty()) {
            return;
        }
        // A silent operator gives no sample of its own until its call times out.
        lateMembers.stream().forEach(member -> selector.recordLateness(member, 2.0 * usedHedgeDelay.toMillis()));
        context.hedgedRounds.add(isHedged ? 0 : 1);
        isHedged = true;
        hedgeTimer = context.environment.schedule(usedHedgeDelay, this::hedgeLateMembers);
        advanceTallies(allIndexes);
        finishStep();
    }

    private void askMember(int member, int[] candidateIndexes, boolean isAwaited) {
        boolean isSaturated = selector.isSaturated(member);
        int[] indexes = new int[candidateIndexes.length];
        int count = 0;
        for (int index : candidateIndexes) {
            VoteTally<T> tally = tallies.get(index);
            tally.addRequest(member, isAwaited);
            if (isSaturated || tally.request.isAbandoned()) {
                tally.addRefusal(member, RefusalCode.OVERLOADED);
            } else {
                indexes[count++] = index;
            }
        }
        if (count == 0) {
            return;
        }
        MemberCall call = new MemberCall(member, count == indexes.length ? indexes : Arrays.copyOf(indexes, count));
        openCallCount++;
        selector.addOutstandingPayments(member, count);
        context.requestedVotes.add(count);
        context.guarantors.requestVotes(
                committee.operators().get(member),
                batch,
                call.indexes,
                callTimeout,
                answer -> handleAnswer(call, answer));
    }

    private void handleAnswer(MemberCall call, VoteAnswer answer) {
        selector.addOutstandingPayments(call.member, -answer.countPayments());
        call.answeredCount += answer.countPayments();
        if (call.answeredCount == call.indexes.length) {
            call.latencyMillis = getMillisSince(call.askedNanos);
            openCallCount--;
            endedCalls.add(call);
        }
        int[] answeredIndexes = Arrays.copyOf(answer.votedIndexes(), answer.countPayments());
        int answeredCount = answer.votedIndexes().length;
        if (answer.root() != null) {
            addVotes(call, answer.root(), answer.votedIndexes());
        }
        for (VoteOutcome.Refused refused : answer.refusals()) {
            addRefusal(call.member, refused);
            answeredIndexes[answeredCount++] = refused.index();
        }
        boolean wasUndecided = undecidedCount > 0;
        advanceTallies(answeredIndexes);
        if (wasUndecided && undecidedCount == 0 && call.voteCount > 0) {
            hedgeDelay.recordRound(usedHedgeDelay, getMillisSince(startNanos), isHedged && !call.isHedge);
        }
        finishStep();
    }

    private void addVotes(MemberCall call, SignedRoot root, int[] votedIndexes) {
        if (root.verify()) {
            call.voteCount += votedIndexes.length;
            for (int leafIndex = 0; leafIndex < votedIndexes.length; leafIndex++) {
                tallies.get(votedIndexes[leafIndex]).addVote(call.member, root.getVote(leafIndex));
            }
        } else {
            context.invalidVotes.add(votedIndexes.length);
            for (int index : votedIndexes) {
                tallies.get(index).addRefusal(call.member, RefusalCode.UNAVAILABLE);
            }
        }
    }

    private void addRefusal(int member, VoteOutcome.Refused refused) {
        VoteTally<T> tally = tallies.get(refused.index());
        if (purpose instanceof CollectionPurpose.Completion && !refused.isMark()) {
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
        }
    }

    /** Decides the payments at {@code indexes} that can be decided, and asks further members for the others' shortfall. */
    private void advanceTallies(int[] indexes) {
        TallyRule rule = createRule();
        List<CollectionResult<T>> decided = new ArrayList<>();
        boolean hasShortfall = false;
        for (int index : indexes) {
            VoteTally<T> tally = tallies.get(index);
            if (tally.isDecided()) {
                continue;
            }
            if (rule.tryDecide(tally)) {
                decided.add(tally.getResult());
            } else {
                hasShortfall |= rule.countMembersToAsk(tally) > 0;
            }
        }
        undecidedCount -= decided.size();
        if (!decided.isEmpty()) {
            listener.accept(decided);
        }
        if (hasShortfall) {
            askForShortfall(rule, indexes);
            // A saturated member fails at once.
            advanceTallies(indexes);
        }
    }

    private void askForShortfall(TallyRule rule, int[] indexes) {
        int[] remainingCounts = new int[indexes.length];
        Arrays.setAll(remainingCounts, position -> rule.countMembersToAsk(tallies.get(indexes[position])));
        int[] memberIndexes = new int[indexes.length];
        for (int member : selector.rankMembers()) {
            int count = 0;
            for (int position = 0; position < indexes.length; position++) {
                if (remainingCounts[position] > 0
                        && rule.getUnasked(tallies.get(indexes[position])).contains(member)) {
                    remainingCounts[position]--;
                    memberIndexes[count++] = indexes[position];
                }
            }
            askMember(member, Arrays.copyOf(memberIndexes, count), true);
        }
    }

    /** Records latency samples and reports votes when they are due. */
    private void finishStep() {
        if (undecidedCount == 0) {
            hedgeTimer.cancel();
            endedCalls.forEach(this::recordSample);
            endedCalls.clear();
        }
        if (openCallCount == 0) {
            reportVotes();
        } else if (reportTimer == null) {
            reportTimer = context.environment.schedule(REPORT_DELAY, this::reportVotes);
        }
    }

    private void recordSample(MemberCall call) {
        int failedCount = 0;
        if (call.voteCount < call.indexes.length) {
            for (int index : call.indexes) {
                failedCount += tallies.get(index).getFaulty().contains(call.member) ? 1 : 0;
            }
        }
        selector.recordSample(call.member, call.latencyMillis, (double) failedCount / tallies.size());
    }

    private void reportVotes() {
        if (reportTimer != null) {
            reportTimer.cancel();
            reportTimer = null;
        }
        context.reporter.reportVotes(tallies);
    }

    private TallyRule createRule() {
        return switch (purpose) {
            case CollectionPurpose.Acceptance _ ->
                new TallyRule(committee, context.registry.getConvictedMembers(committee), false);
            case CollectionPurpose.Completion _ -> new TallyRule(committee, MemberSet.EMPTY, true);
        };
    }

    private double getMillisSince(long nanos) {
        return (context.environment.getMonotonicNanos() - nanos) / 1e6;
    }
}
