package org.signonce.gateway.reversal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.gateway.admission.ReturnBudget;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.ledger.LedgerMethods;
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

    /**
     * The inputs of one partition's spends that may be in rounds. Each may cost the ledger a signature and reads of its history.
     * A saturated ledger divides its time by what callers have outstanding, so with fewer
     * returns than reversals its list would fill.
     */
    private static final int MAX_OPEN_INPUTS = ReversalSubmitter.MAX_BATCHES_IN_FLIGHT * LedgerMethods.MAX_ITEMS;

    /** How many spends of one page are attempted while their committee has no quorum. */
    private static final int MAX_PROBES = 16;

    private record RoundKey(int committeeId, int partition) {}

    private final Environment environment;
    private final CompletionRound.Context roundContext;
    private final ReversalService.Dependencies dependencies;
    private final ReturnBudget budget;
    private final LedgerRouting routing;
    private final List<VoidedSpendPoller> pollers;
    private final ReturnTiming timing;
    private final Map<Integer, CommitteeReturns> returnsByCommittee = new TreeMap<>();
    private final DeferredReturns.SharedMemory memory = new DeferredReturns.SharedMemory();
    private final int[] openInputCountsByPartition;
    private boolean isScheduled;

    SpendCompleter(Environment environment, ReversalService.Dependencies dependencies) {
        this.dependencies = dependencies;
        this.budget = dependencies.budget();
        this.environment = environment;
        LedgerClient ledger = dependencies.ledger();
        roundContext = new CompletionRound.Context(
                environment,
                dependencies.receiver(),
                ledger,
                dependencies.releases(),
                budget,
                dependencies.ledgerUpgrade()::isLedgerUpgraded);
        routing = ledger.getRouting();
        int partitionCount = routing.getPartitionCount();
        timing = budget.getTiming();
        openInputCountsByPartition = new int[partitionCount];
        IntPredicate isOwnPartition = partition -> dependencies.groups().overlapsOwnLane(partition, partitionCount);
        // The other lanes' partitions share one's polls, so that the polls and rounds of a partition do not grow with
        // the lanes.
        int otherCount = (int) IntStream.range(0, partitionCount)
                .filter(isOwnPartition.negate())
                .count();
        pollers = IntStream.range(0, partitionCount)
                .mapToObj(partition -> new VoidedSpendPoller(
                        environment, ledger, budget, partition, isOwnPartition.test(partition) ? 1 : otherCount, this))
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
        getReturns(reversed.signedSpend()).addReversal(reversal, reversed, environment.getMonotonicMillis());
        scheduleStep();
    }

    /**
     * Queues a round for a spend that the ledger has voided but not listed, unless its committee has no quorum or a backlog. A list that is
     * full of other spends thus delays no return. The caller keeps the reversal, because nothing else repeats a round that fails.
     */
    boolean tryQueueUnlistedSpend(ReversedSpend reversed) {
        CommitteeReturns returns = getReturns(reversed.signedSpend());
        if (!returns.hasQuorum || !returns.deferredSpends.isShort()) {
            return false;
        }
        returns.deferSpend(reversed, environment.getMonotonicMillis());
        scheduleStep();
        return true;
    }

    /**
     * Returns how many spends the list of {@code partition} may supply for {@code interval}. The partitions that have a backlog share the
     * budget. A query cannot name committees, so the slowest of those in the backlog counts, unless it has no quorum.
     */
    int computeListedCount(int partition, Duration interval) {
        VoidedSpendPoller ownPoller = pollers.get(partition);
        double weight = pollers.stream()
                .filter(poller -> !ownPoller.getLastPage().hasBacklog()
                        || poller.getLastPage().hasBacklog())
                .mapToDouble(VoidedSpendPoller::getWeight)
                .sum();
        Duration share = Duration.ofNanos((long) (interval.toNanos() / Math.max(1, weight)));
        Set<Integer> committeeIds = ownPoller.getBacklogCommitteeIds().stream()
                .filter(committeeId -> getReturns(committeeId).hasQuorum)
                .collect(Collectors.toCollection(TreeSet::new));
        int count = committeeIds.isEmpty()
                ? streamCounts(returnsByCommittee.isEmpty() ? Set.of(0) : returnsByCommittee.keySet(), share)
                        .max()
                        .orElseThrow()
                : streamCounts(committeeIds, share).min().orElseThrow();
        return Math.min(count, countFreeSlots(partition));
    }

    /** Congestion is reported to the gateway's own lane. Among many lanes, some gateway is nearly always congested. */
    VoidedSpendQuery createQuery(int partition, int maxCount, List<VoidedSpendQuery.Failure> failures) {
        boolean hasQuorum = returnsByCommittee.isEmpty()
                || returnsByCommittee.values().stream().anyMatch(returns -> returns.hasQuorum);
        return new VoidedSpendQuery(
                dependencies.reversalKey().get().getPublicKey(),
                maxCount,
                hasQuorum,
                budget.isCongested() && hasQuorum && pollers.get(partition).getWeight() == 1,
                failures);
    }

    /** Of a committee without a quorum, only the first spends are attempted. The ledger keeps the others back until one of them returns. */
    void handlePage(VoidedSpendPage page, Duration interval) {
        updateBudget();
        List<CompletionRound.Item> items = new ArrayList<>();
        page.spends().stream()
                .map(spend -> new CompletionRound.Item(new ReversedSpend(spend, List.of()), null))
                .collect(
                        Collectors.groupingBy(item -> item.getSpend().committeeId(), TreeMap::new, Collectors.toList()))
                .forEach((committeeId, group) -> {
                    CommitteeReturns returns = getReturns(committeeId);
                    int count = returns.hasQuorum ? group.size() : Math.min(group.size(), MAX_PROBES);
                    returns.chargeListedSpends(count);
                    items.addAll(group.subList(0, count));
                    group.subList(count, group.size()).forEach(item -> onObstacle(item, returns.quorumObstacle));
                });
        startRounds(items, interval);
    }

    @Override
    public void onObstacle(CompletionRound.Item item, ReturnObstacle obstacle) {
        if (obstacle.kind() == ReturnObstacle.Kind.OPERATORS) {
            getReturns(item.getSpend().committeeId()).quorumObstacle = obstacle;
        }
        pollers.get(routing.getSpendPartition(item.getSpend()))
                .reportFailure(item.getSpend().id(), obstacle);
    }

    @Override
    public void onFinished(CompletionRound.Item item, boolean isCompleted) {
        openInputCountsByPartition[routing.getSpendPartition(item.getSpend())] -=
                item.getSpend().inputs().size();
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
    public void onVotesCollected(int committeeId, boolean hasQuorum) {
        getReturns(committeeId).hasQuorum = hasQuorum;
    }

    private CommitteeReturns getReturns(SignedSpend spend) {
        return getReturns(spend.spend().committeeId());
    }

    private CommitteeReturns getReturns(int committeeId) {
        return returnsByCommittee.computeIfAbsent(
                committeeId,
                _ -> new CommitteeReturns(
                        routing,
                        timing,
                        new DeferredReturns(
                                dependencies.networkId(), pollers.size(), timing.getMaxDeferralMillis(), memory)));
    }

    private IntStream streamCounts(Set<Integer> committeeIds, Duration interval) {
        return committeeIds.stream().mapToInt(committeeId -> budget.computeCount(committeeId, interval));
    }

    private Stream<DeferredReturns> streamDeferredSpends() {
        return returnsByCommittee.values().stream().map(returns -> returns.deferredSpends);
    }

    private int countQueuedSpends() {
        return returnsByCommittee.values().stream()
                .mapToInt(CommitteeReturns::getSize)
                .sum();
    }

    private int countFreeSlots(int partition) {
        return Math.max(0, MAX_OPEN_INPUTS - openInputCountsByPartition[partition]);
    }

    private void updateBudget() {
        long nowMillis = environment.getMonotonicMillis();
        var local = new ReturnBudget.Backlog(
                countQueuedSpends(),
                streamDeferredSpends()
                        .mapToLong(spends -> spends.getWaitMillis(nowMillis))
                        .max()
                        .orElse(0),
                memory.getFillRatio());
        List<BacklogEstimator.PartitionList> lists = IntStream.range(0, pollers.size())
                .mapToObj(partition -> new BacklogEstimator.PartitionList(
                        pollers.get(partition).getLastPage(),
                        pollers.get(partition).getWeight() == 1
                                || streamDeferredSpends().anyMatch(spends -> spends.hasSpends(partition))))
                .toList();
        int groupSize = dependencies.groups().getMembership().members().size();
        boolean isAnyGatewayCongested = pollers.stream()
                .filter(poller ->
                        poller.getWeight() == 1 || poller.getLastPage().hasBacklog())
                .anyMatch(poller -> poller.getLastPage().isCongested());
        budget.updateBacklog(
                new BacklogEstimator(timing).estimateBacklog(local, lists, groupSize), isAnyGatewayCongested);
    }

    private void scheduleStep() {
        if (!isScheduled && countQueuedSpends() > 0) {
            isScheduled = true;
            environment.schedule(STEP_INTERVAL, this::runStep);
        }
    }

    private void runStep() {
        isScheduled = false;
        long nowMillis = environment.getMonotonicMillis();
        streamDeferredSpends().forEach(spends -> spends.dropExpired(nowMillis));
        updateBudget();
        // The backlog of one committee must not take all free slots of a partition.
        List<Integer> committeeIds = returnsByCommittee.keySet().stream()
                .filter(committeeId -> getReturns(committeeId).getSize() > 0)
                .sorted(Comparator.comparingInt(
                        committeeId -> getReturns(committeeId).getSize()))
                .toList();
        for (int committeeId : committeeIds) {
            int budgetCount = budget.computeCount(committeeId, STEP_INTERVAL);
            startRounds(
                    getReturns(committeeId).takeItems(budgetCount, budget.isOverdue(), this::countFreeSlots, nowMillis),
                    STEP_INTERVAL);
        }
        scheduleStep();
    }

    /**
     * A round has one committee and one ledger partition, so that neither's outage holds up the others. Simultaneous rounds would delay the
     * payments behind them by the sum of their costs, so they are spread over {@code interval}.
     */
    private void startRounds(List<CompletionRound.Item> items, Duration interval) {
        Map<RoundKey, List<CompletionRound.Item>> itemsByRound = items.stream()
                .collect(Collectors.groupingBy(
                        item -> new RoundKey(item.getSpend().committeeId(), routing.getSpendPartition(item.getSpend())),
                        LinkedHashMap::new,
                        Collectors.toList()));
        itemsByRound.forEach((key, group) -> {
            openInputCountsByPartition[key.partition] += group.stream()
                    .mapToInt(item -> item.getSpend().inputs().size())
                    .sum();
            List<List<CompletionRound.Item>> batches = group.stream()
                    .gather(Gatherers.windowFixed(ReversalLimits.BATCH_SIZE))
                    .toList();
            for (int index = 0; index < batches.size(); index++) {
                List<CompletionRound.Item> batch = batches.get(index);
                environment.schedule(
                        interval.multipliedBy(index).dividedBy(batches.size()),
                        () -> new CompletionRound(roundContext, this, key.committeeId).start(batch));
            }
        });
    }
}
