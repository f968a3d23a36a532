package org.signonce.watchtower;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.OverlapMethods;
import org.signonce.protocol.api.ledger.OverlapMethods.VotedRange;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.metrics.Counter;

/**
 * Compares reported votes with the certificates on the ledger, which the index may have forgotten. It first asks which spends overlap a
 * certificate. Only for those, and for spends that met a conflict refusal, does it verify the votes and fetch the certificates.
 */
final class SettledSpendComparer {
    private static final Duration CONFLICT_BATCH_DELAY = Duration.ofMillis(50);
    private static final int MAX_QUEUED_CONFLICTS = 32_768;
    private static final int MAX_CONFLICT_QUERIES_IN_FLIGHT = 8;

    /** The conflicts of this many spends fit in a response, even in the widest committee. */
    private static final int SPENDS_PER_CONFLICT_QUERY = LedgerMethods.MAX_QUERY_ITEMS / 8;

    /** A source's queued inputs take about this share of its memory in the index, beyond that memory. */
    private static final int QUEUE_SHARE_DIVISOR = 16;

    private static final int QUEUED_INPUT_BYTES = 200;

    /** Passes the valid votes for the spends at {@code spendIndexes} of a bundle to {@code callback}. */
    @FunctionalInterface
    interface VoteVerifier {
        void verifyVotes(byte[] encodedBundle, BitSet spendIndexes, Consumer<List<Certificate>> callback);
    }

    private final Environment environment;
    private final LedgerRouting routing;
    private final List<PartitionCaller> callers;
    private final VoteVerifier verifier;
    private final Consumer<Evidence> evidenceListener;
    private final Map<ReportSource, List<Lane>> lanesBySource = new HashMap<>();
    private final Counter droppedInputs;
    private final Counter droppedConflicts;

    /** {@code evidenceListener} receives verified evidence only. */
    SettledSpendComparer(
            Environment environment,
            NetworkDirectory directory,
            VoteVerifier verifier,
            Consumer<Evidence> evidenceListener) {
        this.environment = environment;
        this.verifier = verifier;
        this.evidenceListener = evidenceListener;
        routing = new LedgerRouting(directory);
        callers = directory.ledgerPartitions().stream()
                .map(nodes -> new PartitionCaller(environment, nodes))
                .toList();
        droppedInputs = environment
                .getMetrics()
                .getCounter(
                        "signonce_watchtower_uncompared_inputs_total",
                        "Reported inputs that neither node of their ledger partition compared in time.");
        droppedConflicts = environment
                .getMetrics()
                .getCounter(
                        "signonce_watchtower_dropped_conflicts_total",
                        "Conflicts whose certificates were not fetched from the ledger because the queue was full.");
    }

    /** Takes the {@code spend} at {@code spendIndex} of {@code encodedBundle}, whose votes need not be verified. */
    void addSpend(ReportSource source, Spend spend, byte[] encodedBundle, int spendIndex) {
        OverlapQueue queue = getLane(source, spend).overlaps;
        for (Input input : spend.inputs()) {
            queue.addEntry(new OverlapQueue.Entry(new VotedRange(spend.id(), input), encodedBundle, spendIndex));
        }
    }

    /** Takes the valid votes for a spend that probably has a conflict. */
    void addConflict(ReportSource source, Certificate certificate) {
        getLane(source, certificate.spend()).addConflict(certificate);
    }

    private Lane getLane(ReportSource source, Spend spend) {
        return lanesBySource
                .computeIfAbsent(
                        source,
                        _ -> callers.stream()
                                .map(caller -> new Lane(source, caller))
                                .toList())
                .get(routing.getSpendPartition(spend));
    }

    /** The queues of one source for one partition, so that neither a flood nor an outage delays the others. */
    private final class Lane {
        private final ReportSource source;
        private final PartitionCaller caller;
        private final OverlapQueue overlaps;
        private final ConflictQueue conflicts = new ConflictQueue(MAX_QUEUED_CONFLICTS / callers.size());
        private boolean isFetchScheduled;
        private int queriesInFlight;

        Lane(ReportSource source, PartitionCaller caller) {
            this.source = source;
            this.caller = caller;
            long maxInputCount = source.maxIndexedBytes / QUEUE_SHARE_DIVISOR / QUEUED_INPUT_BYTES / callers.size();
            overlaps = new OverlapQueue(
                    environment,
                    caller,
                    Math.clamp(maxInputCount, 4 * OverlapMethods.MAX_RANGES, Integer.MAX_VALUE),
                    droppedInputs,
                    this::verifyOverlapped);
        }

        void addConflict(Certificate certificate) {
            if (!conflicts.tryAdd(certificate)) {
                droppedConflicts.increment();
            } else if (!isFetchScheduled) {
                isFetchScheduled = true;
                environment.schedule(CONFLICT_BATCH_DELAY, () -> {
                    isFetchScheduled = false;
                    fetchCertificates();
                });
            }
        }

        /** Decodes each report once. */
        private void verifyOverlapped(List<OverlapQueue.Entry> entries) {
            IdentityHashMap<byte[], BitSet> spendIndexesByBundle = new IdentityHashMap<>();
            entries.forEach(entry -> spendIndexesByBundle
                    .computeIfAbsent(entry.encodedBundle(), _ -> new BitSet())
                    .set(entry.spendIndex()));
            // The order of the map would differ between two runs of one simulation seed.
            for (OverlapQueue.Entry entry : entries) {
                byte[] encodedBundle = entry.encodedBundle();
                BitSet spendIndexes = spendIndexesByBundle.remove(encodedBundle);
                if (spendIndexes != null) {
                    source.verifyingBytes += encodedBundle.length;
                    verifier.verifyVotes(encodedBundle, spendIndexes, verified -> {
                        source.verifyingBytes -= encodedBundle.length;
                        verified.forEach(this::addConflict);
                    });
                }
            }
        }

        private void fetchCertificates() {
            while (queriesInFlight < MAX_CONFLICT_QUERIES_IN_FLIGHT) {
                List<Certificate> batch = conflicts.takeBatch(SPENDS_PER_CONFLICT_QUERY);
                if (batch.isEmpty()) {
                    return;
                }
                queriesInFlight++;
                caller.sendQuery(
                        LedgerMethods.FIND_CONFLICTS,
                        batch.stream().map(Certificate::spend).toList(),
                        settled -> environment.offload(() -> extractEvidence(batch, settled), evidence -> {
                            evidence.forEach(evidenceListener);
                            conflicts.finishBatch(batch);
                            queriesInFlight--;
                            fetchCertificates();
                        }));
            }
        }
    }

    private static List<Evidence> extractEvidence(List<Certificate> reported, CertificateBundle settled) {
        return reported.stream()
                .flatMap(second -> settled.certificates().stream()
                        .filter(first -> first.spend().conflictsWith(second.spend()))
                        .flatMap(first -> Evidence.extract(first, second).stream()))
                .toList();
    }
}
