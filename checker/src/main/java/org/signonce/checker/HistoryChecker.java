package org.signonce.checker;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.signonce.checker.history.HistoryReader;
import org.signonce.checker.history.NetworkFacts;

/**
 * Checks a recorded history against the promises in docs/guarantees.md.
 *
 * <p>Only spends of one owner can conflict, so the history is split by owner into buckets that are checked
 * independently. It may be spread over several workers in any way, except that the pages of one partition's batch stay
 * together. Each worker {@linkplain #routeHistory routes} its files into buckets, and {@linkplain #checkShare checks}
 * its share of the buckets with the events of all workers. The merged reports equal the report of the whole history.
 */
public final class HistoryChecker implements AutoCloseable {
    /** The share of the heap that undecoded events may fill; the rest is for the decoded buckets. */
    private static final double BUCKET_HEAP_SHARE = 0.25;
    /** Consecutive blocks hold pages of one batch, whose payments to one merchant make one event. */
    private static final int BLOCKS_PER_ROUTER = 32;

    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

    /** Returns what {@link #readBucket} returns on another worker. */
    @FunctionalInterface
    public interface BucketSource {
        byte[] fetchBucket(int workerIndex, int bucketIndex) throws IOException, InterruptedException;
    }

    private final CheckContext context;
    private final EventBuckets buckets;

    private HistoryChecker(CheckContext context, EventBuckets buckets) {
        this.context = context;
        this.buckets = buckets;
    }

    /** Checks a whole history. Throws {@link IOException} if it is unreadable or incomplete. */
    public static CheckReport check(Path historyDirectory) throws IOException {
        return check(historyDirectory, getDefaultMemoryLimitBytes());
    }

    static CheckReport check(Path historyDirectory, long memoryLimitBytes) throws IOException {
        try (HistoryChecker checker = routeHistory(historyDirectory, memoryLimitBytes)) {
            return checker.checkShare(0, 1, (_, bucketIndex) -> checker.readBucket(bucketIndex));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the check was interrupted");
        }
    }

    /** Reads one worker's files. Events that do not fit the heap go to a temporary file in {@code historyDirectory}. */
    public static HistoryChecker routeHistory(Path historyDirectory) throws IOException, InterruptedException {
        return routeHistory(historyDirectory, getDefaultMemoryLimitBytes());
    }

    static HistoryChecker routeHistory(Path historyDirectory, long memoryLimitBytes)
            throws IOException, InterruptedException {
        CheckContext context = CheckContext.create(NetworkFacts.readFrom(historyDirectory));
        List<List<HistoryReader.Block>> blockGroups = HistoryReader.listBlocks(historyDirectory).stream()
                .gather(Gatherers.windowFixed(BLOCKS_PER_ROUTER))
                .toList();
        var buckets = new EventBuckets(historyDirectory, memoryLimitBytes);
        try {
            ParallelTasks.runAll(blockGroups, CORE_COUNT, blocks -> EventRouter.routeBlocks(blocks, context, buckets));
        } catch (IOException | InterruptedException | RuntimeException e) {
            buckets.close();
            throw e;
        }
        return new HistoryChecker(context, buckets);
    }

    /** Returns this worker's events of one bucket. Thread-safe. */
    public byte[] readBucket(int bucketIndex) throws IOException {
        return buckets.readBucket(bucketIndex);
    }

    /** Runs once. {@link CheckReport#merge} combines the results of all workers, and completes the check. */
    public CheckReport checkShare(int workerIndex, int workerCount, BucketSource otherWorkers)
            throws IOException, InterruptedException {
        BucketSource source = (sourceIndex, bucketIndex) -> sourceIndex == workerIndex
                ? readBucket(bucketIndex)
                : otherWorkers.fetchBucket(sourceIndex, bucketIndex);
        boolean isFirstWorker = workerIndex == 0;

        // Every worker needs the state of the whole network, but its findings must count once.
        context.findings().setRecording(isFirstWorker);
        var networkEvents = new NetworkEventReader(context);
        for (int sourceIndex = 0; sourceIndex < workerCount; sourceIndex++) {
            EventBuckets.readEvents(
                    source.fetchBucket(sourceIndex, EventBuckets.NETWORK_BUCKET), networkEvents::addEvent);
        }
        context.replayNetworkEntries();
        context.evidence().checkEvidence(context.committees(), context.findings());
        boolean hasCompleteHeaders = context.ledger().checkHeaders();
        context.findings().setRecording(true);

        List<Integer> bucketIndexes = IntStream.range(0, EventBuckets.OWNER_BUCKET_COUNT)
                .filter(bucketIndex -> bucketIndex % workerCount == workerIndex)
                .boxed()
                .toList();
        // Additional threads keep the cores busy while others wait for the network.
        ParallelTasks.runAll(bucketIndexes, workerCount == 1 ? CORE_COUNT : 2 * CORE_COUNT + 4, bucketIndex -> {
            var bucket = new BucketHistory(context);
            for (int offset = 0; offset < workerCount; offset++) {
                int sourceIndex = (bucketIndex / workerCount + offset) % workerCount;
                EventBuckets.readEvents(source.fetchBucket(sourceIndex, bucketIndex), bucket::addEvent);
            }
            checkBucket(context, bucket);
        });

        Map<Integer, List<Long>> creditImbalances =
                hasCompleteHeaders ? context.ledger().replayBatches(isFirstWorker, CORE_COUNT) : Map.of();
        if (workerCount == 1 && context.ledger().hasAllPartitions()) {
            LedgerChecker.checkCreditsBalance(creditImbalances, context.findings());
        }
        ClaimChecker claims = context.claims();
        return context.findings().createReport(creditImbalances, claims.getClaimedValue(), claims.getUnpaidValue());
    }

    /** Deletes the temporary file. */
    @Override
    public void close() throws IOException {
        buckets.close();
    }

    private static void checkBucket(CheckContext context, BucketHistory bucket) {
        new PartialPaymentChecker(context, bucket).checkClaimedSpends();
        new ReleaseChecker(context, bucket).checkReleases();
        new OverlapChecker(context, bucket).checkOverlaps();
        new SettlementChecker(context, bucket).checkSettlement();
        new AcceptanceChecker(context).checkAcceptances(bucket);
        new RefundChecker(context, bucket).checkRefunds();
        bucket.holds.checkHolds(bucket.spends.values());
        bucket.deferredTaps.checkTaps(bucket::getLock);
        bucket.restrictions.checkLocks(bucket.locks.values());
        bucket.accounts.checkAccounts();
        bucket.returns.checkBalances(context.findings());
    }

    private static long getDefaultMemoryLimitBytes() {
        return (long) (Runtime.getRuntime().maxMemory() * BUCKET_HEAP_SHARE);
    }
}
