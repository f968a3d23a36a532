package org.signonce.gateway.reversal;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.ReversalBatch;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Takes reversals from QUEUED to the ledger's answer. Those of all requests share one batch per ledger partition. */
final class ReversalSubmitter {
    /** Covers a round trip of 200 ms at the full rate, and lets batches pass one whose answer is lost. */
    static final int MAX_BATCHES_IN_FLIGHT = 8;

    /** Queries of amounts. Each waits for the ledger's disk and mirror, and many more would expire in its queue. */
    private static final int MAX_QUERIES_IN_FLIGHT = 8;

    /** A partition is slow while a batch has waited this long for its answer. */
    private static final long SLOW_BATCH_MILLIS = 1_000;

    /** A partition is responsive for this long after a receipt. */
    private static final long RESPONSIVE_MILLIS = 2_000;

    /** A batch is expected to take at most this multiple of the last one's latency. */
    private static final int LATENCY_MARGIN = 2;

    /** The longest time between two batches. */
    private static final Duration MAX_DELAY = Duration.ofMillis(800);

    private final Environment environment;
    private final ReversalService.Dependencies dependencies;
    private final ReversalTable table;
    private final SpendCompleter completer;
    private final Map<Integer, PartitionQueue> queuesByPartition = new HashMap<>();

    /** A reversal that is QUEUED or SUBMITTING. */
    private static final class Item {
        final Reversal reversal;
        final ReversedSpend reversed;
        final SignedSpend signedSpend;
        final long queuedMillis;
        SettlementOutcome outcome = SettlementOutcome.ofState(SettlementOutcome.State.UNKNOWN);

        Item(Reversal reversal, ReversedSpend reversed, long queuedMillis) {
            this.queuedMillis = queuedMillis;
            this.reversal = reversal;
            this.reversed = reversed;
            this.signedSpend = reversed.signedSpend();
        }

        boolean isCompletion() {
            return reversal.key.isCompletion();
        }

        /** A decision does not tell the refunded amount, and a completion has no decision. */
        boolean needsDetails() {
            return outcome.refusal() == null && (isCompletion() || LedgerOutcomes.ordersRepayment(outcome));
        }
    }

    /** One operation for each item. */
    private record Submission(List<Item> items, List<SignedOperation> operations) {}

    ReversalSubmitter(
            Environment environment,
            ReversalService.Dependencies dependencies,
            ReversalTable table,
            SpendCompleter completer) {
        this.environment = environment;
        this.dependencies = dependencies;
        this.table = table;
        this.completer = completer;
    }

    /** Returns false if the ledger's list has no space for the payee of {@code reversed}. */
    boolean tryAdmit(ReversedSpend reversed, long nowMillis) {
        return getQueue(reversed).tryAdmit(reversed.signedSpend().spend(), nowMillis);
    }

    boolean isPartitionSlow(ReversedSpend reversed, long nowMillis) {
        Long oldestMillis = getQueue(reversed).batchStartsMillis.peekFirst();
        return oldestMillis != null && nowMillis - oldestMillis >= SLOW_BATCH_MILLIS;
    }

    /** Returns whether this gateway still gets receipts from the partition of {@code reversed}, however late. */
    boolean isPartitionResponsive(ReversedSpend reversed, long nowMillis) {
        return nowMillis < getQueue(reversed).responsiveUntilMillis;
    }

    void queueReversal(Reversal reversal, ReversedSpend reversed) {
        PartitionQueue queue = getQueue(reversed);
        queue.itemsByReversal.put(reversal, new Item(reversal, reversed, environment.getMonotonicMillis()));
        queue.scheduleBatch();
    }

    /** Forgets a reversal that is QUEUED. */
    void cancelReversal(Reversal reversal, ReversedSpend reversed) {
        getQueue(reversed).itemsByReversal.remove(reversal);
        table.removeReversal(reversal);
    }

    private PartitionQueue getQueue(ReversedSpend reversed) {
        int partition = dependencies
                .ledger()
                .getRouting()
                .getSpendPartition(reversed.signedSpend().spend());
        return queuesByPartition.computeIfAbsent(partition, PartitionQueue::new);
    }

    /** Runs on a worker thread. A forged spend must not make this gateway refuse its valid copy. */
    private Submission signOperations(List<Item> items, boolean acceptsBatch) {
        @Nullable RefusalCode[] refusals = new RefusalCode[items.size()];
        SpendValidator.checkOwnerSignatures(
                items.stream().map(item -> item.signedSpend).toList(), refusals);
        for (int index = 0; index < refusals.length; index++) {
            RefusalCode refusal = refusals[index];
            if (refusal != null) {
                items.get(index).outcome = SettlementOutcome.ofRefusal(refusal);
            }
        }
        List<Item> submitted = items.stream()
                .filter(item -> !item.isCompletion() && item.outcome.refusal() == null)
                .toList();
        SigningKey key = dependencies.reversalKey().get();
        if (acceptsBatch && submitted.size() > 1 && submitted.stream().allMatch(item -> item.reversal.isListed)) {
            List<SignedSpend> spends =
                    submitted.stream().map(item -> item.signedSpend).toList();
            return new Submission(submitted, ReversalBatch.signReversals(dependencies.networkId(), spends, key));
        }
        List<SignedOperation> operations = submitted.stream()
                .<Operation>map(item -> item.reversal.isListed
                        ? new Operation.ReverseSigned(item.signedSpend)
                        : new Operation.Reverse(item.signedSpend.spend()))
                .map(operation -> SignedOperation.sign(dependencies.networkId(), operation, 0, key))
                .toList();
        return new Submission(submitted, operations);
    }

