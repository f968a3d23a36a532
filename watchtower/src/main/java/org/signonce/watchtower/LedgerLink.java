package org.signonce.watchtower;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;

/**
 * A watchtower's traffic with the ledger: it submits evidence, follows the evidence that the ledger finds, and
 * learns of new operators. Detection continues while the ledger is down.
 */
final class LedgerLink {
    static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final int MAX_SUBMISSIONS_IN_FLIGHT = 16;

    private final Environment environment;
    private final NetworkDirectory directory;
    private final LedgerClient ledger;
    private final Consumer<List<Committee>> committeeListener;
    private final Consumer<Evidence> evidenceListener;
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
