package org.signonce.gateway.lane;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.admission.AdmissionControl;
import org.signonce.gateway.lane.LaneMethods.GatewayState;
import org.signonce.gateway.payment.Authorizer;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Passes each reversal to the gateway of its lane, where it shares a round of votes with the lane's other reversals. A return must not
 * depend on any particular gateway, so this one also serves a reversal that the lane fails or delays. A repeated reversal has no effect.
 */
public final class ReversalForwarder {
    /** Exceeds the usual time until a reversal is final. */
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);

    /** The lane's gateway answers within 2 s, and the rest is for the batching and the round trip. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(2_300);

    /** A member counts as working for this long after an answer that shows it. */
    private static final long WORKING_MILLIS = 2_000;

    /** Further reversals go to this gateway's own queue, which has fair shares and refuses the excess. */
    private static final int MAX_FORWARDS = 1 << 14;

    private final Environment environment;
    private final LaneRouter router;
    private final Authorizer authorizer;
    private final SettlementService settlements;
    private final AdmissionControl admission;
    private final ReversalBatcher batcher;

    /** For each member, the time until which it is known to get the ledger's receipts. */
    private final Map<Endpoint, Long> workingUntilMillisByMember = new HashMap<>();

    private int forwardCount;

    public ReversalForwarder(
            Environment environment,
            LaneRouter router,
            Authorizer authorizer,
            SettlementService settlements,
            AdmissionControl admission) {
        this.admission = admission;
        this.environment = environment;
        this.router = router;
        this.authorizer = authorizer;
        this.settlements = settlements;
        this.batcher = new ReversalBatcher(environment, REQUEST_TIMEOUT.plus(HEDGE_DELAY));
    }

    /** Has the contract of {@link SettlementService#reverseTaps}. */
    public void reverseTaps(List<NamedReversal> reversals, Consumer<List<SettlementOutcome>> callback) {
        Map<Endpoint, List<Integer>> indexesByMember = new LinkedHashMap<>();
        for (int index = 0; index < reversals.size(); index++) {
            Endpoint member = selectMember(reversals.get(index));
            if (member != null) {
                indexesByMember.computeIfAbsent(member, _ -> new ArrayList<>()).add(index);
                forwardCount++;
            }
        }
        if (indexesByMember.isEmpty()) {
            settlements.reverseTaps(reversals, callback);
        } else {
            new Request(reversals, callback).start(indexesByMember);
        }
    }

    private @Nullable Endpoint selectMember(NamedReversal reversal) {
        Spend spend = reversal.request().signedSpend().spend();
        boolean isForwarded = !router.isOwnKey(spend.partitionKey())
                && forwardCount < MAX_FORWARDS
                // The reversals of an overloaded lane's failed taps would keep it overloaded.
                && !admission.isSaturated()
                && router.hasReadyMember(spend.partitionKey(), List.of())
                && authorizer.checkPayeeWithoutLease(reversal.request().credential(), spend)
                        instanceof Validation.Valid;
        return isForwarded ? router.selectMember(spend.partitionKey(), List.of()) : null;
    }

    /** The reversals of one client's request. */
    private final class Request {
        private final List<NamedReversal> reversals;
        private final Consumer<List<SettlementOutcome>> callback;
        private final SettlementOutcome[] outcomes;
        private final BitSet decidedIndexes = new BitSet();
        private final BitSet forwardedIndexes = new BitSet();
        private final BitSet localIndexes = new BitSet();

        /** Unlike {@code forwardedIndexes}, this keeps an index after its call has ended. */
        private final BitSet sentIndexes = new BitSet();

        private Cancellable timer = Cancellable.NONE;
        private boolean isFinished;

        Request(List<NamedReversal> reversals, Consumer<List<SettlementOutcome>> callback) {
            this.reversals = reversals;
            this.callback = callback;
            this.outcomes = new SettlementOutcome[reversals.size()];
            Arrays.fill(outcomes, SettlementOutcome.ofRefusal(RefusalCode.UNAVAILABLE));
        }

        void start(Map<Endpoint, List<Integer>> indexesByMember) {
            indexesByMember.forEach(this::forwardReversals);
            timer = environment.schedule(HEDGE_DELAY, () -> {
                timer = environment.schedule(REQUEST_TIMEOUT.minus(HEDGE_DELAY), this::finish);
                // If the ledger is the cause of the delay, a second submission would only add to it.
                long nowMillis = environment.getMonotonicMillis();
                indexesByMember.forEach((member, indexes) -> {
                    if (nowMillis >= workingUntilMillisByMember.getOrDefault(member, Long.MIN_VALUE)) {
                        serveLocally(indexes.stream().mapToInt(Integer::intValue));
                    }
                });
            });
            serveLocally(IntStream.range(0, outcomes.length).filter(index -> !forwardedIndexes.get(index)));
        }

        private void forwardReversals(Endpoint member, List<Integer> indexes) {
            indexes.forEach(forwardedIndexes::set);
            indexes.forEach(sentIndexes::set);
            List<NamedReversal> forwarded = indexes.stream().map(reversals::get).toList();
            long startMillis = environment.getMonotonicMillis();
            batcher.forwardReversals(member, forwarded, answers -> {
                forwardCount -= indexes.size();
                indexes.forEach(forwardedIndexes::clear);
                if (!answers.isEmpty()) {
                    if (answers.stream()
                            .anyMatch(answer -> answer.isReversed() || answer.refusal() == RefusalCode.OVERLOADED)) {
                        workingUntilMillisByMember.put(member, environment.getMonotonicMillis() + WORKING_MILLIS);
                    }
                    // A later refusal is that of a slow ledger, which already has the reversal.
                    if (environment.getMonotonicMillis() - startMillis < HEDGE_DELAY.toMillis()
                            && answers.stream().anyMatch(answer -> answer.refusal() == RefusalCode.OVERLOADED)) {
                        router.recordOverload(member);
                    }
                    recordOutcomes(indexes, answers);
                } else {
                    router.recordState(member, GatewayState.UNAVAILABLE);
                }
                serveLocally(indexes.stream().mapToInt(Integer::intValue));
            });
        }

        /** Skips the {@code candidateIndexes} that are decided or have been served here. */
        private void serveLocally(IntStream candidateIndexes) {
            List<Integer> indexes = candidateIndexes
                    .filter(index -> !decidedIndexes.get(index) && !localIndexes.get(index))
                    .boxed()
                    .toList();
            if (!isFinished && !indexes.isEmpty()) {
                indexes.forEach(localIndexes::set);
                settlements.reverseTaps(indexes.stream().map(reversals::get).toList(), answers -> {
                    for (int position = 0; position < indexes.size(); position++) {
                        int index = indexes.get(position);
                        recordOutcome(index, answers.get(position), !forwardedIndexes.get(index));
                    }
                });
            }
        }

        private void recordOutcomes(List<Integer> indexes, List<SettlementOutcome> answers) {
            for (int position = 0; position < indexes.size(); position++) {
                int index = indexes.get(position);
                SettlementOutcome answer = answers.get(position);
                recordOutcome(index, answer, answer.refusal() == RefusalCode.OVERLOADED && !localIndexes.get(index));
            }
        }

        /** A retryable {@code outcome} decides its reversal only if {@code isLastAttempt}. */
        private void recordOutcome(int index, SettlementOutcome outcome, boolean isLastAttempt) {
            if (decidedIndexes.get(index)) {
                return;
            }
            // The other attempt may have reversed the payment before the key's revocation.
            boolean isUncertain = outcome.refusal() == RefusalCode.UNAUTHENTICATED
                    && sentIndexes.get(index)
                    && localIndexes.get(index);
            outcomes[index] = isUncertain ? SettlementOutcome.ofRefusal(RefusalCode.UNAVAILABLE) : outcome;
            decidedIndexes.set(index, isLastAttempt || !outcomes[index].isRetryable());
            if (decidedIndexes.cardinality() == outcomes.length) {
                finish();
            }
        }

        private void finish() {
            if (!isFinished) {
                isFinished = true;
                timer.cancel();
                callback.accept(List.of(outcomes));
            }
        }
    }
}