    private void submitOperations(Submission submission, Runnable onDecided) {
        List<Item> items = submission.items;
        // The ledger may apply a reversal whose receipt is lost, so it counts from its submission.
        dependencies.recentReversals().addSubmitted(listSpends(items));
        dependencies.ledger().submitOperations(submission.operations, result -> {
            List<SettlementOutcome> outcomes =
                    LedgerOutcomes.translateResult(result, items.size(), ReversalSubmitter::translateDecision);
            for (int index = 0; index < items.size(); index++) {
                Item item = items.get(index);
                item.outcome = outcomes.get(index);
                if (item.outcome.refusal() == RefusalCode.REVERSAL_KEY_UNREGISTERED) {
                    dependencies
                            .merchants()
                            .refreshRegistration(
                                    item.signedSpend.spend().payee().key());
                }
            }
            dependencies
                    .recentReversals()
                    .addReceipts(listSpends(items.stream()
                            .filter(item -> item.outcome.isReversed())
                            .toList()));
            onDecided.run();
        });
    }

    private void fetchDetails(List<Item> items, Runnable onFetched) {
        dependencies.ledger().getSpendDetails(listSpends(items), result -> {
            for (int index = 0; index < items.size(); index++) {
                Item item = items.get(index);
                if (result instanceof CallResult.Success<List<SpendDetails>>(List<SpendDetails> details)) {
                    SettlementOutcome status = LedgerOutcomes.fromDetails(details.get(index));
                    item.outcome = item.isCompletion() ? status : LedgerOutcomes.addAmounts(item.outcome, status);
                    if (item.isCompletion() && details.get(index).status().certificate() != null) {
                        item.reversal.recordCompletion();
                    }
                } else {
                    item.outcome = LedgerOutcomes.UNAVAILABLE;
                }
            }
            onFetched.run();
        });
    }

    private void finishBatch(List<Item> items) {
        for (Item item : items) {
            item.reversal.recordOutcome(item.outcome);
            if (item.reversal.isVoided() && !item.isCompletion()) {
                dependencies.budget().recordVoidedSpend();
            }
            if (!item.outcome.isReversed()) {
                table.removeReversal(item.reversal);
            } else if (!item.reversal.isCompleted()) {
                completer.queueReversal(item.reversal, item.reversed);
            }
            item.reversal.notifyListeners();
        }
    }

    /** The ledger has voided a spend that exceeds its list's limit, so the caller must repeat its request until the spend is listed. */
    private static SettlementOutcome translateDecision(Decision decision) {
        return decision.outcome() == Outcome.LIMIT_EXCEEDED
                ? SettlementOutcome.ofRefusal(RefusalCode.OVERLOADED)
                : LedgerOutcomes.fromDecision(decision);
    }

    private static List<Spend> listSpends(List<Item> items) {
        return items.stream().map(item -> item.signedSpend.spend()).toList();
    }

    /** The reversals of one ledger partition, whose outage must not hold up the others. */
    private final class PartitionQueue {
        private final int partition;
        private final SequencedMap<Reversal, Item> itemsByReversal = new LinkedHashMap<>();
        private final Map<Integer, ListingLimiter> listingsByCommittee = new HashMap<>();
        private final Backoff backoff = new Backoff(ReversalLimits.BATCH_INTERVAL, MAX_DELAY, environment.getRandom());

        /** Of the batches in flight, oldest first. */
        private final ArrayDeque<Long> batchStartsMillis = new ArrayDeque<>();

        private final ArrayDeque<Item> itemsAwaitingDetails = new ArrayDeque<>();
        private int queryCount;
        private long nextBatchMillis = environment.getMonotonicMillis();
        private long responsiveUntilMillis = Long.MIN_VALUE;
        private long lastLatencyMillis;
        private boolean isScheduled;

        PartitionQueue(int partition) {
            this.partition = partition;
        }

        void scheduleBatch() {
            if (!isScheduled && !itemsByReversal.isEmpty() && batchStartsMillis.size() < MAX_BATCHES_IN_FLIGHT) {
                isScheduled = true;
                long delayMillis = Math.max(0, nextBatchMillis - environment.getMonotonicMillis());
                environment.schedule(Duration.ofMillis(delayMillis), this::startBatch);
            }
        }

