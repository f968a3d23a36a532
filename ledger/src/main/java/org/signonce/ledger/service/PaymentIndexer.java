package org.signonce.ledger.service;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.BlockLocation;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.history.PaymentIndex;
import org.signonce.ledger.state.StoredPaymentEvent;
import org.signonce.ledger.store.HistoryLoader;
import org.signonce.ledger.store.HistorySource;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends the {@link PaymentIndex} by the committed blocks of every batch, the open one too, on a thread of its own. It runs
 * once a second, and at once for a query. Settlement never waits for it.
 */
final class PaymentIndexer {
    private static final Logger LOGGER = LoggerFactory.getLogger(PaymentIndexer.class);

    /** Leaves the processors to a starting node, and spares a short-lived one the database. */
    private static final Duration START_DELAY = Duration.ofSeconds(60);

    private static final Duration IDLE_DELAY = Duration.ofSeconds(1);
    private static final long MAX_WAIT_MILLIS = 3_000;
    private static final int MAX_BATCHES_PER_STEP = 16;
    private static final int MAX_EVENTS_PER_STEP = 4096;

    /** Between the steps for a backlog that no query awaits, so that it takes a fraction of a core. */
    private static final Duration STEP_DELAY = Duration.ofMillis(25);

    private record Waiter(
            PaymentEvent.Position target, long deadlineMillis, Consumer<CallResult<PaymentEvent.Position>> callback) {}

    /** The blocks that the index lacks before {@code end}. */
    private record Backlog(List<BlockLocation> blocks, PaymentEvent.Position end) {
        PaymentEvent.Position getStart() {
            return blocks.isEmpty() ? end : blocks.getFirst().getPosition(0);
        }
    }

    private final Environment environment;
    private final Partition partition;
    private final PaymentIndex index;
    private final HistoryLoader loader;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    /** Null while the index is not open. */
    private @Nullable Backlog backlog;

    private boolean isRunning;
    private boolean isFailing;

    PaymentIndexer(Environment environment, Partition partition, PaymentIndex index) {
        this.environment = environment;
        this.partition = partition;
        this.index = index;
        loader = partition.createLoader();
    }

    /** Requires that the partition has recovered. An index that is not persistent is filled only by queries. */
    void start() {
        if (index.isPersistent()) {
            environment.schedule(START_DELAY, this::runPeriodically);
        }
    }

    /** Passes the present end of the entries to {@code callback} once the index covers it, or fails with {@code UNAVAILABLE}. */
    void awaitIndexed(Consumer<CallResult<PaymentEvent.Position>> callback) {
        waiters.add(new Waiter(getEnd(), environment.getMonotonicMillis() + MAX_WAIT_MILLIS, callback));
        startIfIdle();
    }

    private void runPeriodically() {
        startIfIdle();
        environment.schedule(IDLE_DELAY, this::runPeriodically);
    }

    private void startIfIdle() {
        if (!isRunning) {
            isRunning = true;
            runStep(getEnd());
        }
    }

    /** Continues until the index covers {@code target} and no query waits. */
    private void runStep(PaymentEvent.Position target) {
        Consumer<CallResult<Backlog>> finish = result -> finishStep(target, result);
        Backlog current = backlog;
        if (current == null) {
            long lineage = partition.getHistoryLineage();
            loader.readHistory(_ -> new Backlog(List.of(), index.open(lineage, target)), finish);
            return;
        }
        answerWaiters(current.getStart());
        if (!current.blocks().isEmpty()) {
            loader.readHistory(sources -> indexBlocks(sources, current), finish);
        } else if (current.end().isBefore(target) || !waiters.isEmpty()) {
            loader.<Backlog>query(
                    () -> new CallResult.Success<>(listBlocks(current.end())),
                    result -> partition.getLog().awaitCommitted(() -> {
                        if (result instanceof CallResult.Success<Backlog>(Backlog listed)) {
                            loader.readHistory(sources -> indexBlocks(sources, listed), finish);
                        } else {
                            finish.accept(result);
                        }
                    }));
        } else {
            isRunning = false;
        }
    }

    private void finishStep(PaymentEvent.Position target, CallResult<Backlog> result) {
        switch (result) {
            case CallResult.Success<Backlog>(Backlog remaining) -> {
                isFailing &= backlog == null;
                backlog = remaining;
                if (waiters.isEmpty() && !remaining.blocks().isEmpty()) {
                    environment.schedule(STEP_DELAY, () -> runStep(target));
                } else {
                    runStep(target);
                }
            }
            case CallResult.Failure<Backlog> failure -> {
                if (!isFailing) {
                    LOGGER.warn("cannot extend the payment index: {}", failure.message());
                }
                isFailing = true;
                isRunning = false;
                backlog = null;
                while (!waiters.isEmpty()) {
                    waiters.remove().callback().accept(failure.cast());
                }
            }
        }
    }

    private void answerWaiters(PaymentEvent.Position indexedEnd) {
        while (!waiters.isEmpty()) {
            Waiter waiter = waiters.element();
            if (!indexedEnd.isBefore(waiter.target())) {
                waiters.remove().callback().accept(new CallResult.Success<>(waiter.target()));
            } else if (environment.getMonotonicMillis() >= waiter.deadlineMillis()) {
                String message = "the payment index has reached batch %d of %d"
                        .formatted(indexedEnd.height(), waiter.target().height());
                waiters.remove().callback().accept(new CallResult.Failure<>(ErrorCode.UNAVAILABLE, message));
            } else {
                return;
            }
        }
    }

    private PaymentEvent.Position getEnd() {
        long openHeight = partition.getState().getClosedHeight() + 1;
        return new PaymentEvent.Position(
                openHeight, partition.getState().getBlockPointers(openHeight).size(), 0);
    }

    private Backlog listBlocks(PaymentEvent.Position start) {
        PaymentEvent.Position end = getEnd();
        long lastHeight = Math.min(end.height(), start.height() + MAX_BATCHES_PER_STEP - 1);
        List<BlockLocation> blocks = new ArrayList<>();
        DataNotLoaded.forEach(
                LongStream.rangeClosed(start.height(), lastHeight).boxed().toList(), height -> {
                    LongArrayList pointers = partition.getState().getBlockPointers(height);
                    for (int blockIndex = height == start.height() ? start.blockIndex() : 0;
                            blockIndex < pointers.size();
                            blockIndex++) {
                        blocks.add(new BlockLocation(height, blockIndex, pointers.getLong(blockIndex)));
                    }
                });
        return new Backlog(
                blocks, lastHeight == end.height() ? end : PaymentEvent.Position.createStartOfBatch(lastHeight + 1));
    }

    /** Blocks, and returns what remains of {@code pending}. */
    private Backlog indexBlocks(Supplier<HistorySource> sources, Backlog pending) throws IOException {
        int eventCount = 0;
        int blockCount = 0;
        while (blockCount < pending.blocks().size() && eventCount < MAX_EVENTS_PER_STEP) {
            BlockLocation block = pending.blocks().get(blockCount++);
            List<StoredPaymentEvent> events = StoredPaymentEvent.readBlock(
                    partition.getParameters().networkId(), sources.get(), block, /* includesCertificates= */ true);
            index.addBlock(block, events.stream().map(StoredPaymentEvent::event).toList());
            eventCount += events.size();
        }
        var remaining = new Backlog(
                pending.blocks().subList(blockCount, pending.blocks().size()), pending.end());
        index.advanceTo(remaining.getStart());
        return remaining;
    }
}
