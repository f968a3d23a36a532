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
import org.signonce.protocol.api.ledger.VoidedSpendPage;
import org.signonce.protocol.api.ledger.VoidedSpendQuery;
import org.signonce.runtime.Environment;

/**
 * Starts the {@link CompletionRound}s of a gateway. Its own new reversals get one at once if it has the capacity. Whatever that leaves
 * unreturned, here or at any other gateway of the acquirer, comes back through the ledger's list.
 */
final class SpendCompleter implements CompletionRound.Listener {
    /** Reversals that arrive within this time share a round, whose fixed cost exceeds that of dozens of spends. */
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(600);

    /** The same if a caller waits for the round, or if a full round is queued. */
    private static final Duration SHORT_ROUND_INTERVAL = Duration.ofMillis(200);

    /** A later round would overlap with that of the gateway to which the ledger gives the spend next. */
    private static final long MAX_WAIT_MILLIS = 800;

    private record QueuedSpend(ReversedSpend reversed, long deadlineMillis) {}

    private record RoundKey(int committeeId, int partition) {}

    private final Environment environment;
    private final CompletionRound.Context roundContext;
    private final ReversalService.Dependencies dependencies;
    private final ReturnBudget budget;
    private final LedgerRouting routing;
    private final List<VoidedSpendPoller> pollers;
    private final SequencedMap<Reversal, QueuedSpend> queue = new LinkedHashMap<>();
    private boolean isScheduled;
    private boolean hasAwaitedReversal;
    private long roundDueMillis;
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
        IntPredicate isOwnPartition = partition -> dependencies.groups().overlapsOwnLane(partition, partitionCount);
        // The other lanes' partitions share one's polls, so that the polls and rounds of a partition do not grow with
        // the lanes.
        Duration otherInterval = VoidedSpendPoller.POLL_INTERVAL.multipliedBy(IntStream.range(0, partitionCount)
                .filter(isOwnPartition.negate())
                .count());
        pollers = IntStream.range(0, partitionCount)
                .mapToObj(partition -> new VoidedSpendPoller(
                        environment,
                        ledger,
                        partition,
                        isOwnPartition.test(partition) ? VoidedSpendPoller.POLL_INTERVAL : otherInterval,
                        this))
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

    /** Queues a round for {@code reversal}, which is DECIDED. Unless a caller waits for it, the older spends of a backlog go first. */
    void queueReversal(Reversal reversal, ReversedSpend reversed) {
        long nowMillis = environment.getMonotonicMillis();
        boolean isAwaited = isAwaited(reversal, nowMillis);
        if (queue.size() < ReversalLimits.MAX_OPEN_REQUESTS && (isAwaited || countBacklogs() == 0)) {
            roundDueMillis = queue.isEmpty() ? nowMillis + ROUND_INTERVAL.toMillis() : roundDueMillis;
            hasAwaitedReversal |= isAwaited;
            reversal.transitionTo(Reversal.State.COMPLETING);
            queue.put(reversal, new QueuedSpend(reversed, nowMillis + MAX_WAIT_MILLIS));
            scheduleRounds();
        }
    }

    /** Returns a poller's query for the next {@code interval}. The partitions that have a backlog share the budget. */
    VoidedSpendQuery createQuery(boolean hasBacklog, Duration interval, List<VoidedSpendQuery.Failure> failures) {
        double weight = pollers.stream()
                .filter(poller -> !hasBacklog || poller.getLastPage().hasBacklog())
                .mapToDouble(VoidedSpendPoller::getWeight)
                .sum();
        int count = budget.computeCount(Duration.ofNanos((long) (interval.toNanos() / Math.max(1, weight))));
        return new VoidedSpendQuery(
                dependencies.reversalKey().get().getPublicKey(),
                Math.min(count, VoidedSpendPage.MAX_SPENDS),
                reachesQuorum,
                budget.isCongested() && reachesQuorum,
                failures);
    }

    void handlePage(VoidedSpendPage page) {
        budget.updateBacklog(
                pollers.stream()
                        .mapToLong(poller -> poller.getLastPage().backlogMillis())
                        .max()
                        .orElse(0),
                streamFreshPages().anyMatch(VoidedSpendPage::isCongested));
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

    private void scheduleRounds() {
        if (!isScheduled && !queue.isEmpty()) {
            isScheduled = true;
            environment.schedule(SHORT_ROUND_INTERVAL, this::startQueuedRounds);
        }
    }

    private void startQueuedRounds() {
        isScheduled = false;
        long nowMillis = environment.getMonotonicMillis();
        if (!hasAwaitedReversal && nowMillis < roundDueMillis && queue.size() < ReversalLimits.BATCH_SIZE) {
            scheduleRounds();
            return;
        }
        queue.entrySet().removeIf(entry -> {
            boolean isExpired = entry.getValue().deadlineMillis < nowMillis && !isAwaited(entry.getKey(), nowMillis);
            if (isExpired) {
                entry.getKey().transitionTo(Reversal.State.DECIDED);
            }
            return isExpired;
        });
        int maxCount = Math.max(1, budget.computeCount(SHORT_ROUND_INTERVAL.dividedBy(countBacklogs() > 0 ? 2 : 1)));
        List<CompletionRound.Item> items = new ArrayList<>();
        while (items.size() < maxCount && !queue.isEmpty()) {
            Map.Entry<Reversal, QueuedSpend> entry = queue.pollFirstEntry();
            items.add(new CompletionRound.Item(entry.getValue().reversed, entry.getKey()));
        }
        hasAwaitedReversal &= !queue.isEmpty();
        startRounds(items);
        scheduleRounds();
    }

    /** A round has one committee and one ledger partition, so that neither's outage holds up the others. */
    private void startRounds(List<CompletionRound.Item> items) {
        Map<RoundKey, List<CompletionRound.Item>> itemsByRound = items.stream()
                .collect(Collectors.groupingBy(
                        item -> new RoundKey(item.getSpend().committeeId(), routing.getSpendPartition(item.getSpend())),
                        LinkedHashMap::new,
                        Collectors.toList()));
        itemsByRound
                .values()
                .forEach(group -> group.stream()
                        .gather(Gatherers.windowFixed(ReversalLimits.BATCH_SIZE))
                        .forEach(batch -> new CompletionRound(roundContext, this).start(batch)));
    }
}