        /** Only a spend that the ledger has voided adds a limiter, so their number is bounded by that of the committees. */
        boolean tryAdmit(Spend spend, long nowMillis) {
            ListingLimiter listings = listingsByCommittee.get(spend.committeeId());
            return listings == null || listings.tryAdmit(spend.payee().key(), nowMillis);
        }

        private void recordListing(Item item) {
            boolean isUnlisted = item.outcome.refusal() == RefusalCode.OVERLOADED;
            if (item.isCompletion() || !(isUnlisted || item.outcome.isReversed())) {
                return;
            }
            Spend spend = item.signedSpend.spend();
            ListingLimiter listings =
                    listingsByCommittee.computeIfAbsent(spend.committeeId(), _ -> new ListingLimiter());
            if (isUnlisted && !completer.tryQueueUnlistedSpend(item.reversed)) {
                listings.recordRefusal(spend.payee().key());
            } else {
                listings.recordListing(spend.payee().key());
            }
        }

        private void recordAnswer(List<Item> items) {
            long nowMillis = environment.getMonotonicMillis();
            items.forEach(this::recordListing);
            if (items.stream().anyMatch(item -> item.outcome.isReversed())) {
                responsiveUntilMillis = nowMillis + RESPONSIVE_MILLIS;
                backoff.reset();
            } else if (items.stream().anyMatch(item -> item.outcome.equals(LedgerOutcomes.UNAVAILABLE))) {
                nextBatchMillis = nowMillis + backoff.nextDelay().toMillis();
            }
        }

        /**
         * Removes the oldest reversals whose receipts can precede the timeout of their requests, and fills the batch with the newest of the
         * others. A caller repeats a request that has timed out, often at another gateway, which submits the reversal again.
         */
        private List<Item> takeBatch(long nowMillis) {
            long maxWaitMillis = ReversalLimits.REQUEST_TIMEOUT.toMillis() - LATENCY_MARGIN * lastLatencyMillis;
            List<Item> queued = List.copyOf(itemsByReversal.values());
            int staleCount = (int) queued.stream()
                    .takeWhile(item -> nowMillis - item.queuedMillis > maxWaitMillis)
                    .count();
            int endIndex = Math.min(queued.size(), staleCount + LedgerMethods.MAX_ITEMS);
            List<Item> items = List.copyOf(queued.subList(Math.max(0, endIndex - LedgerMethods.MAX_ITEMS), endIndex));
            for (Item item : items) {
                itemsByReversal.remove(item.reversal);
                item.reversal.transitionTo(Reversal.State.SUBMITTING);
            }
            return items;
        }

        /** The receipt has decided the money, so no batch waits for the amounts that some answers also need. */
        private void finishItems(List<Item> items) {
            List<Item> answered = new ArrayList<>();
            for (Item item : items) {
                if (!item.needsDetails()) {
                    answered.add(item);
                } else if (itemsAwaitingDetails.size() < ReversalLimits.MAX_OPEN_REQUESTS) {
                    itemsAwaitingDetails.add(item);
                } else {
                    item.outcome = LedgerOutcomes.UNAVAILABLE;
                    answered.add(item);
                }
            }
            startQueries();
            finishBatch(answered);
        }

        private void startQueries() {
            while (queryCount < MAX_QUERIES_IN_FLIGHT && !itemsAwaitingDetails.isEmpty()) {
                List<Item> items = Stream.generate(itemsAwaitingDetails::remove)
                        .limit(Math.min(itemsAwaitingDetails.size(), LedgerMethods.MAX_QUERY_ITEMS))
                        .toList();
                queryCount++;
                fetchDetails(items, () -> {
                    queryCount--;
                    startQueries();
                    finishBatch(items);
                });
            }
        }

        private void startBatch() {
            long nowMillis = environment.getMonotonicMillis();
            isScheduled = false;
            // At a slow ledger the batches spread over its latency, so that no request times out while it waits for a
            // free one.
            long latencyMillis = batchStartsMillis.isEmpty() ? 0 : nowMillis - batchStartsMillis.getFirst();
            nextBatchMillis = nowMillis
                    + Math.clamp(latencyMillis / 4, ReversalLimits.BATCH_INTERVAL.toMillis(), MAX_DELAY.toMillis());
            List<Item> items = takeBatch(nowMillis);
            batchStartsMillis.addLast(nowMillis);
            Runnable onAnswered = () -> {
                batchStartsMillis.removeFirstOccurrence(nowMillis);
                lastLatencyMillis = environment.getMonotonicMillis() - nowMillis;
                recordAnswer(items);
                finishItems(items);
                scheduleBatch();
            };
            boolean acceptsBatch = dependencies.ledgerUpgrade().acceptsReversalBatch(partition);
            environment.offload(
                    () -> signOperations(items, acceptsBatch), submission -> submitOperations(submission, onAnswered));
            scheduleBatch();
        }
    }
}
