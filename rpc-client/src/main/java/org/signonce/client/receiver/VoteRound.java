package org.signonce.client.receiver;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.guarantor.ReversalProof;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;

/**
 * Collects the votes for one batch of valid payments of one committee.
 *
 * <p>It asks the best-ranked quorum first, unless configured to ask everyone. The other operators are asked for a
 * payment as soon as one operator fails it (after a conflict, once all that were asked have answered), and for all undecided payments after the hedge delay. The round goes on
 * after its decisions, until every call has ended, so that late votes reach the watchtowers.
 */
final class VoteRound<T extends CertificateRequest> {
    /** Votes wait this long for the rest of their round, so that each spend is normally reported once. */
    private static final Duration REPORT_DELAY = Duration.ofMillis(100);

    private final Context context;
    private final Committee committee;
    private final CollectionPurpose purpose;
    private final List<VoteTally<T>> tallies;
    private final Duration callTimeout;
    private final Consumer<List<CollectionResult<T>>> listener;
    /** The number of payments that each member has been asked for and has not answered. */
    private final int[] outstandingCounts;

    private Cancellable hedgeTimer = Cancellable.NONE;
    private @Nullable Cancellable reportTimer;
    private int undecidedCount;

    /** What all rounds of one receiver share. */
    record Context(
            Environment environment,
            GuarantorClient guarantors,
            OperatorSelector selector,
            CommitteeRegistry registry,
            VoteReporter reporter,
            Counter requestedVotes,
            Counter invalidVotes,
            Counter hedgedRounds) {}

    VoteRound(
            Context context,
            Committee committee,
            CollectionPurpose purpose,
            List<T> requests,
            Duration callTimeout,
            Consumer<List<CollectionResult<T>>> listener) {
        this.context = context;
        this.committee = committee;
        this.purpose = purpose;
        this.tallies = new ArrayList<>(requests.size());
        for (T request : requests) {
            tallies.add(new VoteTally<>(request, committee.threshold()));
        }
        this.callTimeout = callTimeout;
        this.listener = listener;
        this.outstandingCounts = new int[committee.size()];
        this.undecidedCount = tallies.size();
    }

    void start() {
        TallyRule rule = createRule();
        int[] ranking = context.selector.rankMembers(committee, rule.excludedMask());
        int firstQuorumSize = 0;
        for (VoteTally<T> tally : tallies) {
            firstQuorumSize = Math.max(firstQuorumSize, rule.getRequiredVotes(tally));
        }
        List<PublicKey> firstQuorum = new ArrayList<>();
        for (int rank = 0; rank < ranking.length && ranking.length >= committee.threshold(); rank++) {
            PublicKey operator = committee.operators().get(ranking[rank]);
            if (context.selector.selectOperator(operator, rank < firstQuorumSize)) {
                askMember(ranking[rank], tallies);
            }
            if (rank < firstQuorumSize) {
                firstQuorum.add(operator);
            }
        }
        OperatorSelector.HedgeDelays delays = context.selector.beginRound(firstQuorum);
        hedgeTimer = context.environment.schedule(Duration.ofMillis(delays.earlyMillis()), () -> hedgeEarly(delays));
        advance(tallies);
    }

    private void hedgeEarly(OperatorSelector.HedgeDelays delays) {
        if (context.selector.tryAcquireEarlyHedge()) {
            hedge(delays.earlyMillis());
        } else {
            hedgeTimer = context.environment.schedule(
                    Duration.ofMillis(delays.lateMillis() - delays.earlyMillis()), () -> hedge(delays.lateMillis()));
        }
    }

    private void hedge(long delayMillis) {
        context.hedgedRounds.increment();
        for (int member = 0; member < committee.size(); member++) {
            if (outstandingCounts[member] > 0) {
                // A silent operator gives no sample of its own until its call times out.
                getStatistics(member).recordLatency(2.0 * delayMillis);
            }
        }
        askOtherMembers(tallies);
        advance(tallies);
    }

    private void askOtherMembers(List<VoteTally<T>> candidates) {
        int excludedMask = createRule().excludedMask();
        for (int member = 0; member < committee.size(); member++) {
            int memberBit = 1 << member;
            List<VoteTally<T>> unasked = new ArrayList<>();
            for (VoteTally<T> tally : candidates) {
                if (((tally.askedMask | excludedMask) & memberBit) == 0 && !tally.isDecided()) {
                    unasked.add(tally);
                }
            }
            askMember(member, unasked);
        }
    }

    private void askMember(int member, List<VoteTally<T>> candidates) {
        OperatorSelector.Statistics statistics = getStatistics(member);
        List<VoteTally<T>> asked = new ArrayList<>(candidates.size());
        List<Payment> payments = new ArrayList<>(candidates.size());
        for (VoteTally<T> tally : candidates) {
            tally.askedMask |= 1 << member;
            if (statistics.isSaturated() || tally.request.isAbandoned()) {
                tally.addRefusal(member, RefusalCode.OVERLOADED);
            } else {
                asked.add(tally);
                payments.add(tally.request.getPayment());
            }
        }
        if (asked.isEmpty()) {
            return;
        }
        outstandingCounts[member] += asked.size();
        statistics.addOutstandingPayments(asked.size());
        context.requestedVotes.add(asked.size());
        long askedNanos = context.environment.getMonotonicNanos();
        PublicKey operator = committee.operators().get(member);
        Consumer<List<VoteOutcome>> callback = outcomes -> handleOutcomes(member, asked, outcomes, askedNanos);
        switch (purpose) {
            case CollectionPurpose.Completion(List<ReversalProof> proofs) ->
                context.guarantors.markReversed(operator, payments, proofs, callTimeout, callback);
            case CollectionPurpose.Acceptance _ ->
                context.guarantors.requestVotes(operator, payments, callTimeout, callback);
        }
    }

