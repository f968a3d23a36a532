package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.outbox.Outbox;
import org.signonce.gateway.outbox.OutboxEntry;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.CallResult;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Submits the certificate outbox to the ledger, oldest entry first, and releases each entry on its receipt. */
public final class CertificateSubmitter implements Outbox.Processor {
    private static final Logger LOGGER = LoggerFactory.getLogger(CertificateSubmitter.class);
    private static final int MAX_CALLS_PER_PARTITION = 256;

    private final Environment environment;
    private final LedgerClient ledger;
    private final Outbox outbox;
    private final List<PartitionQueue> queues = new ArrayList<>();
    private final Map<Outcome, Counter> decisionCounters = new EnumMap<>(Outcome.class);

    /** {@code ledger} must make one attempt per call. */
    public CertificateSubmitter(Environment environment, LedgerClient ledger, int partitionCount, Outbox outbox) {
        this.environment = environment;
        this.ledger = ledger;
        this.outbox = outbox;
        for (int partition = 0; partition < partitionCount; partition++) {
            queues.add(new PartitionQueue(partition));
        }
    }

    @Override
    public void processEntry(OutboxEntry entry) {
        PartitionQueue queue = queues.get(entry.getRoute());
        queue.entries.addLast(entry);
        queue.submitEntries();
    }

    @Override
    public boolean isStalled() {
        return queues.stream().anyMatch(queue -> queue.isFailing);
    }

    private void recordReceipt(int partition, Receipt receipt) {
        int refusedCount = 0;
        for (Decision decision : receipt.decisions()) {
            decisionCounters
                    .computeIfAbsent(decision.outcome(), this::createDecisionCounter)
                    .increment();
            refusedCount += decision.outcome().isRefusal() ? 1 : 0;
        }
        if (refusedCount > 0) {
            LOGGER.error(
                    "ledger partition {} refused {} certificates of submission {}",
                    partition,
                    refusedCount,
                    receipt.submissionHash());
        }
    }

    private Counter createDecisionCounter(Outcome outcome) {
        return environment
                .getMetrics()
                .getCounter(
                        "signonce_gateway_settlements_total",
                        "Certificates with a ledger receipt, by the ledger's decision.",
                        "outcome",
                        outcome.getExternalName());
    }

    /** The entries of one partition. After a failure, one call at a time probes it. */
    private final class PartitionQueue {
        private final int partition;
        private final ArrayDeque<OutboxEntry> entries = new ArrayDeque<>();
        private final Backoff backoff =
                new Backoff(Duration.ofMillis(20), Duration.ofMillis(500), environment.getRandom());
        private int callCount;
        private boolean isFailing;
        private boolean isBackingOff;

        PartitionQueue(int partition) {
            this.partition = partition;
        }

        void submitEntries() {
            while (!isBackingOff && !entries.isEmpty() && callCount < (isFailing ? 1 : MAX_CALLS_PER_PARTITION)) {
                OutboxEntry entry = entries.removeFirst();
                callCount++;
                outbox.readPayload(
                        entry, bundle -> ledger.submitBundle(partition, bundle, result -> handleResult(entry, result)));
            }
        }

        private void handleResult(OutboxEntry entry, CallResult<Receipt> result) {
            callCount--;
            switch (result) {
                case CallResult.Success<Receipt>(Receipt receipt) -> {
                    isFailing = false;
                    backoff.reset();
                    recordReceipt(partition, receipt);
                    outbox.release(entry);
                }
                case CallResult.Failure<Receipt> failure -> retryLater(entry, failure);
            }
            submitEntries();
        }

        private void retryLater(OutboxEntry entry, CallResult.Failure<Receipt> failure) {
            if (!isFailing) {
                LOGGER.warn("submission to ledger partition {} failed: {}", partition, failure);
            }
            // An entry that the ledger rejects as a whole is kept, but must not block the others.
            if (failure.code().isRetryable()) {
                entries.addFirst(entry);
            } else {
                entries.addLast(entry);
            }
            isFailing = true;
            if (!isBackingOff) {
                isBackingOff = true;
                environment.schedule(backoff.nextDelay(), () -> {
                    isBackingOff = false;
                    submitEntries();
                });
            }
        }
    }
}
