package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.receiver.Receiver;
import org.signonce.gateway.outbox.CertificateStore;
import org.signonce.gateway.outbox.Outbox;
import org.signonce.gateway.outbox.OutboxEntry;
import org.signonce.gateway.payment.AdmissionControl;
import org.signonce.gateway.settlement.CompletionBatch.ReversedSpend;
import org.signonce.gateway.settlement.CompletionQueue.Task;
import org.signonce.gateway.settlement.CompletionRound.RetryReason;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.runtime.Environment;

/**
 * Has the guarantors mark reversed spends, and submits the certificates of voided ones, so that the ledger returns their
 * amounts to the owners long before the fallback time. The work is in a replicated outbox, whose entries are merged into
 * rounds.
 */
public final class SpendCompleter implements Outbox.Processor {
    /** Entries that arrive within this time share a round, whose fixed cost exceeds that of dozens of spends. */
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(200);
    /** While the window is full, a backlog must not wait that long after a round ends. */
    private static final Duration FULL_WINDOW_INTERVAL = Duration.ofMillis(25);

    private static final int SPENDS_PER_ROUND = 256;
    private static final int MAX_ABANDONED_PER_INTERVAL = 1_024;

    /** Anyone can void spends to an account of their own, so such requests are refused behind this many entries. */
    private static final int MAX_ANONYMOUS_BACKLOG = 128;

    private static final int MAX_REMEMBERED_SPENDS = 1 << 15;

    private final Environment environment;
    private final NetworkId networkId;
    private final CompletionRound.Context roundContext;
    private final Outbox outbox;
    private final AdmissionControl admission;
    private final Map<Integer, CommitteeWorker> workersByCommittee = new HashMap<>();

    /** The newest spends in this process's entries, and whether they are durable. A repeated request adds no entry. */
    private final SequencedMap<QueuedSpend, Boolean> durabilityBySpend = new LinkedHashMap<>();

    /** Includes the signature, so that an invalid copy cannot displace a valid one. */
    private record QueuedSpend(Hash spendId, Signature signature) {
        QueuedSpend(ReversedSpend spend) {
            this(spend.signedSpend().id(), spend.signedSpend().signature());
        }
    }

    private record LoadedTask(Task task, List<ReversedSpend> spends) {}

    /** {@code ledger} must make one attempt per call. */
    public SpendCompleter(
            Environment environment,
            NetworkId networkId,
            Receiver receiver,
            LedgerClient ledger,
            CertificateStore certificates,
            Outbox outbox,
            AdmissionControl admission,
            FinalityTracker finality) {
        this.environment = environment;
        this.networkId = networkId;
        this.roundContext = new CompletionRound.Context(
                environment, receiver, ledger, new LockFetcher(ledger), certificates, finality);
        this.outbox = outbox;
        this.admission = admission;
    }

    @Override
    public void processEntry(OutboxEntry entry) {
        CommitteeWorker worker = workersByCommittee.computeIfAbsent(entry.getRoute(), _ -> new CommitteeWorker());
        worker.queue.addEntry(entry);
        worker.scheduleRounds();
    }

    /** A peer would ask the same operators. */
    @Override
    public boolean isStalled() {
        return false;
    }

    boolean isWritable() {
        return outbox.isWritable();
    }

    /** Returns whether there is capacity for work that anonymous callers ask for, which must not delay reversals. */
    boolean hasSpareCapacity(int committeeId) {
        CommitteeWorker worker = workersByCommittee.get(committeeId);
        return outbox.isWritable()
                && !outbox.isHalfFull()
                && (worker == null || worker.queue.getBacklogCount() < MAX_ANONYMOUS_BACKLOG);
    }

    /** Queues spends whose reversal has a receipt. {@code callback} learns whether all are durable on two gateways. */
    void addSpends(List<ReversedSpend> spends, Consumer<Boolean> callback) {
        Map<Integer, List<ReversedSpend>> spendsByCommittee = new TreeMap<>();
        List<QueuedSpend> added = new ArrayList<>();
        for (ReversedSpend spend : spends) {
            QueuedSpend queued = new QueuedSpend(spend);
            if (!Boolean.TRUE.equals(durabilityBySpend.putIfAbsent(queued, false))) {
                added.add(queued);
                spendsByCommittee
                        .computeIfAbsent(spend.signedSpend().spend().committeeId(), _ -> new ArrayList<>())
                        .add(spend);
            }
        }
        while (durabilityBySpend.size() > MAX_REMEMBERED_SPENDS) {
            durabilityBySpend.pollFirstEntry();
        }
        appendGroups(spendsByCommittee.values(), isDurable -> {
            added.forEach(queued -> durabilityBySpend.replace(queued, false, isDurable));
            callback.accept(isDurable);
        });
    }

