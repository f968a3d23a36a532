package org.signonce.client.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.MovementPage;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.rpc.CallResult;

/**
 * Reads the movements of one account from all partitions, in descending order of {@link Position}. It holds one page
 * per partition. Only one call of {@link #readMovements} may be outstanding.
 */
public final class MovementReader {
    /** Identifies a movement, and orders those of one account. */
    public record Position(long height, int partition, long index) {
        /** Returns the position that precedes, in reading order, every movement up to batch {@code height}. */
        public static Position createEndOfBatch(long height) {
            return new Position(height, Integer.MAX_VALUE, 0);
        }
    }

    public record Item(Position position, AccountMovement movement) {}

    private static final class Source {
        private final ArrayDeque<Item> items = new ArrayDeque<>();

        /** Null once the partition has no further page. */
        private @Nullable MovementQuery nextQuery;

        private boolean hasAnswered;
    }

    private final LedgerClient ledger;
    private final List<Source> sources = new ArrayList<>();
    private long startBalance;
    private int outstandingCount;
    private CallResult.@Nullable Failure<List<Item>> failure;

    /** Reads the movements below {@code start} and down to batch {@code minHeight}. */
    public MovementReader(LedgerClient ledger, PublicKey account, Position start, long minHeight, int pageSize) {
        this.ledger = ledger;
        for (int partition = 0; partition < ledger.getRouting().getPartitionCount(); partition++) {
            long maxHeight = partition > start.partition() ? start.height() - 1 : start.height();
            long maxIndex = partition == start.partition() ? start.index() - 1 : Long.MAX_VALUE;
            Source source = new Source();
            source.nextQuery =
                    new MovementQuery(account, minHeight, Math.max(0, maxHeight), Math.max(0, maxIndex), pageSize);
            sources.add(source);
        }
    }

    /** Returns the sum of all movements below the start position. Requires that a read has succeeded. */
    public long getStartBalance() {
        return startBalance;
    }

    /** Passes the next movements to {@code callback}, possibly inside this call. An empty list marks the end. */
    public void readMovements(Consumer<CallResult<List<Item>>> callback) {
        failure = null;
        outstandingCount = 1;
        for (int partition = 0; partition < sources.size(); partition++) {
            MovementQuery query = sources.get(partition).nextQuery;
            if (query != null && sources.get(partition).items.isEmpty()) {
                fetchPage(partition, query, callback);
            }
        }
        finishCall(callback);
    }

    private void fetchPage(int partition, MovementQuery query, Consumer<CallResult<List<Item>>> callback) {
        outstandingCount++;
        ledger.getMovements(partition, query, result -> {
            switch (result) {
                case CallResult.Success<MovementPage>(MovementPage page) -> addPage(partition, query, page);
                case CallResult.Failure<MovementPage> error -> failure = error.cast();
            }
            finishCall(callback);
        });
    }

    private void addPage(int partition, MovementQuery query, MovementPage page) {
        Source source = sources.get(partition);
        if (!source.hasAnswered) {
            source.hasAnswered = true;
            startBalance += page.netAmount();
        }
        long index = page.newestIndex();
        for (MovementPage.Entry entry : page.entries()) {
            source.items.add(new Item(new Position(entry.height(), partition, index--), entry.movement()));
        }
        source.nextQuery = page.entries().size() < query.limit()
                ? null
                : new MovementQuery(query.account(), query.minHeight(), query.maxHeight(), index, query.limit());
    }

    private void finishCall(Consumer<CallResult<List<Item>>> callback) {
        if (--outstandingCount == 0) {
            callback.accept(failure != null ? failure : new CallResult.Success<>(mergePages()));
        }
    }

    /** Removes items in order until a partition's next page is needed to continue. */
    private List<Item> mergePages() {
        List<Item> merged = new ArrayList<>();
        while (true) {
            Source newest = null;
            for (Source source : sources) {
                if (source.items.isEmpty()) {
                    if (source.nextQuery != null) {
                        return merged;
                    }
                } else if (newest == null || getNextHeight(source) >= getNextHeight(newest)) {
                    newest = source;
                }
            }
            if (newest == null) {
                return merged;
            }
            merged.add(newest.items.removeFirst());
        }
    }

    private static long getNextHeight(Source source) {
        return source.items.getFirst().position().height();
    }
}
