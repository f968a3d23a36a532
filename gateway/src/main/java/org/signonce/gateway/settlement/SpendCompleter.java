package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.outbox.Outbox;
import org.signonce.gateway.outbox.OutboxEntry;
import org.signonce.gateway.payment.AdmissionControl;
import org.signonce.gateway.settlement.CompletionBatch.ReversedSpend;
import org.signonce.protocol.Committee;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;

/**
 * Takes reversals from STORING to FINISHED: has the guarantors mark their spends, and submits the certificates of voided
 * ones, so that the ledger returns their amounts to the owners long before the fallback time.
 */
final class SpendCompleter implements Outbox.Processor {
    /** Reversals that arrive within this time share a round, whose fixed cost exceeds that of dozens of spends. */
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(200);

    /** Exceeds the time between two failed rounds of one reversal. */
    private static final long STALL_MEMORY_MILLIS = 4_000;

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);

    /** With those of both peers and all their reversals in memory, this many entries fit in the index of the outbox. */
    private static final int MAX_DEFERRED_BATCHES = 1 << 16;

    /** A gateway also holds copies of both peers' entries, so three such shares must leave space. */
    private static final int CONTESTED_SHARE_DIVISOR = 4;

    private final Environment environment;
    private final NetworkId networkId;
    private final CompletionRound.Context roundContext;
    private final Outbox outbox;
    private final AdmissionControl admission;
    private final ReversalTable table;
    private final Map<Integer, CommitteeWorker> workersByCommittee = new HashMap<>();

    /** Read one at a time, because a takeover may bring any number. */
    private final ArrayDeque<OutboxEntry> inheritedEntries = new ArrayDeque<>();

    private final ArrayDeque<Reversal.StoredBatch> deferredBatches = new ArrayDeque<>();

    /** The batches that have a contested reversal in memory. */
    private final Set<Reversal.StoredBatch> contestedBatches = new LinkedHashSet<>();

    private int inheritedCount;
    private boolean isProbing;
    private long stalledUntilMillis = Long.MIN_VALUE;

    SpendCompleter(
            NetworkId networkId,
            CompletionRound.Context roundContext,
            Outbox outbox,
            AdmissionControl admission,
            ReversalTable table) {
        this.environment = roundContext.environment();
        this.networkId = networkId;
        this.roundContext = roundContext;
        this.outbox = outbox;
        this.admission = admission;
        this.table = table;
    }

    void start() {
        outbox.start(this);
        reloadPeriodically();
    }

    /**
     * Prepares for new reversals. Races during an operator's outage must not fill the outbox, which would block every honest reversal.
     * The owner's wallet can ask for an abandoned completion again.
     */
    void reclaimSpace() {
        abandonDeferredBatches(outbox.isHalfFull() ? 0 : MAX_DEFERRED_BATCHES);
    }

    @Override
    public void processEntry(OutboxEntry entry) {
        inheritedEntries.addLast(entry);
        if (inheritedEntries.size() == 1) {
            loadInheritedEntry();
        }
    }

    /** A gateway that reaches no quorum or no ledger, or cannot store certificates, may be the only one. */
    @Override
    public boolean isStalled() {
        return environment.getMonotonicMillis() < stalledUntilMillis
                || roundContext.certificates().isDiskStalled();
    }

    /** Returns whether there is capacity for work that anonymous callers ask for, which must not delay reversals. */
    boolean hasSpareCapacity(int committeeId) {
        CommitteeWorker worker = workersByCommittee.get(committeeId);
        return !isSpaceLow() && (worker == null || worker.getBacklogCount() < ReversalLimits.MAX_ANONYMOUS_BACKLOG);
    }

    /** Stores reversals that have the ledger's receipt, and queues them once they are durable on two gateways. */
    void storeReversals(List<Reversal> reversals) {
        Map<Integer, List<Reversal>> reversalsByCommittee = reversals.stream()
                .collect(Collectors.groupingBy(reversal -> reversal.committeeId, TreeMap::new, Collectors.toList()));
        for (List<Reversal> group : reversalsByCommittee.values()) {
            group.stream()
                    .gather(Gatherers.windowFixed(CompletionBatch.MAX_SPENDS))
                    .forEach(this::storeBatch);
        }
    }

    /** Moves {@code reversal} to WAITING for its first round. */
    void queueReversal(Reversal reversal) {
        addToQueue(reversal);
        reversal.transitionToWaiting();
    }

    /** Finishes {@code reversal} if it is a finality check that awaits its round. */
    void cancelFinalityCheck(Reversal reversal) {
        if (getWorker(reversal).getQueue(reversal).removeFinalityCheck(reversal)) {
            finishReversal(reversal, false);
        }
    }

    private void storeBatch(List<Reversal> reversals) {
        byte[] payload =
                new CompletionBatch(reversals.stream().map(Reversal::getSpend).toList()).encode();
        OutboxEntry entry = outbox.appendRetained(reversals.getFirst().committeeId, payload, isDurable -> {
            for (Reversal reversal : reversals) {
                if (isDurable) {
                    queueReversal(reversal);
                } else {
                    reversal.recordOutcome(LedgerOutcomes.UNAVAILABLE);
                    finishReversal(reversal, false);
                }
            }
        });
        Reversal.StoredBatch batch = new Reversal.StoredBatch(entry);
        reversals.forEach(reversal -> reversal.transitionToStoring(batch));
    }

    /** An inherited reversal answers no request, because its entry may have only one copy. */
    private void loadInheritedEntry() {
        if (inheritedCount >= ReversalLimits.MAX_REVERSALS) {
            environment.schedule(ROUND_INTERVAL, this::loadInheritedEntry);
            return;
        }
        Reversal.StoredBatch batch = new Reversal.StoredBatch(inheritedEntries.getFirst());
        readSpends(List.of(batch.entry), spends -> {
            for (ReversedSpend spend : spends) {
                addToQueue(Reversal.createInherited(spend, roundContext.ledger().getRouting(), batch));
            }
            inheritedCount += spends.size();
            inheritedEntries.removeFirst();
            if (!inheritedEntries.isEmpty()) {
                loadInheritedEntry();
            }
        });
    }

    /** Passes the spends of the intact {@code entries} to {@code callback} in any order, after this call unless there is no entry. */
    private void readSpends(List<OutboxEntry> entries, Consumer<List<ReversedSpend>> callback) {
        if (entries.isEmpty()) {
            callback.accept(List.of());
        }
        List<byte[]> payloads = new ArrayList<>();
        int[] remainingCount = {entries.size()};
        Runnable onRead = () -> {
            if (--remainingCount[0] == 0) {
                environment.offload(
                        () -> payloads.stream()
                                .flatMap(bytes -> CompletionBatch.CODEC.decode(networkId, bytes).spends().stream())
                                .toList(),
                        callback);
            }
        };
        for (OutboxEntry entry : entries) {
            outbox.readPayload(
                    entry,
                    payload -> {
                        payloads.add(payload);
                        onRead.run();
                    },
                    onRead);
        }
    }

    private void addToQueue(Reversal reversal) {
        CommitteeWorker worker = getWorker(reversal);
        worker.getQueue(reversal).addReversal(reversal);
        worker.scheduleRounds();
    }

    private void finishReversal(Reversal reversal, boolean isCompleted) {
        Reversal.StoredBatch batch = reversal.getStoredBatch();
        addContestedCount(reversal, -1);
        if (batch != null && --batch.unfinishedCount == 0 && !batch.isAbandoned) {
            if (batch.deferredCount > 0) {
                deferredBatches.addLast(batch);
            } else {
                outbox.release(batch.entry);
                // The reloads double with each round once the operators are back.
                reloadDeferredBatches(reversal.isInherited() ? 2 : 0);
            }
        }
        roundContext.forwarders().forEach(forwarder -> forwarder.removeReversal(reversal));
        inheritedCount -= reversal.isInherited() ? 1 : 0;
        table.finishReversal(reversal, isCompleted);
    }

    private void addContestedCount(Reversal reversal, int change) {
        Reversal.StoredBatch batch = reversal.getStoredBatch();
        if (batch != null && reversal.isContested()) {
            batch.contestedCount += change;
            if (batch.contestedCount > 0) {
                contestedBatches.add(batch);
            } else {
                contestedBatches.remove(batch);
            }
        }
    }

    private void reloadPeriodically() {
        if (outbox.isFull()) {
            abandonContestedBatches();
        }
        reloadDeferredBatches(1);
        environment.schedule(RELOAD_INTERVAL, this::reloadPeriodically);
    }

    private void reloadDeferredBatches(int maxCount) {
        for (int count = Math.min(maxCount, deferredBatches.size()); count > 0; count--) {
            processEntry(deferredBatches.removeFirst().entry);
        }
    }

    private void abandonDeferredBatches(int keptCount) {
        while (deferredBatches.size() > keptCount) {
            abandonBatch(deferredBatches.removeFirst());
        }
    }

    /**
     * Abandons the largest entries that hold only contested reversals, while the outbox is full and they exceed their share. It does not wait
     * for a new reversal, because the copies fill the peers' outboxes too, and a gateway that is not ready may get no request.
     */
    private void abandonContestedBatches() {
        List<Reversal.StoredBatch> batches = Stream.concat(deferredBatches.stream(), contestedBatches.stream())
                .filter(batch -> !batch.isAbandoned && batch.contestedCount == batch.unfinishedCount)
                .sorted(Comparator.comparingInt(batch -> -batch.entry.getPayloadBytes()))
                .toList();
        long excessBytes = batches.stream()
                        .mapToLong(batch -> batch.entry.getPayloadBytes())
                        .sum()
                - outbox.getLimitBytes() / CONTESTED_SHARE_DIVISOR;
        for (Reversal.StoredBatch batch : batches) {
            if (excessBytes > 0 && outbox.isFull()) {
                excessBytes -= batch.entry.getPayloadBytes();
                abandonBatch(batch);
            }
        }
        deferredBatches.removeIf(batch -> batch.isAbandoned);
        workersByCommittee.values().stream()
                .flatMap(worker -> worker.queuesByPartition.values().stream())
                .flatMap(queue -> queue.pollAbandoned().stream())
                .toList()
                .forEach(reversal -> finishReversal(reversal, false));
    }

    private void abandonBatch(Reversal.StoredBatch batch) {
        batch.isAbandoned = true;
        roundContext
                .getAbandonedCounter(RefusalCode.QUORUM_UNAVAILABLE)
                .add(batch.deferredCount + batch.unfinishedCount);
        outbox.release(batch.entry);
    }

    /** Operators that answer but cannot vote would fail a peer too, so they cause no stall. */
    private void updateStall(Reversal reversal, @Nullable Obstacle obstacle) {
        Committee committee = roundContext.receiver().getRegistry().findCommittee(reversal.committeeId);
        if (obstacle == null) {
            stalledUntilMillis = reversal.obstacle == null ? stalledUntilMillis : Long.MIN_VALUE;
        } else if (obstacle.equals(Obstacle.LEDGER)) {
            stalledUntilMillis = environment.getMonotonicMillis() + STALL_MEMORY_MILLIS;
        } else if (!reversal.isMarked() && !isProbing && committee != null) {
            isProbing = true;
            roundContext
                    .receiver()
                    .getGuarantors()
                    .countReachableOperators(committee, reversal.partitionKey, PROBE_TIMEOUT, reachableCount -> {
                        isProbing = false;
                        if (reachableCount < committee.threshold()) {
                            stalledUntilMillis = environment.getMonotonicMillis() + STALL_MEMORY_MILLIS;
                        }
                    });
        }
    }

    private boolean isSpaceLow() {
        return outbox.isHalfFull() || table.isNearlyFull() || inheritedCount >= ReversalLimits.MAX_REVERSALS;
    }

    private CommitteeWorker getWorker(Reversal reversal) {
        return workersByCommittee.computeIfAbsent(reversal.committeeId, _ -> new CommitteeWorker());
    }

    /** Runs the rounds of one committee. A round has one ledger partition, so that neither's outage holds up the others. */
    private final class CommitteeWorker {
        /** In the order of their turns. */
        private final SequencedMap<Integer, CompletionQueue> queuesByPartition = new LinkedHashMap<>();

        private final CompletionWindow window = new CompletionWindow(environment, admission);
        private boolean isScheduled;

        CompletionQueue getQueue(Reversal reversal) {
            return queuesByPartition.computeIfAbsent(reversal.ledgerPartition, _ -> new CompletionQueue());
        }

        int getBacklogCount() {
            return queuesByPartition.values().stream()
                    .mapToInt(CompletionQueue::getBacklogCount)
                    .sum();
        }

        void scheduleRounds() {
            if (!isScheduled && !queuesByPartition.values().stream().allMatch(CompletionQueue::isEmpty)) {
                isScheduled = true;
                environment.schedule(window.getFreeCount() > 0 ? ROUND_INTERVAL : ReversalLimits.BATCH_INTERVAL, () -> {
                    startRounds();
                    isScheduled = false;
                    scheduleRounds();
                });
            }
        }

        private void startRounds() {
            long nowMillis = environment.getMonotonicMillis();
            for (int partition : List.copyOf(queuesByPartition.keySet())) {
                CompletionQueue queue = Objects.requireNonNull(queuesByPartition.get(partition));
                if (isSpaceLow()) {
                    deferExcessReversals(queue);
                }
                queue.releaseProbes(nowMillis);
                while (roundContext.certificates().isWritable()) {
                    List<Reversal> reversals =
                            queue.pollDue(Math.min(ReversalLimits.BATCH_SIZE, window.getFreeCount()));
                    if (reversals.isEmpty()) {
                        break;
                    }
                    queuesByPartition.putLast(partition, queue);
                    startRound(reversals);
                }
            }
        }

        private void startRound(List<Reversal> reversals) {
            CompletionRound round =
                    new CompletionRound(roundContext, window.acquireSlot(reversals.size()), this::handleResult);
            Map<Reversal.Key, ReversedSpend> spendsByKey = new HashMap<>();
            Set<OutboxEntry> entries = new LinkedHashSet<>();
            for (Reversal reversal : reversals) {
                reversal.transitionToVoting();
                Reversal.StoredBatch batch = reversal.getStoredBatch();
                if (batch == null) {
                    spendsByKey.put(reversal.key, reversal.getSpend());
                } else if (!batch.isAbandoned) {
                    entries.add(batch.entry);
                }
            }
            readSpends(List.copyOf(entries), spends -> {
                spends.forEach(spend -> spendsByKey.put(new Reversal.Key(spend.signedSpend()), spend));
                List<CompletionRound.Item> items = new ArrayList<>();
                for (Reversal reversal : reversals) {
                    ReversedSpend spend = spendsByKey.get(reversal.key);
                    if (spend == null) {
                        finishReversal(reversal, false);
                    } else {
                        items.add(new CompletionRound.Item(reversal, spend));
                    }
                }
                if (!items.isEmpty()) {
                    round.start(items);
                }
            });
        }

        private void handleResult(Reversal reversal, @Nullable Obstacle obstacle) {
            Obstacle retryCause = reversal.getStoredBatch() == null ? null : obstacle;
            updateStall(reversal, retryCause);
            if (retryCause != null && reversal.isAbandoned()) {
                finishReversal(reversal, false);
                return;
            }
            addContestedCount(reversal, -1);
            getQueue(reversal).recordResult(reversal, retryCause, environment.getMonotonicMillis());
            addContestedCount(reversal, 1);
            if (retryCause == null) {
                finishReversal(reversal, reversal.isMarked());
            } else {

                reversal.transitionToWaiting();
                scheduleRounds();
            }
        }

        /** Frees the memory of contested reversals, which stay in the outbox. */
        private void deferExcessReversals(CompletionQueue queue) {
            for (Reversal reversal : queue.pollExcess(ReversalLimits.MAX_OPEN_REQUESTS)) {
                Objects.requireNonNull(reversal.getStoredBatch()).deferredCount++;
                finishReversal(reversal, false);
            }
        }
    }
}
