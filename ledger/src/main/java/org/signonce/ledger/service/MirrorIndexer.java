package org.signonce.ledger.service;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.StreamReader;
import org.signonce.ledger.history.StreamStore;
import org.signonce.ledger.replica.SnapshotHead;
import org.signonce.ledger.state.command.Command;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.storage.IoQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an {@link IndexedMirror} up to date with the log. For each new snapshot it builds another on a second thread, and the previous
 * one answers until that has caught up.
 */
final class MirrorIndexer {
    private static final Logger LOGGER = LoggerFactory.getLogger(MirrorIndexer.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** The part of the log that one task indexes at most, and so the lag up to which an index answers. */
    private static final long STEP_BYTES = 16 << 20;

    /** A blocking lookup in an index that covers the durable log. */
    @FunctionalInterface
    interface Lookup<T> {
        T run(IndexedMirror indexed, StreamReader reader);
    }

    private final Environment environment;
    private final StreamStore store;
    private final Command.Genesis genesis;
    private final Supplier<@Nullable SnapshotHead> currentHead;
    private final long heapBytes;
    private final IoQueue lookups;
    private final IoQueue builds;
    private final Backoff buildBackoff;
    private @Nullable IndexedMirror active;

    /** The snapshot that was current when the build of {@link #active} started. */
    private @Nullable SnapshotHead activeHead;

    /** @param currentHead returns null while an index would be obsolete at once */
    MirrorIndexer(
            Environment environment,
            StreamStore store,
            Command.Genesis genesis,
            Supplier<@Nullable SnapshotHead> currentHead,
            long heapBytes) {
        this.environment = environment;
        this.store = store;
        this.genesis = genesis;
        this.currentHead = currentHead;
        this.heapBytes = heapBytes;
        lookups = environment.getStorage().createIoQueue();
        builds = environment.getStorage().createIoQueue();
        buildBackoff = new Backoff(POLL_INTERVAL, Duration.ofSeconds(30), environment.getRandom());
    }

    void start() {
        pollSnapshot();
        pollLog();
    }

    boolean isCurrent() {
        return active != null && getLagBytes(active) <= STEP_BYTES;
    }

    long getSizeBytes() {
        return active == null ? 0 : active.getSizeBytes();
    }

    <T> void submitLookup(Lookup<T> lookup, Consumer<CallResult<T>> callback) {
        IndexedMirror indexed = active;
        if (indexed == null || !isCurrent()) {
            callback.accept(new CallResult.Failure<>(ErrorCode.UNAVAILABLE, "the mirror has not indexed its log"));
            return;
        }
        long toPosition = store.getLog().getDurablePosition();
        store.submit(lookups, reader -> lookup.run(indexed.extendTo(reader, toPosition), reader), callback);
    }

    private void pollLog() {
        // The other quarter of the heap that the indexes may use is for the successor.
        if (getSizeBytes() > heapBytes / 2) {
            LOGGER.warn("dropped the index of settled ranges, which needs more than half of heapBytes={}", heapBytes);
            active = null;
        }
        if (active == null || getLagBytes(active) <= 0) {
            environment.schedule(POLL_INTERVAL, this::pollLog);
        } else {
            submitStep(
                    lookups,
                    active,
                    result -> environment.schedule(
                            isCurrent() || result instanceof CallResult.Failure<?> ? POLL_INTERVAL : Duration.ZERO,
                            this::pollLog));
        }
    }

    private void pollSnapshot() {
        SnapshotHead head = currentHead.get();
        if (head == null || head.equals(activeHead) || (active != null && !areClosedLocksIndexed(head))) {
            environment.schedule(POLL_INTERVAL, this::pollSnapshot);
            return;
        }
        long seed = environment.getRandom().nextLong();
        long maxBytes = getBuildLimitBytes();
        store.submit(
                builds,
                _ -> IndexedMirror.loadSnapshot(store, genesis, head.getPosition() > 0, seed, maxBytes),
                result -> continueBuild(head, result));
    }

    private void continueBuild(SnapshotHead head, CallResult<IndexedMirror> result) {
        switch (result) {
            case CallResult.Failure<IndexedMirror> failure -> retryBuild(failure.message());
            case CallResult.Success<IndexedMirror>(IndexedMirror built) -> {
                if (built.getSizeBytes() > getBuildLimitBytes()) {
                    retryBuild("the index needs more than %d bytes of heap".formatted(getBuildLimitBytes()));
                } else if (getLagBytes(built) > STEP_BYTES / 4) {
                    submitStep(builds, built, next -> continueBuild(head, next));
                } else {
                    active = built;
                    activeHead = head;
                    buildBackoff.reset();
                    pollSnapshot();
                }
            }
        }
    }

    private void retryBuild(String reason) {
        LOGGER.warn("cannot index the settled ranges: {}", reason);
        environment.schedule(buildBackoff.nextDelay(), this::pollSnapshot);
    }

    private void submitStep(IoQueue queue, IndexedMirror indexed, Consumer<CallResult<IndexedMirror>> callback) {
        long toPosition = indexed.getEndPosition() + Math.min(STEP_BYTES, getLagBytes(indexed));
        store.submit(queue, reader -> indexed.extendTo(reader, toPosition), callback);
    }

    /** Until then, a lookup in the new snapshot would need the primary. */
    private boolean areClosedLocksIndexed(SnapshotHead head) {
        return store.getIndex().getKeyBytes(head.extent().lineage())
                >= head.extent().keyBytes();
    }

    private long getLagBytes(IndexedMirror indexed) {
        return store.getLog().getDurablePosition() - indexed.getEndPosition();
    }

    private long getBuildLimitBytes() {
        return Math.min(heapBytes / 2, heapBytes / 4 * 3 - getSizeBytes());
    }
}
