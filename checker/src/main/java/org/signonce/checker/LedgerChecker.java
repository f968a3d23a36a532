package org.signonce.checker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.signonce.checker.history.NetworkFacts;
import org.signonce.checker.wire.BatchFields;
import org.signonce.checker.wire.BatchFields.Summary;
import org.signonce.checker.wire.BatchFields.Totals;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.DomainHasher;
import org.signonce.checker.wire.LedgerEntry.ReturnsCollection;
import org.signonce.checker.wire.MerkleAccumulator;

/** Checks the hash chain, that each header commits to the exported entries, and conservation at every batch. */
final class LedgerChecker {
    private record PartitionBatch(int partition, long height) {}

    private final NetworkFacts facts;
    private final Bytes32 networkId;
    private final Findings findings;
    private final NavigableMap<Long, BatchFields> batches = new ConcurrentSkipListMap<>();
    /** The pages in this worker's files, by index. */
    private final Map<PartitionBatch, NavigableMap<Integer, Supplier<ByteBuffer>>> localPages =
            new ConcurrentHashMap<>();
    /** The indexes of the pages in all workers' files. */
    private final Map<PartitionBatch, BitSet> recordedPages = new HashMap<>();

    private final Set<Integer> recordedPartitions = new TreeSet<>();
    private final Map<ReturnsCollection, Long> collectionHeights = new ConcurrentHashMap<>();

    LedgerChecker(NetworkFacts facts, Findings findings) {
        this.facts = facts;
        this.networkId = Bytes32.parseHex(facts.networkId());
        this.findings = findings;
    }

    void addBatch(BatchFields batch) {
        BatchFields earlier = batches.putIfAbsent(batch.header().height(), batch);
        if (earlier != null && !earlier.headerHash().equals(batch.headerHash())) {
            findings.addViolation(
                    Check.BROKEN_CHAIN,
                    "two headers have height %d",
                    batch.header().height());
        }
    }

    /** {@code loader} reads the page again when its batch is replayed. Thread-safe. */
    void addLocalPage(int partition, long height, int pageIndex, Supplier<ByteBuffer> loader) {
        localPages
                .computeIfAbsent(new PartitionBatch(partition, height), _ -> new ConcurrentSkipListMap<>())
                .put(pageIndex, loader);
    }

    void addRecordedPage(int partition, long height, int pageIndex) {
        BitSet pageIndexes = recordedPages.computeIfAbsent(new PartitionBatch(partition, height), _ -> new BitSet());
        if (pageIndexes.get(pageIndex)) {
            throw new IllegalArgumentException(
                    "page %d of batch %d, partition %d is recorded twice".formatted(pageIndex, height, partition));
        }
        pageIndexes.set(pageIndex);
        recordedPartitions.add(partition);
    }

    void addCollection(ReturnsCollection collection, long height) {
        collectionHeights.merge(collection, height, Math::min);
    }

    long getLastHeight() {
        return batches.isEmpty() ? 0 : batches.lastKey();
    }

    boolean hasAllPartitions() {
        return recordedPartitions.size() == facts.ledgerPartitionCount();
    }

    /** Returns whether the history has the partition that holds all bonds and claims. */
    boolean hasBondPartition() {
        return recordedPartitions.contains(0);
    }

    /** Returns whether every batch has a header with all summaries, which {@link #replayBatches} needs. */
    boolean checkHeaders() {
        findings.addCount("max_ledger_height", getLastHeight());
        findings.addCount("max_rules_version_2_height", facts.rulesHeight());
        if (batches.size() != getLastHeight() + 1) {
            findings.addViolation(
                    Check.BROKEN_CHAIN, "heights 0 to %d have only %d headers", getLastHeight(), batches.size());
            return false;
        }
        return List.copyOf(batches.values()).parallelStream()
                .map(this::checkHeader)
                .reduce(true, Boolean::logicalAnd);
    }

    /**
     * Replays the batches whose pages this worker has, and returns {@link CheckReport#creditImbalances}. If {@code
     * includesUnrecorded}, it also replays as empty those of which no worker has a page.
     */
    Map<Integer, List<Long>> replayBatches(boolean includesUnrecorded, int threadCount)
            throws IOException, InterruptedException {
        Map<Integer, List<Long>> imbalances = new TreeMap<>();
        List<PartitionBatch> replayed = new ArrayList<>();
        for (int partition : recordedPartitions) {
            imbalances.put(
                    partition,
                    Collections.synchronizedList(
                            new ArrayList<>(Collections.nCopies(Math.toIntExact(getLastHeight()), 0L))));
            LongStream.rangeClosed(1, getLastHeight())
                    .mapToObj(height -> new PartitionBatch(partition, height))
                    .filter(batch ->
                            localPages.containsKey(batch) || (includesUnrecorded && !recordedPages.containsKey(batch)))
                    .forEach(replayed::add);
        }
        ParallelTasks.runAll(
                replayed,
                threadCount,
                batch -> Objects.requireNonNull(imbalances.get(batch.partition))
                        .set((int) batch.height - 1, replayBatch(batch.partition, batch.height)));
        return imbalances;
    }

