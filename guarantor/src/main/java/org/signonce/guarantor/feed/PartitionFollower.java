package org.signonce.guarantor.feed;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.signonce.guarantor.member.ShardPrimary;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.ReleasedRecords;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.api.ledger.SettledRange;
import org.signonce.protocol.api.ledger.SpendFeedCursor;
import org.signonce.protocol.api.ledger.SpendFeedMethods;
import org.signonce.protocol.api.ledger.SpendFeedPage;
import org.signonce.protocol.api.ledger.SpendFeedPosition;
import org.signonce.protocol.api.ledger.SpendFeedQuery;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Follows one ledger partition for one shard, until the shard is sealed. It polls the spend feed, and reads the batches
 * that the feed no longer holds from their exports at the same time.
 *
 * <p>The shard does not vote while it reads a backlog that may be older than {@link #MAX_LAG_MILLIS}. No vote waits for what
 * the ledger fails to serve.
 */
final class PartitionFollower {
    private static final long POLL_INTERVAL_MILLIS = 500;

    /** Applies after a large page. The work for 500 ms of a busy shard would delay the votes of every member's node. */
    private static final long BUSY_POLL_INTERVAL_MILLIS = 100;

    private static final int MIN_BUSY_PAGE_RANGES = 512;
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(1_500);

    /** Above the timeout of a poll, so that no fault of the ledger looks like an outage of the shard. */
    private static final long MIN_OUTAGE_MILLIS = 4_000;

    private static final long MAX_LAG_MILLIS = 5_000;

    /** A single call that fails before its timeout can be that of a stale connection. */
    private static final int MIN_LEDGER_OUTAGE_FAILURES = 2;

    /** The partition that proves a lock can be ahead of the one that settles its spends. */
    private static final long LOCK_HEIGHT_MARGIN = 3;

    /** Bounds the delay that one write adds to a vote. */
    private static final int MAX_RECORDS_PER_WRITE = 1024;

    /** The shard does not vote then, and each write waits for an fsync. Other shards of the node still vote. */
    private static final int MAX_RECORDS_PER_OVERDUE_WRITE = 2048;

    /** A ledger that settles the backlog of an outage takes up to a second for each page of an export. */
    private static final int MAX_CONCURRENT_EXPORTS = 4;

    /** The page has every spend that had its receipt before {@code requestMillis}, unless it has more. */
    private record FeedReply(SpendFeedPage page, long requestMillis) {}

    private final SpendFollower.Context context;
    private final Environment environment;
    private final ShardPrimary primary;
    private final int partition;
    private final KeyRange keys;
    private final ExportReader exports;
    private final ReadAhead<SpendFeedCursor, FeedReply> feedPages = new ReadAhead<>(this::readFeed);

    /** The batches whose exports are being read, each with its number of consecutive failures. */
    private final SortedMap<Long, Long> failureCountsByExportHeight = new TreeMap<>();

    private List<Integer> committeeIds;
    private SpendFeedCursor cursor;

    /** The exports of the batches from {@code nextExportHeight} to below {@code gapEndHeight} have not been started. */
    private long nextExportHeight;

    private long gapEndHeight;
    private long pollMillis;

    /** The shard holds every spend that had its receipt before this time. */
    private long completeMillis;

    private boolean isFirstPollAfterOutage;
    private boolean hasMorePages;
    private long pollFailureCount;

    PartitionFollower(SpendFollower.Context context, ShardPrimary primary, int partition) {
        this.context = context;
        this.environment = context.environment();
        this.primary = primary;
        this.partition = partition;
        this.keys = primary.getConfiguration().range();
        this.exports = new ExportReader(environment, context.directory(), partition, keys);
        committeeIds = SpendFeedMethods.listFollowedIds(context.directory().committees(), context.operator());
        FeedProgress progress = context.progress().get(partition, keys);
        cursor = SpendFeedCursor.of(progress.position());
        completeMillis = environment.getMonotonicMillis()
                - Math.min(MAX_LAG_MILLIS, Math.abs(environment.getWallMillis() - progress.pollTimeMillis()));
        pollMillis = completeMillis;
    }

    boolean hasCommittees() {
        return !committeeIds.isEmpty();
    }

    boolean isCatchingUp() {
        return isFirstPollAfterOutage || isReadingOverdueBacklog();
    }

    boolean isBehindOnCommittee(int committeeId) {
        return isReadingOverdueBacklog() && committeeIds.contains(committeeId);
    }

    private boolean isReadingOverdueBacklog() {
        return hasReadableBacklog() && environment.getMonotonicMillis() - completeMillis >= MAX_LAG_MILLIS;
    }

    private boolean hasReadableBacklog() {
        return pollFailureCount < MIN_LEDGER_OUTAGE_FAILURES
                && (hasMorePages
                        || failureCountsByExportHeight.values().stream()
                                .anyMatch(count -> count < MIN_LEDGER_OUTAGE_FAILURES));
    }

    /** Returns whether the shard was out of service and has no answer since, also before a poll has noticed the outage. */
    boolean isAwaitingFirstPage() {
        return isFirstPollAfterOutage || environment.getMonotonicMillis() - pollMillis >= MIN_OUTAGE_MILLIS;
    }

    long getLagMillis() {
        return hasCommittees() ? environment.getMonotonicMillis() - completeMillis : 0;
    }

    void poll() {
        if (primary.isSealed()) {
            return;
        }
        if (hasCommittees()) {
            primary.rememberWrittenSpends();
        }
        long nowMillis = environment.getMonotonicMillis();
        if (nowMillis - pollMillis >= MIN_OUTAGE_MILLIS) {
            isFirstPollAfterOutage = true;
            pollFailureCount = 0;
            feedPages.discardPage();
        }
        pollMillis = nowMillis;
        feedPages.readPage(cursor, result -> {
            switch (result) {
                case CallResult.Success<FeedReply>(FeedReply reply) -> handlePage(reply.page(), reply.requestMillis());
                case CallResult.Failure<FeedReply> failure -> handlePollFailure(failure.code());
            }
        });
    }

    private void readFeed(SpendFeedCursor fromCursor, Consumer<CallResult<FeedReply>> callback) {
        long requestMillis = environment.getMonotonicMillis();
        environment
                .getNetwork()
                .call(
                        context.directory().ledgerPartitions().get(partition).primary(),
                        SpendFeedMethods.READ_SPEND_FEED,
                        new SpendFeedQuery(context.operator(), keys, fromCursor),
                        POLL_TIMEOUT,
                        result -> callback.accept(result.map(page -> new FeedReply(page, requestMillis))));
    }

    private void handlePollFailure(ErrorCode code) {
        pollFailureCount += code == ErrorCode.TIMEOUT ? MIN_LEDGER_OUTAGE_FAILURES : 1;
        isFirstPollAfterOutage &= pollFailureCount < MIN_LEDGER_OUTAGE_FAILURES;
        finishPoll(POLL_INTERVAL_MILLIS);
    }

    private void handlePage(SpendFeedPage page, long requestMillis) {
        pollMillis = requestMillis;
        pollFailureCount = 0;
        if (page.hasMore()) {
            feedPages.prefetchPage(page.cursor());
        }
        committeeIds = page.committeeIds();
        if (page.gapEndHeight() > 0 && hasCommittees()) {
            addGap(cursor.committed().height(), page.gapEndHeight());
        }
        // A page is added in slices, and is a backlog until the last one.
        hasMorePages = page.hasMore() || !page.ranges().isEmpty();
        addRanges(page.ranges(), () -> {
            cursor = page.cursor();
            isFirstPollAfterOutage = false;
            hasMorePages = page.hasMore();
            if (!hasMorePages && !hasGap()) {
                completeMillis = pollMillis;
            }
            finishPoll(getPollIntervalMillis(page));
        });
    }

    private static long getPollIntervalMillis(SpendFeedPage page) {
        if (page.hasMore()) {
            return 0;
        }
        return page.ranges().size() >= MIN_BUSY_PAGE_RANGES ? BUSY_POLL_INTERVAL_MILLIS : POLL_INTERVAL_MILLIS;
    }

    private void finishPoll(long intervalMillis) {
        if (hasCommittees()) {
            SpendFeedPosition position = hasGap()
                    ? cursor.committed().min(new SpendFeedPosition(failureCountsByExportHeight.firstKey(), 0))
                    : cursor.committed();
            long wallMillis = environment.getWallMillis() - getLagMillis();
            context.progress().merge(new FeedProgress(partition, keys, position, Math.max(0, wallMillis)));
        }
        long delayMillis = pollMillis + intervalMillis - environment.getMonotonicMillis();
        environment.schedule(Duration.ofMillis(Math.max(0, delayMillis)), this::poll);
    }

    private boolean hasGap() {
        return !failureCountsByExportHeight.isEmpty();
    }

    private void addGap(long firstHeight, long endHeight) {
        gapEndHeight = Math.max(gapEndHeight, endHeight);
        if (!hasGap()) {
            // A reopened shard refuses all older locks.
            long reopenHeight = primary.getConfiguration().minLockHeight() - LOCK_HEIGHT_MARGIN;
            nextExportHeight =
                    Math.max(Math.max(firstHeight, reopenHeight), exports.getOldestRelevantHeight(endHeight));
        }
        startExports();
    }

    private void startExports() {
        nextExportHeight = Math.max(nextExportHeight, getProgressHeight());
        while (failureCountsByExportHeight.size() < MAX_CONCURRENT_EXPORTS && nextExportHeight < gapEndHeight) {
            failureCountsByExportHeight.put(nextExportHeight, 0L);
            readExport(nextExportHeight++, 0);
        }
    }

    /** A node with an empty disk learns the progress from its peers only after its first poll. */
    private long getProgressHeight() {
        return context.progress().get(partition, keys).position().height();
    }

    private void readExport(long height, int exportCursor) {
        if (primary.isSealed()) {
            return;
        }
        if (height < getProgressHeight()) {
            finishExport(height);
            return;
        }
        exports.readPage(height, exportCursor, committeeIds, result -> {
            switch (result) {
                case CallResult.Success<ExportReader.Page>(ExportReader.Page page) -> handleExport(height, page);
                case CallResult.Failure<ExportReader.Page> _ -> {
                    failureCountsByExportHeight.merge(height, 1L, Long::sum);
                    environment.schedule(
                            Duration.ofMillis(POLL_INTERVAL_MILLIS), () -> readExport(height, exportCursor));
                }
            }
        });
    }

    private void handleExport(long height, ExportReader.Page page) {
        failureCountsByExportHeight.put(height, 0L);
        addRanges(page.ranges().stream().map(this::withKnownFallbackTime).toList(), () -> {
            if (page.nextCursor() == 0) {
                finishExport(height);
            } else {
                readExport(height, page.nextCursor());
            }
        });
    }

    private void finishExport(long height) {
        failureCountsByExportHeight.remove(height);
        startExports();
    }

    /** An export gives only an upper bound, which would postpone the deletion of a known lock. */
    private SettledRange withKnownFallbackTime(SettledRange range) {
        long fallbackTimeMillis = context.table().getFallbackTimeMillis(getLockKey(range), range.fallbackTimeMillis());
        return new SettledRange(range.spendId(), range.lock(), fallbackTimeMillis, range.start(), range.end());
    }

    /** Skips the spends that this primary has just written for a vote. {@code onReplicated} waits for those too. */
    private void addRanges(List<SettledRange> ranges, Runnable onReplicated) {
        if (primary.isSealed()) {
            return;
        }
        List<SpendRecord> spends = new ArrayList<>();
        IntList rangeIndexes = new IntArrayList();
        int maxRecordCount = isReadingOverdueBacklog() ? MAX_RECORDS_PER_OVERDUE_WRITE : MAX_RECORDS_PER_WRITE;
        int rangeCount = 0;
        for (; rangeCount < ranges.size() && spends.size() < maxRecordCount; rangeCount++) {
            SettledRange range = ranges.get(rangeCount);
            if (!primary.hasRecentlyWritten(range.spendId())) {
                rangeIndexes.add(rangeCount);
                spends.add(new SpendRecord(
                        range.spendId(),
                        List.of(new SpendRecord.Range(
                                getLockKey(range), range.fallbackTimeMillis(), range.start(), range.end()))));
            }
        }
        long timeSeconds = LockStore.getTimeSeconds(environment);
        context.table().prefetchLocks(spends);
        List<SpendRecord> records = new ArrayList<>(spends.size());
        for (int index = 0; index < spends.size(); index++) {
            // One range expands to two records for each one that it overlaps.
            if (records.size() >= maxRecordCount) {
                rangeCount = rangeIndexes.getInt(index);
                break;
            }
            SpendRecord spend = spends.get(index);
            for (SpendRecord consumed : ReleasedRecords.createConsumedRecords(
                    context.table(), spend.ranges().getFirst(), spend.spendId())) {
                context.table().addSpend(consumed, timeSeconds);
                records.add(consumed);
            }
            context.recordCounter().increment();
        }
        List<SettledRange> remaining = ranges.subList(rangeCount, ranges.size());
        primary.writeWithoutVote(
                records, remaining.isEmpty() ? onReplicated : () -> addRanges(remaining, onReplicated));
    }

    private static LockKey getLockKey(SettledRange range) {
        return new LockKey(
                range.lock().partitionKey(),
                range.lock().idWord0(),
                range.lock().idWord1());
    }
}
