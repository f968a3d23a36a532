package org.signonce.client.bank;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.BatchHeader;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.api.ledger.SupplyChange;
import org.signonce.protocol.api.ledger.SupplyPage;
import org.signonce.protocol.api.ledger.SupplyQuery;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallFailedException;

/** Reads the supply changes of a period, oldest first, and sums them. It holds one page of each list. Its methods block. */
public final class StatementReader {
    /** The ledger queries that a statement needs. */
    public interface Source {
        /** Returns the newest batch that every partition knows as confirmed. */
        long fetchConfirmedHeight();

        SealedBatch fetchBatch(long height);

        SupplyPage fetchPage(int partition, SupplyQuery query);
    }

    /** One of the two lists of one partition. */
    private final class ChangeList {
        private final int partition;
        private final ArrayDeque<SupplyChange> changes = new ArrayDeque<>();
        private @Nullable SupplyQuery nextQuery;

        ChangeList(int partition, boolean readsRedemptions) {
            this.partition = partition;
            nextQuery = new SupplyQuery(readsRedemptions, firstHeight, 0, SupplyQuery.MAX_LIMIT);
        }

        /** Returns {@link Long#MAX_VALUE} at the end of the list. */
        long fetchNextHeight() {
            if (changes.isEmpty() && nextQuery != null) {
                SupplyPage page = source.fetchPage(partition, nextQuery);
                changes.addAll(page.changes());
                nextQuery = changes.size() < nextQuery.limit()
                        ? null
                        : new SupplyQuery(nextQuery.readsRedemptions(), 0, page.nextIndex(), nextQuery.limit());
            }
            return changes.isEmpty() ? Long.MAX_VALUE : changes.getFirst().height();
        }
    }

    private final Source source;
    private final NetworkParameters parameters;
    private final long firstHeight;
    private final long lastHeight;
    private final boolean isFinal;
    private final SupplyStatement.Outstanding opening;
    private final List<ChangeList> lists = new ArrayList<>();
    private final long unlistedIssued;

    /** The period has the batches whose ledger time is at least {@code start} and before {@code end}. */
    public StatementReader(Source source, NetworkDirectory network, Instant start, Instant end) {
        if (!start.isBefore(end)) {
            throw new IllegalArgumentException("start must be before end, got %s and %s".formatted(start, end));
        }
        this.source = source;
        parameters = network.parameters();
        long confirmedHeight = source.fetchConfirmedHeight();
        firstHeight = Math.max(1, parameters.getFirstHeightAtOrAfter(start.toEpochMilli()));
        if (firstHeight > confirmedHeight + 1) {
            throw new IllegalArgumentException(
                    "the period starts at %s, but the ledger's newest confirmed batch has the time %s"
                            .formatted(start, Instant.ofEpochMilli(parameters.getBatchTimeMillis(confirmedHeight))));
        }
        long endHeight = Math.max(1, parameters.getFirstHeightAtOrAfter(end.toEpochMilli()));
        lastHeight = Math.min(endHeight - 1, confirmedHeight);
        isFinal = lastHeight == endHeight - 1;
        opening = fetchOutstanding(firstHeight - 1);
        long firstListedHeight = source.fetchPage(0, new SupplyQuery(/* readsRedemptions= */ true, 0, 0, 1))
                .firstListedHeight();
        // Nothing is redeemed before the lists start, so all growth until then was issued.
        long lastUnlistedHeight = firstListedHeight == 0 ? lastHeight : Math.min(lastHeight, firstListedHeight - 1);
        unlistedIssued = lastUnlistedHeight < firstHeight
                ? 0
                : fetchOutstanding(lastUnlistedHeight).getTotal() - opening.getTotal();
        for (int partition = 0; partition < network.ledgerPartitions().size(); partition++) {
            lists.add(new ChangeList(partition, /* readsRedemptions= */ false));
            lists.add(new ChangeList(partition, /* readsRedemptions= */ true));
        }
    }

    public long getFirstHeight() {
        return firstHeight;
    }

    public SupplyStatement.Outstanding getOpening() {
        return opening;
    }

    /** See {@link SupplyStatement#unlistedIssued}. */
    public long getUnlistedIssued() {
        return unlistedIssued;
    }

    /** Passes each change of the period to {@code consumer}, and returns the totals. Call it once. */
    public SupplyStatement readChanges(Consumer<SupplyChange> consumer) {
        long minted = 0;
        long issued = 0;
        long redeemed = 0;
        for (SupplyChange change = takeChange(); change != null; change = takeChange()) {
            consumer.accept(change);
            switch (change.kind()) {
                case MINT -> minted += change.amount();
                case ISSUE, GENESIS_BOND -> issued += change.amount();
                case REDEMPTION -> redeemed += change.amount();
            }
        }
        return new SupplyStatement(
                firstHeight,
                lastHeight,
                isFinal,
                opening,
                minted,
                issued + unlistedIssued,
                unlistedIssued,
                redeemed,
                fetchOutstanding(lastHeight));
    }

    private @Nullable SupplyChange takeChange() {
        ChangeList oldest = Collections.min(lists, Comparator.comparingLong(ChangeList::fetchNextHeight));
        return oldest.fetchNextHeight() <= lastHeight ? oldest.changes.removeFirst() : null;
    }

    private SupplyStatement.Outstanding fetchOutstanding(long height) {
        SealedBatch batch = source.fetchBatch(height);
        BatchHeader header = batch.header().header();
        if (height > 0
                && !(header.equals(
                                SealedBatch.createHeader(parameters, height, header.previousHash(), batch.summaries()))
                        && batch.header().verify(parameters))) {
            throw new CallFailedException(
                    ErrorCode.MALFORMED, "the ledger has not signed the totals of batch height=" + height);
        }
        return SupplyStatement.Outstanding.sumSummaries(batch.summaries());
    }
}
