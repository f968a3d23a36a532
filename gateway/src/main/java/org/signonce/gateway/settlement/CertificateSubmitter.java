package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.group.RecentSpends;
import org.signonce.gateway.outbox.Outbox;
import org.signonce.gateway.outbox.OutboxEntry;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.CallResult;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Submits the certificate outbox to the ledger, oldest entry first, and releases an entry once all its decisions are final. */
public final class CertificateSubmitter implements Outbox.Processor {
    private static final Logger LOGGER = LoggerFactory.getLogger(CertificateSubmitter.class);
    private static final int MAX_CALLS_PER_PARTITION = 256;

    private static final Duration RESUBMISSION_DELAY = Duration.ofSeconds(1);

    private final Environment environment;
    private final NetworkId networkId;
    private final RecentSpends recentSpends;
    private final LedgerClient ledger;
    private final Outbox outbox;
    private final List<PartitionQueue> queues = new ArrayList<>();
    private final Map<Outcome, Counter> decisionCounters = new EnumMap<>(Outcome.class);

    /** {@code ledger} must make one attempt per call. */
    public CertificateSubmitter(
            Environment environment,
            NetworkDirectory directory,
            LedgerClient ledger,
            Outbox outbox,
            RecentSpends recentSpends) {
        this.networkId = directory.parameters().networkId();
        this.recentSpends = recentSpends;
        this.environment = environment;
        this.ledger = ledger;
        this.outbox = outbox;
        // An alert on the increase of a counter misses the first claim unless the series starts at zero.
        decisionCounters.put(Outcome.CLAIMED, createDecisionCounter(Outcome.CLAIMED));
        for (int partition = 0; partition < directory.ledgerPartitions().size(); partition++) {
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

    /** Returns whether submitting the same certificate again could never have another outcome. */
    private static boolean isFinal(Outcome outcome) {
        return switch (outcome) {
            case SETTLED, SETTLED_TO_ACCOUNT, RETURNED, CLAIMED, CLAIM_VOIDED -> true;
            case LOCK_RECLAIMED, INVALID_SIGNATURE, INSUFFICIENT_VOTES, LOCK_MISMATCH, RANGE_OUT_OF_BOUNDS -> true;
            // The partition may lag behind the others, or the directory may be wrong.
            case UNKNOWN_COMMITTEE, UNKNOWN_LOCK, UNKNOWN_OPERATOR, WRONG_PARTITION -> false;
            // These answer operations, and say nothing about a certificate.
            case APPLIED,
                    VOIDED,
                    REFUND_DUE,
                    UNAUTHORIZED,
                    INSUFFICIENT_FUNDS,
                    INVALID_TERMS,
                    ALREADY_REGISTERED,
                    LIMIT_EXCEEDED,
                    NOT_SETTLED,
                    IRREVERSIBLE,
                    BOND_FROZEN,
                    INVALID_EVIDENCE,
                    REFUND_ID_REUSED -> false;
        };
    }

    private void handleReceipt(OutboxEntry entry, byte[] bundle, Receipt receipt) {
        Optional<Outcome> provisional = receipt.decisions().stream()
                .map(Decision::outcome)
                .filter(outcome -> !isFinal(outcome))
                .findFirst();
        if (provisional.isEmpty()) {
            countDecisions(entry.getRoute(), bundle, receipt);
            outbox.release(entry);
        } else {
            environment
                    .getMetrics()
                    .getCounter(
                            "signonce_gateway_resubmissions_total",
                            "Bundles that are submitted again because a decision of the ledger was not final.",
                            "outcome",
                            provisional.get().getExternalName())
                    .increment();
            environment.schedule(RESUBMISSION_DELAY, () -> processEntry(entry));
        }
    }

    /** A hedged payment or a takeover brings several receipts for one certificate. A claim counts once all the same. */
    private void countDecisions(int partition, byte[] bundle, Receipt receipt) {
        List<SignedSpend> spends = null;
        int refusedCount = 0;
        for (int index = 0; index < receipt.decisions().size(); index++) {
            Decision decision = receipt.decisions().get(index);
            Counter counter = decisionCounters.computeIfAbsent(decision.outcome(), this::createDecisionCounter);
            if (decision.outcome() == Outcome.CLAIMED) {
                spends = spends == null ? CertificateBundle.readSpends(new ByteReader(networkId, bundle)) : spends;
                recentSpends.announceClaim(spends.get(index).id(), counter::increment);
            } else {
                counter.increment();
            }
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
                        entry,
                        bundle ->
                                ledger.submitBundle(partition, bundle, result -> handleResult(entry, bundle, result)));
            }
        }

        private void handleResult(OutboxEntry entry, byte[] bundle, CallResult<Receipt> result) {
            callCount--;
            switch (result) {
                case CallResult.Success<Receipt>(Receipt receipt) -> {
                    isFailing = false;
                    backoff.reset();
                    handleReceipt(entry, bundle, receipt);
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