    /** {@code imbalances} must cover every partition. */
    static void checkCreditsBalance(Map<Integer, List<Long>> imbalances, Findings findings) {
        int batchCount = imbalances.values().stream().mapToInt(List::size).min().orElse(0);
        for (int index = 0; index < batchCount; index++) {
            long sum = 0;
            for (List<Long> partitionImbalances : imbalances.values()) {
                sum += partitionImbalances.get(index);
            }
            if (sum != 0) {
                findings.addViolation(
                        Check.CREDIT_MISMATCH,
                        "batch %d: the credits that partitions %s received differ from those that they sent",
                        index + 1,
                        imbalances.keySet());
            }
        }
    }

    /** Returns whether the batch has a summary for each partition. */
    private boolean checkHeader(BatchFields batch) {
        BatchFields.Header header = batch.header();
        long height = header.height();
        Bytes32 expectedPrevious =
                height == 0 ? Bytes32.ZERO : getBatch(height - 1).headerHash();
        if (!header.previousHash().equals(expectedPrevious)) {
            findings.addViolation(Check.BROKEN_CHAIN, "batch %d: previousHash is not the preceding header", height);
        }
        if (header.timeMillis() != facts.getLedgerTimeMillis(height)) {
            findings.addViolation(Check.BROKEN_CHAIN, "batch %d has timeMillis=%d", height, header.timeMillis());
        }
        if (!batch.isSignedBy(Bytes32.parseHex(facts.ledgerKey()))) {
            findings.addViolation(Check.BROKEN_CHAIN, "batch %d: the ledger's signature is invalid", height);
        }
        MerkleAccumulator lockTree = new MerkleAccumulator(new DomainHasher(networkId));
        long heldMinusIssued = 0;
        for (Summary summary : batch.summaries()) {
            lockTree.addNode(summary.lockRoot());
            Totals totals = summary.totals();
            heldMinusIssued += totals.accounts() + totals.locks() + totals.bonds() - totals.issued();
        }
        if (heldMinusIssued != 0) {
            findings.addViolation(
                    Check.VALUE_NOT_CONSERVED,
                    "batch %d: accounts + locks + bonds - issued = %d",
                    height,
                    heldMinusIssued);
        }
        boolean isComplete = batch.summaries().size() == (height == 0 ? 0 : facts.ledgerPartitionCount());
        if (!isComplete
                || !batch.summariesHash().equals(header.contentRoot())
                || !lockTree.computeRoot().equals(header.lockRoot())) {
            findings.addViolation(Check.CONTENT_MISMATCH, "batch %d: the header does not match its summaries", height);
        }
        return isComplete;
    }

    private long replayBatch(int partition, long height) {
        Totals previous = height == 1
                ? Totals.ZERO
                : getBatch(height - 1).summaries().get(partition).totals();
        BatchReplay replay = new BatchReplay(
                networkId,
                previous,
                facts.hasRulesVersion2(height),
                collection -> collectionHeights.getOrDefault(collection, height) < height);
        localPages
                .getOrDefault(new PartitionBatch(partition, height), Collections.emptyNavigableMap())
                .values()
                .forEach(loader -> replay.applyPage(loader.get()));
        Summary expected = replay.finishSummary();
        Summary stated = getBatch(height).summaries().get(partition);
        if (!expected.equals(stated)) {
            boolean hasSameEntries = expected.operationsHash().equals(stated.operationsHash())
                    && expected.creditsHash().equals(stated.creditsHash());
            findings.addViolation(
                    hasSameEntries && !expected.totals().equals(stated.totals())
                            ? Check.TOTALS_MISMATCH
                            : Check.CONTENT_MISMATCH,
                    "batch %d, partition %d: the entries give %s, but the header states %s",
                    height,
                    partition,
                    expected,
                    stated);
        }
        return replay.getCreditImbalance();
    }

    private BatchFields getBatch(long height) {
        return Objects.requireNonNull(batches.get(height));
    }
}