    /** Appends groups of spends of one committee each. {@code callback} learns whether all of them became durable. */
    private void appendGroups(Collection<List<ReversedSpend>> groups, Consumer<Boolean> callback) {
        List<CompletionBatch> batches = groups.stream()
                .flatMap(group -> group.stream().gather(Gatherers.windowFixed(CompletionBatch.MAX_SPENDS)))
                .map(CompletionBatch::new)
                .toList();
        if (batches.isEmpty()) {
            callback.accept(true);
        }
        List<Boolean> results = new ArrayList<>();
        for (CompletionBatch batch : batches) {
            int committeeId = batch.spends().getFirst().signedSpend().spend().committeeId();
            outbox.append(committeeId, 0, batch.encode(), isDurable -> {
                results.add(isDurable);
                if (results.size() == batches.size()) {
                    callback.accept(!results.contains(false));
                }
            });
        }
    }

    private void readSpends(Task task, Consumer<List<ReversedSpend>> callback) {
        outbox.readPayload(
                task.entry(),
                payload -> callback.accept(
                        CompletionBatch.CODEC.decode(networkId, payload).spends()));
    }

    /** Runs the rounds of one committee, whose outage must not hold up the others. */
    private final class CommitteeWorker {
        private final CompletionQueue queue = new CompletionQueue();
        private final CompletionWindow window = new CompletionWindow(environment, admission);
        private boolean isScheduled;

        void scheduleRounds() {
            if (!isScheduled && !queue.isEmpty()) {
                isScheduled = true;
                environment.schedule(window.getFreeCount() > 0 ? ROUND_INTERVAL : FULL_WINDOW_INTERVAL, () -> {
                    abandonExpiredTasks();
                    loadRound(new ArrayList<>(), new ArrayList<>());
                });
            }
        }

        /** Reads due entries until they fill a round, starts it, and goes on while there is capacity for another. */
        private void loadRound(List<LoadedTask> tasks, List<ReversedSpend> spends) {
            Task task = spends.size() < Math.min(SPENDS_PER_ROUND, window.getFreeCount())
                            && roundContext.certificates().isWritable()
                    ? queue.pollTask(environment.getMonotonicMillis())
                    : null;
            if (task != null) {
                readSpends(task, taskSpends -> {
                    tasks.add(new LoadedTask(task, taskSpends));
                    spends.addAll(taskSpends);
                    loadRound(tasks, spends);
                });
            } else if (tasks.isEmpty()) {
                isScheduled = false;
                scheduleRounds();
            } else {
                startRound(tasks, spends);
                environment.execute(() -> loadRound(new ArrayList<>(), new ArrayList<>()));
            }
        }

        private void startRound(List<LoadedTask> tasks, List<ReversedSpend> spends) {
            new CompletionRound(
                            roundContext,
                            window.acquireSlot(spends.size()),
                            reasons -> tasks.forEach(task -> finishTask(task, reasons)))
                    .start(spends);
        }

        /** Releases the entry, queues it again, or replaces it by what remains of it, with one entry per reason. */
        private void finishTask(LoadedTask loaded, Map<Hash, RetryReason> retryReasons) {
            Map<RetryReason, List<ReversedSpend>> remainders = new EnumMap<>(RetryReason.class);
            for (ReversedSpend spend : loaded.spends) {
                RetryReason reason = retryReasons.get(spend.signedSpend().id());
                if (reason != null) {
                    remainders.computeIfAbsent(reason, _ -> new ArrayList<>()).add(spend);
                } else {
                    durabilityBySpend.remove(new QueuedSpend(spend));
                }
            }
            for (var remainder : remainders.entrySet()) {
                if (remainder.getValue().size() == loaded.spends.size()) {
                    retryTask(loaded.task, remainder.getKey());
                    return;
                }
            }
            if (!remainders.isEmpty() && !outbox.isWritable()) {
                retryTask(loaded.task, RetryReason.UNANSWERED);
                return;
            }
            queue.recordProgress(loaded.task);
            appendGroups(remainders.values(), isDurable -> {
                if (isDurable) {
                    outbox.release(loaded.task.entry());
                } else {
                    retryTask(loaded.task, RetryReason.UNANSWERED);
                }
            });
        }

        private void retryTask(Task task, RetryReason reason) {
            queue.addRetry(task, reason, environment.getMonotonicMillis());
            scheduleRounds();
        }

        /**
         * Races during an operator's outage must not fill the outbox, which would block every honest reversal. The owner's
         * wallet can ask for the completion again.
         */
        private void abandonExpiredTasks() {
            for (int count = 0; count < MAX_ABANDONED_PER_INTERVAL; count++) {
                Task task = queue.pollExpiredTask(environment.getMonotonicMillis(), outbox.isHalfFull());
                if (task == null) {
                    return;
                }
                OutboxEntry entry = task.entry();
                readSpends(task, spends -> {
                    roundContext
                            .getAbandonedCounter(RefusalCode.QUORUM_UNAVAILABLE)
                            .add(spends.size());
                    spends.forEach(spend -> durabilityBySpend.remove(new QueuedSpend(spend)));
                    outbox.release(entry);
                });
            }
        }
    }
}
