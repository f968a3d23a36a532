package org.signonce.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.checker.history.NetworkFacts;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.ExportPage;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.codec.Encodable;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.testkit.ledger.BlockingLedger;

/** Waits for settlement and copies the batches of a worker's ledger partitions into its history. */
final class LedgerRecorder {
    /** Longer than a gateway's retry delay, so that an idle ledger means empty outboxes. */
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(3);

    /** A cluster with other clients never becomes idle. */
    private static final Duration MAX_IDLE_WAIT = Duration.ofSeconds(60);

    private final RunContext context;
    private final BlockingLedger ledger;
    private final NetworkDirectory directory;
    private final List<Integer> partitions;

    LedgerRecorder(RunContext context) {
        this.context = context;
        this.ledger = context.getLedger();
        this.directory = context.getDirectory();
        this.partitions = IntStream.rangeClosed(
                        directory.getLedgerPartitionIndex(context.getKeyRange().start()),
                        directory.getLedgerPartitionIndex(context.getKeyRange().end() - 1))
                .boxed()
                .toList();
    }

    /** Waits until certificates stop arriving and {@code batchCount} further batches are confirmed. */
    void awaitSettlement(int batchCount) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + MAX_IDLE_WAIT.toNanos();
        Thread.sleep(IDLE_INTERVAL.dividedBy(3));
        long initialCount = countCertificates();
        long previousCount = -1;
        long count = initialCount;
        while ((count != previousCount || hasQueuedCompletions()) && System.nanoTime() < deadlineNanos) {
            Thread.sleep(IDLE_INTERVAL);
            previousCount = count;
            count = countCertificates();
        }
        context.getCounters().add("certificates_submitted_late", count - initialCount);
        long height = ledger.fetchSealedHeight() + batchCount;
        context.getProgress().accept("Waiting for the ledger to confirm batch " + height);
        ledger.awaitConfirmed(LedgerRouting.COORDINATOR_PARTITION, height);
    }

    /** Records every confirmed batch from the genesis on. */
    void recordBatches(Path historyDirectory) throws IOException, InterruptedException {
        long lastHeight = fetchStatus(LedgerRouting.COORDINATOR_PARTITION).confirmedHeight();
        createFacts().writeTo(historyDirectory);
        List<RunContext.Task> tasks = new ArrayList<>();
        tasks.add(() -> recordHeaders(lastHeight));
        partitions.forEach(partition -> tasks.add(() -> recordPartition(partition, lastHeight)));
        context.runTasks(tasks);
    }

    /** Returns whether a gateway on this machine still collects votes to return a reversed tap's money. */
    private boolean hasQueuedCompletions() {
        LocalCluster cluster = context.getCluster();
        for (NodeSpec gateway : cluster.getDeployment().listNodes(Role.GATEWAY)) {
            try {
                if (cluster.findProcess(gateway).isPresent()
                        && Json.parse(gateway.name(), NodeProbe.fetchPage(gateway, "/status"), JsonNode.class)
                                        .path("completion_entries")
                                        .asLong()
                                > 0) {
                    return true;
                }
            } catch (IOException notAnswering) {
                return true;
            }
        }
        return false;
    }

    private long countCertificates() throws InterruptedException {
        long count = 0;
        for (int partition : partitions) {
            count += fetchStatus(partition).certificateCount();
        }
        return count;
    }

    private PartitionStatus fetchStatus(int partition) throws InterruptedException {
        return ledger.runCall((client, callback) -> client.getStatus(partition, callback));
    }

    private void recordHeaders(long lastHeight) throws InterruptedException {
        HistoryWriter history = context.createHistoryWriter("ledger-headers");
        ledger.awaitConfirmed(partitions.getFirst(), lastHeight);
        for (long height = 0; height <= lastHeight; height++) {
            history.recordLedgerHeader(fetchBatch(height).encode());
        }
    }

    private void recordPartition(int partition, long lastHeight) throws InterruptedException {
        HistoryWriter history = context.createHistoryWriter("ledger-" + partition);
        ledger.awaitConfirmed(partition, lastHeight);
        for (long height = 1; height <= lastHeight; height++) {
            int cursor = 0;
            int pageIndex = 0;
            do {
                ExportPage page = fetchPage(partition, height, cursor);
                history.recordLedgerPage(partition, height, pageIndex++, page.entries());
                cursor = page.nextCursor();
            } while (cursor != 0);
        }
    }

    private SealedBatch fetchBatch(long height) throws InterruptedException {
        return ledger.runCall((client, callback) -> client.getBatch(partitions.getFirst(), height, callback));
    }

    private ExportPage fetchPage(int partition, long height, int cursor) throws InterruptedException {
        return ledger.runCall((client, callback) -> client.exportBatch(partition, height, cursor, callback));
    }

    private NetworkFacts createFacts() {
        NetworkParameters parameters = directory.parameters();
        return new NetworkFacts(
                formatHex(parameters.networkId()),
                formatHex(parameters.ledgerKey()),
                parameters.genesisTimeMillis(),
                parameters.batchIntervalMillis(),
                parameters.confirmationDepth(),
                parameters.getSettlementMarginMillis(),
                directory.ledgerPartitions().size(),
                directory.committees().stream()
                        .map(committee -> new NetworkFacts.CommitteeFacts(
                                committee.id(),
                                committee.threshold(),
                                committee.operators().stream()
                                        .map(LedgerRecorder::formatHex)
                                        .toList()))
                        .toList());
    }

    private static String formatHex(Encodable value) {
        return HexFormat.of().formatHex(value.encode());
    }
}
