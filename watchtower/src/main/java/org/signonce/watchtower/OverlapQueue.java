package org.signonce.watchtower;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.protocol.api.ledger.OverlapMethods;
import org.signonce.protocol.api.ledger.OverlapMethods.RangeIndex;
import org.signonce.protocol.api.ledger.OverlapMethods.VotedRange;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;

/**
 * The reported spends of one source that one ledger partition has not yet compared with its certificates. The watchtower forgets a spend
 * within seconds at a high rate, and the ledger compares a certificate on arrival only while both of its nodes are up.
 */
final class OverlapQueue {
    private static final Duration BATCH_DELAY = Duration.ofMillis(100);
    private static final int MAX_QUERIES_IN_FLIGHT = 16;

    /** A query about history that neither node can read must not occupy its slot for ever. */
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(30);

    /** An input of the spend at {@code spendIndex} of a report. */
    record Entry(VotedRange range, byte[] encodedBundle, int spendIndex) {}

    private final Environment environment;
    private final PartitionCaller caller;
    private final int maxEntryCount;
    private final Counter droppedEntries;
    private final Consumer<List<Entry>> overlapListener;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private int queriesInFlight;
    private boolean isScheduled;

    OverlapQueue(
            Environment environment,
            PartitionCaller caller,
            int maxEntryCount,
            Counter droppedEntries,
            Consumer<List<Entry>> overlapListener) {
        this.environment = environment;
        this.caller = caller;
        this.maxEntryCount = maxEntryCount;
        this.droppedEntries = droppedEntries;
        this.overlapListener = overlapListener;
    }

    void addEntry(Entry entry) {
        if (entries.size() >= maxEntryCount) {
            entries.removeFirst();
            droppedEntries.increment();
        }
        entries.addLast(entry);
        sendQueries(OverlapMethods.MAX_RANGES);
    }

    /** Sends queries of at least {@code minEntryCount} entries now, and the remaining entries after a delay. */
    private void sendQueries(int minEntryCount) {
        while (entries.size() >= minEntryCount && queriesInFlight < MAX_QUERIES_IN_FLIGHT) {
            List<Entry> batch = new ArrayList<>();
            while (!entries.isEmpty() && batch.size() < OverlapMethods.MAX_RANGES) {
                batch.add(entries.removeFirst());
            }
            new Query(batch).start();
        }
        if (!entries.isEmpty() && !isScheduled) {
            isScheduled = true;
            environment.schedule(BATCH_DELAY, () -> {
                isScheduled = false;
                sendQueries(1);
            });
        }
    }

    private final class Query {
        private final List<Entry> batch;
        private Cancellable timeout = () -> {};

        Query(List<Entry> batch) {
            this.batch = batch;
        }

        void start() {
            queriesInFlight++;
            Cancellable call = caller.sendQuery(
                    OverlapMethods.FIND_OVERLAPS,
                    batch.stream().map(Entry::range).toList(),
                    this::finish);
            timeout = environment.schedule(QUERY_TIMEOUT, () -> {
                call.cancel();
                droppedEntries.add(batch.size());
                finish(List.of());
            });
        }

        private void finish(List<RangeIndex> overlapped) {
            timeout.cancel();
            queriesInFlight--;
            overlapListener.accept(overlapped.stream()
                    .filter(index -> index.value() < batch.size())
                    .map(index -> batch.get(index.value()))
                    .toList());
            sendQueries(OverlapMethods.MAX_RANGES);
        }
    }
}
