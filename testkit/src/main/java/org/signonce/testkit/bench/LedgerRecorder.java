package org.signonce.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.checker.history.NetworkFacts;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.ExportPage;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.codec.Encodable;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.testkit.ledger.BlockingLedgerClient;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.WorkerShare;

/** Waits for settlement and copies a worker's share of the ledger's batches into its history. */
final class LedgerRecorder {
    /** Longer than a gateway's retry delay, so that an idle ledger means empty outboxes. */
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(3);

    /** A cluster with other clients never becomes idle. */
    private static final Duration MAX_IDLE_WAIT = Duration.ofSeconds(60);

    private static final Duration MAX_BACKLOG_WAIT = Duration.ofMinutes(3);
    /** The checker's shortest deadline for a failed tap. */
    private static final Duration MIN_RETURN_WAIT = Duration.ofSeconds(15);

    /** For all workers together. A partition refuses more than 32 open reads, and watchtowers need some of them. */
    private static final int MAX_OPEN_READS_PER_PARTITION = 18;

    private final RunContext context;
    private final BlockingLedgerClient ledger;
    private final NetworkDirectory directory;
    private final List<Integer> partitions;
    private final boolean isPrivateCluster;

    LedgerRecorder(RunContext context, boolean isPrivateCluster) {
        this.isPrivateCluster = isPrivateCluster;
        this.context = context;
        this.ledger = context.getLedger();
        this.directory = context.getDirectory();
        this.partitions =
                IntStream.range(0, directory.ledgerPartitions().size()).boxed().toList();
    }

    /**
     * Waits until certificates stop arriving and the next batch is confirmed. Failed taps get one batch more, for their
     * refunds, and their whole deadline unless every gateway is known to have finished.
     */
    void awaitSettlement(boolean hasFailedTaps) throws InterruptedException {
        long startNanos = System.nanoTime();
        long startHeight = ledger.fetchSealedHeight();
        Duration maxWait = hasFailedTaps ? MAX_BACKLOG_WAIT : MAX_IDLE_WAIT;
        Thread.sleep(IDLE_INTERVAL.dividedBy(3));
        long initialCount = countCertificates();
        long previousCount = -1;
        long count = initialCount;
        boolean mayHaveBacklog = hasFailedTaps;
        while (System.nanoTime() - startNanos < maxWait.toNanos()
                && (count != previousCount
                        || (mayHaveBacklog && System.nanoTime() - startNanos < MIN_RETURN_WAIT.toNanos()))) {
            Thread.sleep(IDLE_INTERVAL);
            previousCount = count;
            count = countCertificates();
            mayHaveBacklog = hasFailedTaps && !areGatewaysDrained();
        }
        context.getCounters().add("certificates_submitted_late", count - initialCount);
        long height =
                Math.max(ledger.fetchSealedHeight() + (hasFailedTaps ? 2 : 1), mayHaveBacklog ? startHeight + 3 : 0);
        context.getProgress().accept("Waiting for the ledger to confirm batch " + height);
        ledger.awaitConfirmed(LedgerRouting.COORDINATOR_PARTITION, height);
    }

    /** Records this worker's share of the batches from {@code firstHeight} to {@code lastHeight}, which must be sealed. */
    void recordBatches(long firstHeight, long lastHeight) throws InterruptedException {
        WorkerShare share = context.getShare();
        List<RunContext.Task> tasks = new ArrayList<>();
        for (int partition : partitions) {
            // Consecutive batches have similar sizes, so the workers take them in turn.
            Queue<Long> heights = LongStream.rangeClosed(firstHeight, lastHeight)
                    .filter(height -> (height + partition) % share.count() == share.index())
                    .boxed()
                    .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
            for (int reader = Math.min(heights.size(), Math.max(1, MAX_OPEN_READS_PER_PARTITION / share.count()));
                    reader > 0;
                    reader--) {
                String fileName = "ledger-%s-from-%s-%s".formatted(partition, firstHeight, reader);
                tasks.add(() -> recordPartition(partition, heights, context.createHistoryWriter(fileName)));
            }
        }
        context.runTasks(tasks);
    }

    /** Records the network's parameters, and on the first worker the headers. The checker derives from the last one which batches are confirmed. */
    void recordNetwork(Path historyDirectory, long lastHeight) throws IOException, InterruptedException {
        createFacts(lastHeight).writeTo(historyDirectory);
        if (context.getShare().index() == 0) {
            recordHeaders(lastHeight);
        }
    }

    /** Returns whether every gateway answers and has empty outboxes. */
    private boolean areGatewaysDrained() {
        LocalCluster cluster = context.getCluster();
        for (NodeSpec gateway : cluster.getDeployment().listNodes(Role.GATEWAY)) {
            try {
                JsonNode status = Json.parse(gateway.name(), NodeProbe.fetchPage(gateway, "/status"), JsonNode.class);
                if (status.path("completion_entries").asLong()
                                + status.path("outbox_entries").asLong()
                        > 0) {
                    return false;
                }
            } catch (IOException notAnswering) {
                return false;
            }
        }
        return true;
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
        ledger.awaitSealed(partitions.getFirst(), lastHeight);
        for (long height = 0; height <= lastHeight; height++) {
            history.recordLedgerHeader(fetchBatch(height).encode());
        }
    }

    private void recordPartition(int partition, Queue<Long> heights, HistoryWriter history)
            throws InterruptedException {
        for (Long height; (height = heights.poll()) != null; ) {
            ledger.awaitSealed(partition, height);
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

    private NetworkFacts createFacts(long lastHeight) throws InterruptedException {
        NetworkPolicy policy = ledger.runCall((client, callback) -> client.getPolicy(partitions.getFirst(), callback));
        NetworkParameters parameters = directory.parameters();
        // The ledger does not publish the first batch of version 6. A private cluster starts with its newest version.
        long rulesVersion6Height = policy.rulesVersion() < 6 ? 0 : isPrivateCluster ? 1 : lastHeight;
        return new NetworkFacts(
                formatHex(parameters.networkId()),
                formatHex(parameters.ledgerKey()),
                parameters.genesisTimeMillis(),
                parameters.batchIntervalMillis(),
                parameters.confirmationDepth(),
                parameters.getSettlementMarginMillis(),
                policy.rulesHeight(),
                rulesVersion6Height,
                policy.reversalWindowMillis(),
                computeClaimWindowMillis(),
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

    /** Applies the topology's setting, or the default in docs/ledger.md. Returns 0 for a cluster that others configure. */
    private long computeClaimWindowMillis() {
        if (!isPrivateCluster) {
            return 0;
        }
        long configuredMillis = Json.getMapper()
                .valueToTree(context.getWorkload().topology())
                .at("/settings/ledger/claim_window_millis")
                .asLong();
        NetworkParameters parameters = directory.parameters();
        return configuredMillis > 0
                ? configuredMillis
                : Math.ceilDiv(parameters.acceptMarginMillis() * 105, 100) + 2 * parameters.batchIntervalMillis();
    }

    private static String formatHex(Encodable value) {
        return HexFormat.of().formatHex(value.encode());
    }
}
