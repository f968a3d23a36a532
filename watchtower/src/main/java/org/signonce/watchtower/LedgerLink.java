package org.signonce.watchtower;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.CallResult;

/**
 * A watchtower's traffic with the ledger: it submits evidence, follows the evidence that the ledger finds, asks for the
 * certificates behind conflict refusals, and learns of new operators. Detection continues while the ledger is down.
 */
final class LedgerLink {
    static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration QUERY_INTERVAL = Duration.ofMillis(50);
    private static final int MAX_QUEUED_CONFLICTS = 32_768;
    private static final int MAX_QUERIED_CONFLICTS = 64;
    private static final int MAX_SUBMISSIONS_IN_FLIGHT = 16;

    private final Environment environment;
    private final NetworkDirectory directory;
    private final LedgerClient ledger;
    private final Consumer<List<Committee>> committeeListener;
    private final Consumer<Evidence> evidenceListener;
    private final Counter droppedConflicts;
    private final ArrayDeque<Evidence> unsubmitted = new ArrayDeque<>();
    private int submissionsInFlight;

    /** {@code evidenceListener} receives verified evidence only. */
    LedgerLink(
            Environment environment,
            NetworkDirectory directory,
            Consumer<List<Committee>> committeeListener,
            Consumer<Evidence> evidenceListener) {
        this.environment = environment;
        this.directory = directory;
        this.ledger = new LedgerClient(environment, directory, Duration.ZERO);
        this.committeeListener = committeeListener;
        this.evidenceListener = evidenceListener;
        this.droppedConflicts = environment
                .getMetrics()
                .getCounter(
                        "signonce_watchtower_dropped_conflicts_total",
                        "Conflict refusals that were not checked against the ledger because the queue was full.");
    }

    void start() {
        for (int partition = 0; partition < directory.ledgerPartitions().size(); partition++) {
            refreshOperators(partition);
            pollEvidence(partition, 0);
        }
    }

    /** The feed's limit per operator bounds the queue. */
    void submitEvidence(Evidence evidence) {
        unsubmitted.addLast(evidence);
        sendSubmissions();
    }

    void queryConflict(ReportSource source, Certificate certificate) {
        ArrayDeque<Certificate> queue = source.conflictQueues.computeIfAbsent(
                ledger.getRouting().getSpendPartition(certificate.spend()), _ -> new ArrayDeque<>());
        if (queue.size() >= MAX_QUEUED_CONFLICTS / directory.ledgerPartitions().size()) {
            droppedConflicts.increment();
            return;
        }
        if (queue.isEmpty()) {
            environment.schedule(QUERY_INTERVAL, () -> sendConflictQuery(queue));
        }
        queue.addLast(certificate);
    }

    private void sendSubmissions() {
        while (submissionsInFlight < MAX_SUBMISSIONS_IN_FLIGHT && !unsubmitted.isEmpty()) {
            submissionsInFlight++;
            sendSubmission(unsubmitted.removeFirst());
        }
    }

    private void sendSubmission(Evidence evidence) {
        ledger.submitEvidence(evidence, result -> {
            if (result instanceof CallResult.Failure<?> failure
                    && failure.code().isRetryable()) {
                environment.schedule(RETRY_DELAY, () -> sendSubmission(evidence));
            } else {
                submissionsInFlight--;
                sendSubmissions();
            }
        });
    }

    /** Certificates stay in the queue until they are answered, so a non-empty queue has exactly one query pending. */
    private void sendConflictQuery(ArrayDeque<Certificate> queue) {
        List<Certificate> refused = queue.stream().limit(MAX_QUERIED_CONFLICTS).toList();
        new ConflictQuery(
                        environment,
                        ledger,
                        refused.stream().map(Certificate::spend).toList(),
                        settled -> environment.offload(() -> extractEvidence(refused, settled), evidence -> {
                            evidence.forEach(evidenceListener);
                            refused.forEach(_ -> queue.removeFirst());
                            if (!queue.isEmpty()) {
                                sendConflictQuery(queue);
                            }
                        }))
                .start();
    }

    private static List<Evidence> extractEvidence(List<Certificate> refused, List<List<Certificate>> settled) {
        List<Evidence> evidence = new ArrayList<>();
        for (int index = 0; index < refused.size(); index++) {
            for (Certificate certificate : settled.get(index)) {
                evidence.addAll(Evidence.extract(certificate, refused.get(index)));
            }
        }
        return evidence;
    }

    private void pollEvidence(int partition, long firstIndex) {
        ledger.pollEvidence(partition, firstIndex, result -> {
            if (result instanceof CallResult.Success<List<Evidence>>(List<Evidence> entries)) {
                environment.offload(
                        () -> entries.stream().filter(Evidence::verify).toList(), verified -> {
                            verified.forEach(evidenceListener);
                            pollEvidence(partition, firstIndex + entries.size());
                        });
            } else {
                environment.schedule(RETRY_DELAY, () -> pollEvidence(partition, firstIndex));
            }
        });
    }

    /** A new committee has no proven lock until a batch after its registration, so twice per batch is in time. */
    private void refreshOperators(int partition) {
        ledger.getRegistry(partition, result -> {
            Duration delay = RETRY_DELAY;
            if (result instanceof CallResult.Success<Registry>(Registry registry)) {
                committeeListener.accept(registry.committees());
                delay = Duration.ofMillis(Math.ceilDiv(directory.parameters().batchIntervalMillis(), 2));
            }
            environment.schedule(delay, () -> refreshOperators(partition));
        });
    }
}