    private void handleOutcomes(int member, List<VoteTally<T>> asked, List<VoteOutcome> outcomes, long askedNanos) {
        OperatorSelector.Statistics statistics = getStatistics(member);
        outstandingCounts[member] -= outcomes.size();
        statistics.addOutstandingPayments(-outcomes.size());
        List<VoteTally<T>> answered = new ArrayList<>(outcomes.size());
        boolean hasVote = false;
        for (VoteOutcome outcome : outcomes) {
            VoteTally<T> tally = asked.get(outcome.index());
            answered.add(tally);
            switch (outcome) {
                case VoteOutcome.Voted voted
                when voted.vote().verify() -> {
                    tally.addVote(member, voted.vote());
                    hasVote = true;
                }
                case VoteOutcome.Voted _ -> {
                    context.invalidVotes.increment();
                    tally.addRefusal(member, RefusalCode.UNAVAILABLE);
                }
                // A completion must outlast an operator that lags, such as one that does not know the committee yet.
                case VoteOutcome.Refused refused
                when purpose instanceof CollectionPurpose.Completion && !refused.isMark() ->
                    tally.addRefusal(member, RefusalCode.UNAVAILABLE);
                case VoteOutcome.Refused refused -> {
                    tally.contradictionCount += refused.conflictingSpendId() == null ? 0 : 1;
                    tally.addRefusal(member, refused.code());
                }
            }
        }
        if (hasVote) {
            statistics.recordAnswer((context.environment.getMonotonicNanos() - askedNanos) / 1e6);
        }
        advance(answered);
    }

    /** Decides what can be decided, asks further operators where one has failed, and reports votes when due. */
    private void advance(List<VoteTally<T>> changed) {
        TallyRule rule = createRule();
        int committeeMask = (int) ((1L << committee.size()) - 1);
        List<CollectionResult<T>> decided = new ArrayList<>();
        List<VoteTally<T>> failing = new ArrayList<>();
        for (VoteTally<T> tally : changed) {
            if (tally.isDecided()) {
                continue;
            }
            if (rule.tryDecide(tally)) {
                decided.add(tally.getResult());
            } else if ((tally.failedMask | (tally.askedMask & rule.excludedMask())) != 0
                    && (tally.askedMask | rule.excludedMask()) != committeeMask
                    && !awaitsRacedAnswers(tally)) {
                failing.add(tally);
            }
        }
        undecidedCount -= decided.size();
        if (undecidedCount == 0) {
            hedgeTimer.cancel();
        }
        if (!decided.isEmpty()) {
            listener.accept(decided);
        }
        if (failing.isEmpty()) {
            scheduleReport();
        } else {
            askOtherMembers(failing);
            advance(failing);
        }
    }

    /**
     * After a conflict, the answers that are still due may rule a quorum out. Waiting for them, at most until the hedge
     * delay, also puts a shard's raced payments into one further request instead of one per answer.
     */
    private static boolean awaitsRacedAnswers(VoteTally<?> tally) {
        return tally.hasConflict && (tally.askedMask & ~(tally.votedMask | tally.failedMask)) != 0;
    }

    private void scheduleReport() {
        if (Arrays.stream(outstandingCounts).allMatch(count -> count == 0)) {
            reportVotes();
            recordFailureRatios();
        } else if (reportTimer == null) {
            reportTimer = context.environment.schedule(REPORT_DELAY, this::reportVotes);
        }
    }

    private void reportVotes() {
        if (reportTimer != null) {
            reportTimer.cancel();
            reportTimer = null;
        }
        context.reporter.reportVotes(tallies);
    }

    /** A final refusal counts against an operator only if the others certified the spend. */
    private void recordFailureRatios() {
        for (int member = 0; member < committee.size(); member++) {
            int askedCount = 0;
            int failedCount = 0;
            for (VoteTally<T> tally : tallies) {
                int ignoredRefusalMask = tally.getCertificate() == null ? tally.finalRefusalMask : 0;
                askedCount += (tally.askedMask >> member) & 1;
                failedCount += ((tally.failedMask & ~ignoredRefusalMask) >> member) & 1;
            }
            if (askedCount > 0) {
                getStatistics(member).recordFailureRatio((double) failedCount / tallies.size());
            }
        }
    }

    private TallyRule createRule() {
        return switch (purpose) {
            case CollectionPurpose.Acceptance _ ->
                new TallyRule(committee, context.registry.getConvictedMask(committee), false);
            case CollectionPurpose.Completion _ -> new TallyRule(committee, 0, true);
        };
    }

    private OperatorSelector.Statistics getStatistics(int member) {
        return context.selector.getStatistics(committee.operators().get(member));
    }
}
