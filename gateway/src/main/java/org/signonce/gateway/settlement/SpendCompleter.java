package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;

/**
 * Collects and submits the certificates of reversed spends, so that the ledger returns their amounts to the owners long
 * before the fallback time. The work is in a replicated outbox, and yields to payments.
 */
public final class SpendCompleter implements Outbox.Processor {
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final long FIRST_CONTESTED_DELAY_MILLIS = 500;
    /** A contested spend is given up after this delay, so that races during an outage cannot fill the outbox. */
    private static final long LAST_CONTESTED_DELAY_MILLIS = 256_000;

    private final Environment environment;
    private final NetworkId networkId;
    private final Receiver receiver;
    private final LedgerClient ledger;
    private final CertificateStore certificates;
    private final Outbox outbox;
    private final AdmissionControl admission;
    private final Map<Integer, CommitteeQueue> queuesByCommittee = new HashMap<>();

    /** {@code isRetry} is true once the entry has waited for a delay. */
    private record Task(OutboxEntry entry, boolean isRetry) {}

    public SpendCompleter(
            Environment environment,
            NetworkId networkId,
            Receiver receiver,
            LedgerClient ledger,
            CertificateStore certificates,
            Outbox outbox,
            AdmissionControl admission) {
        this.environment = environment;
        this.networkId = networkId;
        this.receiver = receiver;
        this.ledger = ledger;
        this.certificates = certificates;
        this.outbox = outbox;
        this.admission = admission;
    }

    @Override
    public void processEntry(OutboxEntry entry) {
        queuesByCommittee
                .computeIfAbsent(entry.getRoute(), _ -> new CommitteeQueue())
                .addTask(new Task(entry, false));
    }

    /** A peer would ask the same operators. */
    @Override
    public boolean isStalled() {
        return false;
    }

    boolean isWritable() {
        return outbox.isWritable();
    }

    /** Queues spends whose reversal has a receipt. {@code callback} learns whether all are durable on two gateways. */
    void addSpends(List<ReversedSpend> spends, Consumer<Boolean> callback) {
        Map<Integer, List<ReversedSpend>> spendsByCommittee = new TreeMap<>();
        for (ReversedSpend spend : spends) {
            spendsByCommittee
                    .computeIfAbsent(spend.signedSpend().spend().committeeId(), _ -> new ArrayList<>())
                    .add(spend);
        }
        appendBatches(
                spendsByCommittee.values().stream()
                        .flatMap(group -> group.stream().gather(Gatherers.windowFixed(CompletionBatch.MAX_SPENDS)))
                        .map(chunk -> new CompletionBatch(0, chunk))
                        .toList(),
                callback);
    }

    /** Appends the batches that are not empty. {@code callback} learns whether all of them became durable. */
    private void appendBatches(List<CompletionBatch> batches, Consumer<Boolean> callback) {
        List<CompletionBatch> appended =
                batches.stream().filter(batch -> !batch.spends().isEmpty()).toList();
        if (appended.isEmpty()) {
            callback.accept(true);
        }
        List<Boolean> results = new ArrayList<>();
        for (CompletionBatch batch : appended) {
            int committeeId = batch.spends().getFirst().signedSpend().spend().committeeId();
            outbox.append(committeeId, 0, batch.encode(), isDurable -> {
                results.add(isDurable);
                if (results.size() == appended.size()) {
                    callback.accept(!results.contains(false));
                }
            });
        }
    }

    /** The entries of one committee, whose outage must not hold up the others. */
    private final class CommitteeQueue {
        private final ArrayDeque<Task> newTasks = new ArrayDeque<>();
        /** These wait for the new tasks, so that raced spends cannot delay honest ones. */
        private final ArrayDeque<Task> retryTasks = new ArrayDeque<>();

        private final CompletionWindow window = new CompletionWindow(environment, admission, this::startTasks);
        private boolean isPaused;

        void addTask(Task task) {
            (task.isRetry ? retryTasks : newTasks).addLast(task);
            environment.execute(this::startTasks);
        }

        private void startTasks() {
            while (!isPaused && !(newTasks.isEmpty() && retryTasks.isEmpty()) && window.hasCapacity()) {
                if (!certificates.isWritable()) {
                    pause();
                    return;
                }
                startTask((newTasks.isEmpty() ? retryTasks : newTasks).removeFirst());
                if (admission.isCongested()) {
                    pause();
                }
            }
        }

        private void startTask(Task task) {
            CompletionWindow.Slot slot = window.acquireSlot(task.entry.getPayloadBytes());
            outbox.readPayload(task.entry, payload -> {
                CompletionBatch batch = CompletionBatch.CODEC.decode(networkId, payload);
                if (batch.delayMillis() > 0 && !task.isRetry) {
                    slot.release(false);
                    retryLater(task.entry, Duration.ofMillis(batch.delayMillis()));
                    return;
                }
                new CompletionAttempt(
                                environment.getMetrics(),
                                receiver,
                                ledger,
                                certificates,
                                () -> slot.release(true),
                                result -> {
                                    slot.release(false);
                                    handleResult(task.entry, batch, result);
                                })
                        .start(batch.spends());
            });
        }

        /** Replaces the entry by what remains of it, so that a spend that waits for long retains no old log. */
        private void handleResult(OutboxEntry entry, CompletionBatch batch, CompletionAttempt.Result result) {
            if (result.unanswered().size() == batch.spends().size() || !outbox.isWritable()) {
                retryLater(entry, PAUSE);
                return;
            }
            List<CompletionBatch> successors = new ArrayList<>(List.of(new CompletionBatch(0, result.unanswered())));
            if (batch.delayMillis() < LAST_CONTESTED_DELAY_MILLIS) {
                long delayMillis = Math.max(2 * batch.delayMillis(), FIRST_CONTESTED_DELAY_MILLIS);
                successors.add(new CompletionBatch(delayMillis, result.contested()));
            } else {
                CompletionAttempt.getAbandonedCounter(environment.getMetrics(), RefusalCode.QUORUM_UNAVAILABLE)
                        .add(result.contested().size());
            }
            appendBatches(successors, isDurable -> {
                if (isDurable) {
                    outbox.release(entry);
                } else {
                    retryLater(entry, PAUSE);
                }
            });
        }

        private void retryLater(OutboxEntry entry, Duration delay) {
            environment.schedule(delay, () -> addTask(new Task(entry, true)));
        }

        private void pause() {
            isPaused = true;
            environment.schedule(PAUSE, () -> {
                isPaused = false;
                startTasks();
            });
        }
    }
}
