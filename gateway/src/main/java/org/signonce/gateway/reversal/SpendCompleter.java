package org.signonce.gateway.reversal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.gateway.admission.ReturnBudget;
import org.signonce.protocol.api.ledger.ReturnObstacle;
import org.signonce.protocol.api.ledger.ReturnTiming;
import org.signonce.protocol.api.ledger.VoidedSpendPage;
import org.signonce.protocol.api.ledger.VoidedSpendQuery;
import org.signonce.runtime.Environment;

/**
 * Starts the {@link CompletionRound}s of a gateway: at once for a caller that waits, and within the {@link ReturnBudget} for the other spends
 * that it has voided. Whatever that leaves unreturned, here or at any other gateway of the acquirer, comes back through the ledger's list.
 */
final class SpendCompleter implements CompletionRound.Listener {
    /** The budget is spent in steps of this length, and a caller waits this long for others to share its round. */
    private static final Duration STEP_INTERVAL = Duration.ofMillis(200);

    /** The spends of one partition that may be in rounds. A slow ledger thus gets fewer requests instead of a queue of them. */
    private static final int MAX_OPEN_SPENDS = 4_096;

    private record RoundKey(int committeeId, int partition) {}

    private final Environment environment;
    private final CompletionRound.Context roundContext;
    private final ReversalService.Dependencies dependencies;
    private final ReturnBudget budget;
    private final LedgerRouting routing;
    private final List<VoidedSpendPoller> pollers;
    private final ReturnTiming timing;
    private final SequencedMap<Reversal, ReversedSpend> awaitedSpends = new LinkedHashMap<>();
    private final DeferredReturns deferredSpends;
    private final int[] openCountsByPartition;
    private boolean isScheduled;

    /** The budget of the steps since the last round. */
    private int unusedBudgetCount;

    private long roundDueMillis = Long.MIN_VALUE;

    private boolean reachesQuorum = true;

    SpendCompleter(Environment environment, ReversalService.Dependencies dependencies) {
        this.dependencies = dependencies;
        this.budget = dependencies.budget();
        this.environment = environment;
        LedgerClient ledger = dependencies.ledger();
        roundContext = new CompletionRound.Context(
                environment, dependencies.receiver(), ledger, dependencies.releases(), budget);
        routing = ledger.getRouting();
        int partitionCount = routing.getPartitionCount();
        timing = budget.getTiming();
        deferredSpends = new DeferredReturns(dependencies.networkId(), partitionCount, timing.getMaxDeferralMillis());
        openCountsByPartition = new int[partitionCount];
        IntPredicate isOwnPartition = partition -> dependencies.groups().overlapsOwnLane(partition, partitionCount);
        // The other lanes' partitions share one's polls, so that the polls and rounds of a partition do not grow with
        // the lanes.
        int otherCount = (int) IntStream.range(0, partitionCount)
                .filter(isOwnPartition.negate())
                .count();
        pollers = IntStream.range(0, partitionCount)
                .mapToObj(partition -> new VoidedSpendPoller(
                        environment, ledger, timing, partition, isOwnPartition.test(partition) ? 1 : otherCount, this))
                .toList();
    }

    void start() {
        pollers.forEach(VoidedSpendPoller::start);
    }

    int countListedSpends() {
        return pollers.stream()
                .mapToInt(poller -> poller.getLastPage().listedCount())
                .sum();
    }

    /** Queues a round for {@code reversal}, which is DECIDED. A spend that had settled needs one only if a caller waits for its marks. */
    void queueReversal(Reversal reversal, ReversedSpend reversed) {
        long nowMillis = environment.getMonotonicMillis();
        if (awaitedSpends.isEmpty() && deferredSpends.getSize() == 0) {
            // After a whole round interval without a round, other spends are unlikely to join this one.
            if (nowMillis < roundDueMillis) {
                roundDueMillis = nowMillis + timing.getRoundInterval().toMillis();
            }
            unusedBudgetCount = 0;
        }
        if (isAwaited(reversal, nowMillis) && awaitedSpends.size() < ReversalLimits.MAX_OPEN_REQUESTS) {
            reversal.transitionTo(Reversal.State.COMPLETING);
            awaitedSpends.put(reversal, reversed);
        } else {
            deferSpend(reversal, reversed, nowMillis);
        }
        scheduleStep();
    }

    /** Returns the query of {@code partition} for the next {@code interval}. The partitions that have a backlog share the budget. */
    VoidedSpendQuery createQuery(
            int partition, boolean hasBacklog, Duration interval, List<VoidedSpendQuery.Failure> failures) {
        double weight = pollers.stream()
                .filter(poller -> !hasBacklog || poller.getLastPage().hasBacklog())
                .mapToDouble(VoidedSpendPoller::getWeight)
                .sum();
        int count = budget.computeCount(Duration.ofNanos((long) (interval.toNanos() / Math.max(1, weight))));
        return new VoidedSpendQuery(
                dependencies.reversalKey().get().getPublicKey(),
                Math.min(Math.min(count, countFreeSlots(partition)), VoidedSpendPage.MAX_SPENDS),
                reachesQuorum,
                budget.isCongested() && reachesQuorum,
                failures);
    }

    void handlePage(VoidedSpendPage page) {
        updateBudget();
        startRounds(page.spends().stream()
                .map(spend -> new CompletionRound.Item(new ReversedSpend(spend, List.of()), null))
                .toList());
    }

    @Override
    public void onObstacle(CompletionRound.Item item, ReturnObstacle obstacle) {
        pollers.get(routing.getSpendPartition(item.getSpend()))
                .reportFailure(item.getSpend().id(), obstacle);
    }

