package org.signonce.checker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.signonce.checker.history.HistoryReader;
import org.signonce.checker.history.NetworkFacts;

/**
 * Checks a recorded history against the promises in docs/guarantees.md.
 *
 * <p>Only spends of one owner can conflict, so the history is split by owner into buckets that all cores check
 * independently. A history that does not fit in memory is read in several passes, each for a share of the owners.
 */
public final class HistoryChecker {
    /** The share of the heap that the buckets of one pass may fill; the rest is for the decoded buckets. */
    private static final double HEAP_SHARE_PER_PASS = 0.4;

    private HistoryChecker() {}

    /** Throws {@link IOException} if the history is unreadable or incomplete. */
    public static CheckReport check(Path historyDirectory) throws IOException {
        return check(historyDirectory, (long) (Runtime.getRuntime().maxMemory() * HEAP_SHARE_PER_PASS));
    }

    static CheckReport check(Path historyDirectory, long bytesPerPass) throws IOException {
        CheckContext context = CheckContext.create(NetworkFacts.readFrom(historyDirectory));
        List<HistoryReader.Block> blocks = HistoryReader.listBlocks(historyDirectory);
        long historyBytes =
                blocks.stream().mapToLong(HistoryReader.Block::length).sum();
        int passCount = Math.toIntExact(historyBytes / bytesPerPass + 1);
        try {
            for (int passIndex = 0; passIndex < passCount; passIndex++) {
                runPass(context, blocks, new OwnerBuckets(passIndex, passCount), passIndex == 0);
            }
            Map<Integer, List<Long>> creditImbalances = context.ledger().checkBatches();
            context.evidence().checkEvidence(context.committees(), context.findings());
            ClaimChecker claims = context.claims();
            return context.findings().createReport(creditImbalances, claims.getClaimedValue(), claims.getUnpaidValue());
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static void runPass(
            CheckContext context, List<HistoryReader.Block> blocks, OwnerBuckets buckets, boolean isFirstPass) {
        blocks.parallelStream().forEach(block -> EventRouter.routeBlock(block, context, buckets, isFirstPass));
        if (isFirstPass) {
            context.replayNetworkEntries();
        }
        IntStream.range(0, OwnerBuckets.BUCKET_COUNT).parallel().forEach(bucketIndex -> {
            BucketHistory bucket = new BucketHistory(context);
            buckets.drainBucket(bucketIndex, bucket::addEvent);
            new PartialPaymentChecker(context, bucket).checkClaimedSpends();
            new ReleaseChecker(context, bucket).checkReleases();
            new OverlapChecker(context, bucket).checkOverlaps();
            new SettlementChecker(context, bucket).checkSettlement();
            new AcceptanceChecker(context).checkAcceptances(bucket);
            new RefundChecker(context, bucket).checkRefunds();
            bucket.accounts.checkAccounts();
            bucket.returns.checkBalances(context.findings());
        });
    }
}
