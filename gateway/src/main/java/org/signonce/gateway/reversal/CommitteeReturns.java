package org.signonce.gateway.reversal;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntUnaryOperator;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.api.ledger.ReturnObstacle;
import org.signonce.protocol.api.ledger.ReturnTiming;

/** The reversed spends of one committee that await a round at this gateway. A committee without a quorum thus delays only its own. */
final class CommitteeReturns {
    final DeferredReturns deferredSpends;

    /** Whether k operators have answered the last round. */
    boolean hasQuorum = true;

    /** The last obstacle of the kind {@code OPERATORS}. */
    ReturnObstacle quorumObstacle = new ReturnObstacle(ReturnObstacle.Kind.OPERATORS, MemberSet.EMPTY);

    private final LedgerRouting routing;
    private final long roundIntervalMillis;
    private final SequencedMap<Reversal, ReversedSpend> awaitedSpends = new LinkedHashMap<>();

    /** The budget of the steps since the last round. It is negative while spends from the ledger's list have taken more. */
    private int unusedBudgetCount;

    private long roundDueMillis = Long.MIN_VALUE;

    CommitteeReturns(LedgerRouting routing, ReturnTiming timing, DeferredReturns deferredSpends) {
        this.routing = routing;
        this.roundIntervalMillis = timing.getRoundInterval().toMillis();
        this.deferredSpends = deferredSpends;
    }

    int getSize() {
        return awaitedSpends.size() + deferredSpends.getSize();
    }

    void addReversal(Reversal reversal, ReversedSpend reversed, long nowMillis) {
        maybeRestartInterval(nowMillis);
        if (isAwaited(reversal, nowMillis) && awaitedSpends.size() < ReversalLimits.MAX_OPEN_REQUESTS) {
            reversal.transitionTo(Reversal.State.COMPLETING);
            awaitedSpends.put(reversal, reversed);
        } else {
            deferIfUnreturned(reversal, reversed, nowMillis);
        }
    }

    void deferSpend(ReversedSpend reversed, long nowMillis) {
        maybeRestartInterval(nowMillis);
        deferredSpends.addSpend(routing.getSpendPartition(reversed.signedSpend().spend()), reversed, nowMillis);
    }

    /** The spends of the ledger's list are older than the deferred ones, which get only the rest of the budget. */
    void chargeListedSpends(int spendCount) {
        unusedBudgetCount = getSize() == 0 ? 0 : unusedBudgetCount - spendCount;
    }

    /** Removes the spends that start in a step with {@code budgetCount}, and of each partition at most its limit of deferred ones. */
    List<CompletionRound.Item> takeItems(
            int budgetCount, boolean isOverdue, IntUnaryOperator limitsByPartition, long nowMillis) {
        int availableCount = Math.min(unusedBudgetCount, ReversalLimits.BATCH_SIZE) + budgetCount;
        // Callers that wait get at least half of the budget.
        List<CompletionRound.Item> items =
                takeAwaitedSpends(Math.max(1, Math.clamp(availableCount, budgetCount / 2, budgetCount)), nowMillis);
        unusedBudgetCount = Math.max(-budgetCount, availableCount - items.size());
        int fullRoundCount = Math.min(unusedBudgetCount, deferredSpends.getSize()) / ReversalLimits.BATCH_SIZE;
        boolean isRoundDue = fullRoundCount > 0 || nowMillis >= roundDueMillis || isOverdue || !items.isEmpty();
        if (unusedBudgetCount > 0 && isRoundDue) {
            // A round costs a request at each operator, so the rest of full rounds waits for the next one.
            int count = fullRoundCount > 0 ? fullRoundCount * ReversalLimits.BATCH_SIZE : unusedBudgetCount;
            deferredSpends
                    .takeSpends(count, limitsByPartition)
                    .forEach(spend -> items.add(new CompletionRound.Item(spend, null)));
            unusedBudgetCount -= count;
            roundDueMillis = nowMillis + roundIntervalMillis;
        }
        return items;
    }

    /** After a whole round interval without a round, other spends are unlikely to join the first one, so that does not wait. */
    private void maybeRestartInterval(long nowMillis) {
        if (getSize() == 0) {
            roundDueMillis = nowMillis < roundDueMillis ? nowMillis + roundIntervalMillis : roundDueMillis;
            unusedBudgetCount = 0;
        }
    }

    private static boolean isAwaited(Reversal reversal, long nowMillis) {
        return reversal.needsMarks(nowMillis)
                || ((reversal.key.isCompletion() || reversal.awaitsReturn()) && reversal.hasRequests());
    }

    private void deferIfUnreturned(Reversal reversal, ReversedSpend reversed, long nowMillis) {
        if (reversal.isVoided() && !reversal.isCompleted()) {
            deferSpend(reversed, nowMillis);
        }
    }

    private List<CompletionRound.Item> takeAwaitedSpends(int maxCount, long nowMillis) {
        awaitedSpends.entrySet().removeIf(entry -> {
            boolean isAbandoned = !isAwaited(entry.getKey(), nowMillis);
            if (isAbandoned) {
                entry.getKey().transitionTo(Reversal.State.DECIDED);
                deferIfUnreturned(entry.getKey(), entry.getValue(), nowMillis);
            }
            return isAbandoned;
        });
        List<CompletionRound.Item> items = new ArrayList<>();
        while (items.size() < maxCount && !awaitedSpends.isEmpty()) {
            Map.Entry<Reversal, ReversedSpend> entry = awaitedSpends.pollFirstEntry();
            items.add(new CompletionRound.Item(entry.getValue(), entry.getKey()));
        }
        return items;
    }
}
