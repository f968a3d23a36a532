package org.signonce.ledger.service;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.signonce.ledger.state.spend.SpendFeed;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.ledger.SettledRange;
import org.signonce.protocol.api.ledger.SpendFeedCursor;
import org.signonce.protocol.api.ledger.SpendFeedMethods;
import org.signonce.protocol.api.ledger.SpendFeedPage;
import org.signonce.protocol.api.ledger.SpendFeedPosition;
import org.signonce.protocol.api.ledger.SpendFeedQuery;
import org.signonce.runtime.Environment;

/**
 * Serves the spend feed. Unlike other queries it does not wait for the mirror: every range in the feed belongs to a
 * verified certificate, and a guarantor that learns of it only refuses more.
 */
public final class SpendFeedService {
    private final Environment environment;
    private final Partition partition;
    private final QueryScheduler scheduler;
    private final long incarnation;

    private SpendFeedPosition committedEnd = SpendFeedPosition.START;
    private boolean isAwaitingCommit;

    public SpendFeedService(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
        scheduler = partition.createQueryScheduler();
        incarnation = environment.getRandom().nextLong();
    }

    public void register() {
        environment.getNetwork().register(SpendFeedMethods.READ_SPEND_FEED, (caller, query, responder) -> {
            if (partition.admitUncommitted(responder)) {
                scheduler.submitQuery(caller, responder, onFinished -> {
                    responder.respond(readPage(query));
                    onFinished.run();
                });
            }
        });
    }

    private SpendFeedPage readPage(SpendFeedQuery query) {
        SpendFeed feed = partition.getView().getSpendFeed();
        advanceCommittedEnd(feed.getEnd());
        List<Integer> committeeIds = SpendFeedMethods.listFollowedIds(
                partition.getView().getRegistry().listActiveCommittees(), query.operator());
        IntSet followedIds = new IntOpenHashSet(committeeIds);
        SpendFeedCursor cursor = query.cursor();
        SpendFeedPosition position = cursor.incarnation() == incarnation ? cursor.next() : cursor.committed();
        SpendFeedPosition start = feed.getStart();
        long gapEndHeight = position.isBefore(start) ? start.height() + Long.signum(start.index()) : 0;
        List<SettledRange> ranges = new ArrayList<>();
        SpendFeedPosition next = feed.read(
                position,
                key -> query.keys().contains(key) && followedIds.contains(PartitionKey.getCommitteeId(key)),
                ranges);
        SpendFeedPosition committed = cursor.committed().max(next.min(committedEnd));
        return new SpendFeedPage(
                committeeIds,
                gapEndHeight,
                ranges,
                new SpendFeedCursor(incarnation, next, committed),
                next.isBefore(feed.getEnd()));
    }

    private void advanceCommittedEnd(SpendFeedPosition end) {
        if (!isAwaitingCommit) {
            isAwaitingCommit = true;
            partition.getLog().awaitCommitted(() -> {
                isAwaitingCommit = false;
                committedEnd = end;
            });
        }
    }
}