    @Override
    public void onFinished(CompletionRound.Item item, boolean isCompleted) {
        openCountsByPartition[routing.getSpendPartition(item.getSpend())]--;
        Reversal reversal = item.reversal();
        if (reversal == null) {
            return;
        }
        if (isCompleted) {
            reversal.recordCompletion();
        }
        reversal.transitionTo(Reversal.State.DECIDED);
        if (reversal.needsMarks(environment.getMonotonicMillis())) {
            queueReversal(reversal, item.reversed());
        }
        reversal.notifyListeners();
    }

    @Override
    public void onVotesCollected(boolean hasQuorum) {
        reachesQuorum = hasQuorum;
    }

    /** The pages of a partition that is polled less often may be seconds old. */
    private Stream<VoidedSpendPage> streamFreshPages() {
        return pollers.stream().filter(poller -> poller.getWeight() == 1).map(VoidedSpendPoller::getLastPage);
    }

    private int countBacklogs() {
        return (int) streamFreshPages().filter(VoidedSpendPage::hasBacklog).count();
    }

    private static boolean isAwaited(Reversal reversal, long nowMillis) {
        return reversal.needsMarks(nowMillis)
                || ((reversal.key.isCompletion() || reversal.awaitsReturn()) && reversal.hasRequests());
    }

    private void deferSpend(Reversal reversal, ReversedSpend reversed, long nowMillis) {
        if (reversal.isVoided() && !reversal.isCompleted()) {
            deferredSpends.addSpend(
                    routing.getSpendPartition(reversed.signedSpend().spend()), reversed, nowMillis);
        }
    }

    private int countFreeSlots(int partition) {
        return Math.max(0, MAX_OPEN_SPENDS - openCountsByPartition[partition]);
    }

    private void updateBudget() {
        var local = new ReturnBudget.Backlog(
                deferredSpends.getSize() + awaitedSpends.size(),
                deferredSpends.getWaitMillis(environment.getMonotonicMillis()),
                deferredSpends.getFillRatio());
        List<BacklogEstimator.PartitionList> lists = IntStream.range(0, pollers.size())
                .mapToObj(partition -> new BacklogEstimator.PartitionList(
                        pollers.get(partition).getLastPage(),
                        pollers.get(partition).getWeight() == 1 || deferredSpends.hasSpends(partition)))
                .toList();
        int groupSize = dependencies.groups().getMembership().members().size();
        budget.updateBacklog(
                new BacklogEstimator(timing).estimateBacklog(local, lists, groupSize),
                streamFreshPages().anyMatch(VoidedSpendPage::isCongested));
    }

    private void scheduleStep() {
        if (!isScheduled && (!awaitedSpends.isEmpty() || deferredSpends.getSize() > 0)) {
            isScheduled = true;
            environment.schedule(STEP_INTERVAL, this::runStep);
        }
    }

    /** The spends of a backlog on the ledger's list are older than the deferred ones, so they get the budget first. */
    private void runStep() {
        isScheduled = false;
        long nowMillis = environment.getMonotonicMillis();
        deferredSpends.dropExpired(nowMillis);
        updateBudget();
        boolean hasBacklog = countBacklogs() > 0;
        int budgetCount = budget.computeCount(STEP_INTERVAL.dividedBy(hasBacklog ? 2 : 1));
        List<CompletionRound.Item> items = takeAwaitedSpends(Math.max(1, budgetCount), nowMillis);
        unusedBudgetCount = hasBacklog
                ? 0
                : Math.max(0, Math.min(unusedBudgetCount, ReversalLimits.BATCH_SIZE) + budgetCount - items.size());
        boolean isRoundFull = Math.min(unusedBudgetCount, deferredSpends.getSize()) >= ReversalLimits.BATCH_SIZE;
        boolean isRoundDue = isRoundFull || nowMillis >= roundDueMillis || budget.isOverdue() || !items.isEmpty();
        if (unusedBudgetCount > 0 && isRoundDue) {
            deferredSpends
                    .takeSpends(unusedBudgetCount, this::countFreeSlots)
                    .forEach(spend -> items.add(new CompletionRound.Item(spend, null)));
            unusedBudgetCount = 0;
            roundDueMillis = nowMillis + timing.getRoundInterval().toMillis();
        }
        startRounds(items);
        scheduleStep();
    }

    private List<CompletionRound.Item> takeAwaitedSpends(int maxCount, long nowMillis) {
        awaitedSpends.entrySet().removeIf(entry -> {
            boolean isAbandoned = !isAwaited(entry.getKey(), nowMillis);
            if (isAbandoned) {
                entry.getKey().transitionTo(Reversal.State.DECIDED);
                deferSpend(entry.getKey(), entry.getValue(), nowMillis);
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

    /** A round has one committee and one ledger partition, so that neither's outage holds up the others. */
    private void startRounds(List<CompletionRound.Item> items) {
        Map<RoundKey, List<CompletionRound.Item>> itemsByRound = items.stream()
                .collect(Collectors.groupingBy(
                        item -> new RoundKey(item.getSpend().committeeId(), routing.getSpendPartition(item.getSpend())),
                        LinkedHashMap::new,
                        Collectors.toList()));
        itemsByRound.forEach((key, group) -> {
            openCountsByPartition[key.partition] += group.size();
            List<List<CompletionRound.Item>> batches = group.stream()
                    .gather(Gatherers.windowFixed(ReversalLimits.BATCH_SIZE))
                    .toList();
            // Simultaneous rounds would delay the payments behind them by the sum of their costs.
            for (int index = 0; index < batches.size(); index++) {
                List<CompletionRound.Item> batch = batches.get(index);
                environment.schedule(
                        STEP_INTERVAL.multipliedBy(index).dividedBy(batches.size()),
                        () -> new CompletionRound(roundContext, this).start(batch));
            }
        });
    }
}
