package org.signonce.ledger.service;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.BlockFile;
import org.signonce.ledger.history.HistoryExtent;
import org.signonce.ledger.history.StagedBlocks;
import org.signonce.ledger.history.StreamId;
import org.signonce.ledger.history.StreamReader;
import org.signonce.ledger.history.StreamStore;
import org.signonce.ledger.log.MirroredLog;
import org.signonce.ledger.replica.SnapshotCopier;
import org.signonce.ledger.replica.SnapshotHead;
import org.signonce.ledger.replica.SnapshotMethods;
import org.signonce.ledger.store.HistoryMigration;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.IoQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the snapshot from which a starting primary replays: the mirror's if that is newer, because this disk is then new or
 * old; otherwise its own; and otherwise none. It leaves the streams and the log ready to continue from there.
 */
final class SnapshotSelector {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSelector.class);

    private static final int PIECE_BYTES = 1 << 20;

    /**
     * @param content null for a replay from genesis
     * @param committedPosition a position up to which the log is known to be committed
     * @param uncommittedPosition a position from which on it is known not to be
     * @param wasBehindMirror whether this disk is new or old, so that another one may hold an uncommitted tail
     */
    record Selection(
            SnapshotHead head,
            SnapshotStore.@Nullable Content content,
            long committedPosition,
            long uncommittedPosition,
            boolean hasMirrorOtherLineage,
            boolean wasBehindMirror) {}

    private final Environment environment;
    private final StreamStore store;
    private final SnapshotStore snapshots;
    private final MirroredLog log;
    private final Consumer<Selection> callback;
    private final SnapshotCopier copier;
    private final IoQueue queue;
    private final Backoff backoff;
    private SnapshotHead mirrorHead = SnapshotHead.createEmpty(0);
    private long committedPosition;
    private boolean isMirrorComplete;
    private boolean wasBehindMirror;

    SnapshotSelector(
            Environment environment,
            StreamStore store,
            SnapshotStore snapshots,
            MirroredLog log,
            Consumer<Selection> callback) {
        this.environment = environment;
        this.store = store;
        this.snapshots = snapshots;
        this.log = log;
        this.callback = callback;
        copier = new SnapshotCopier(environment, store);
        queue = environment.getStorage().createIoQueue();
        backoff = new Backoff(Duration.ofMillis(20), Duration.ofMillis(500), environment.getRandom());
    }

    void start() {
        Endpoint mirror = store.getSetup().peer();
        if (mirror == null) {
            committedPosition = Long.MAX_VALUE;
            useOwnSnapshot();
            return;
        }
        environment
                .getNetwork()
                .call(
                        mirror,
                        SnapshotMethods.GET_STATUS,
                        (long) store.getSetup().partition(),
                        SnapshotMethods.CALL_TIMEOUT,
                        result -> {
                            switch (result) {
                                case CallResult.Success<SnapshotMethods.PeerStatus>(
                                        SnapshotMethods.PeerStatus status) -> compareSnapshots(mirror, status);

                                case CallResult.Failure<SnapshotMethods.PeerStatus> failure -> retry(failure);
                            }
                        });
    }

    private void compareSnapshots(Endpoint mirror, SnapshotMethods.PeerStatus status) {
        mirrorHead = status.head();
        committedPosition = status.logPosition();
        isMirrorComplete = status.isComplete();
        readUsableSnapshot(own -> {
            SnapshotHead ownHead = own.map(SnapshotStore.Content::head).orElse(SnapshotHead.createEmpty(0));
            // Copying a snapshot can drop the local log, and a replay can save one, so the log must agree with the
            // mirror's.
            var divergentTail = new DivergentTail(environment, store, queue, mirror, ownHead.getPosition());
            divergentTail.tryDiscard(committedPosition, result -> {
                if (result instanceof CallResult.Failure<Boolean> failure) {
                    retry(failure);
                    return;
                }
                if (!result.getOrThrow()) {
                    throw log.createDivergence(committedPosition);
                }
                wasBehindMirror |= store.getLog().getEndPosition() < committedPosition;
                if (status.isComplete() && mirrorHead.getPosition() > ownHead.getPosition()) {
                    copySnapshot(ownHead);
                } else {
                    finish(own);
                }
            });
        });
    }

    private void copySnapshot(SnapshotHead ownHead) {
        LOGGER.info("copying the mirror's snapshot at position={}", mirrorHead.getPosition());
        copier.copy(ownHead, result -> {
            switch (result) {
                case CallResult.Success<SnapshotHead>(SnapshotHead copied) -> {
                    if (store.getLog().getEndPosition() < copied.getPosition()
                            && !store.getLog().trySkipTo(copied.getPosition())) {
                        throw new IllegalStateException("the log has pending changes during recovery");
                    }
                    useOwnSnapshot();
                }
                case CallResult.Failure<SnapshotHead> failure
                when failure.code() == ErrorCode.NOT_FOUND -> {
                    LOGGER.warn("cannot use the mirror's snapshot: {}", failure.message());
                    useOwnSnapshot();
                }
                case CallResult.Failure<SnapshotHead> failure -> retry(failure);
            }
        });
    }

    private void useOwnSnapshot() {
        readUsableSnapshot(this::finish);
    }

    private void readUsableSnapshot(Consumer<Optional<SnapshotStore.Content>> onRead) {
        SnapshotStore.Content content = snapshots.read();
        if (content == null || content.head().getPosition() > store.getLog().getEndPosition()) {
            onRead.accept(Optional.empty());
            return;
        }

        queue.submit(
                () -> store.callBlocking(reader ->
                        !MirroredLog.contradicts(reader, content.head().tail())
                                && (content.indexBuckets() != null || hasIntactStreams(reader, content.head()))),
                isUsable -> onRead.accept(isUsable ? Optional.of(content) : Optional.empty()));
    }

    /** Checks the files that will be appended to, and what only a replay could repair because the mirror lacks it. */
    private boolean hasIntactStreams(StreamReader reader, SnapshotHead head) throws IOException {
        HistoryExtent extent = head.extent();
        for (StreamId stream : extent.getStreams()) {
            long end = extent.getSizeBytes(stream);
            BlockFile lastFile = store.getFile(stream, end);
            if (lastFile.start() < end && !lastFile.reaches(store.getLocalDisk(), end)) {
                return false;
            }
            long offset = isMirrorIntact(head) || mirrorHead.extent().lineage() == extent.lineage()
                    ? mirrorHead.extent().getSizeBytes(stream)
                    : lastFile.start();
            if (!isReadable(reader, stream, offset, end)) {
                return false;
            }
        }
        return !hasDerivableGap(reader, head);
    }

    /** Reads the whole history only after the mirror has failed to copy a part of it. */
    private boolean hasDerivableGap(StreamReader reader, SnapshotHead head) throws IOException {
        HistoryExtent extent = head.extent();
        return !isMirrorComplete
                && store.getLocalDisk().exists(SnapshotHead.GAP_MARKER_NAME)
                && !extent.getStreams().stream()
                        .allMatch(stream -> isReadable(reader, stream, 0, extent.getSizeBytes(stream)))
                && isReadable(reader, StreamId.LOG, 0, head.getPosition());
    }

    private static boolean isReadable(StreamReader reader, StreamId stream, long start, long end) {
        for (long offset = start; offset < end; offset += PIECE_BYTES) {
            int length = (int) Math.min(PIECE_BYTES, end - offset);
            if (reader.readAvailable(stream, offset, length).length < length) {
                return false;
            }
        }
        return true;
    }

    private void finish(Optional<SnapshotStore.Content> usable) {
        long newLineage = environment.getRandom().nextLong();
        if (usable.isEmpty()) {
            LOGGER.info("no snapshot is usable; building the state from the whole log");
            snapshots.discard();
            select(SnapshotHead.createEmpty(newLineage), null);
            return;
        }
        SnapshotStore.Content content = usable.get();
        queue.submit(() -> prepareStreams(content, newLineage), extent -> {
            if (extent.isPresent()) {
                select(new SnapshotHead(content.head().tail(), extent.get()), content);
            } else {
                finish(Optional.empty());
            }
        });
    }

    private Optional<HistoryExtent> prepareStreams(SnapshotStore.Content content, long newLineage) throws IOException {
        HistoryExtent extent = content.head().extent();
        if (content.indexBuckets() != null) {
            LOGGER.info("converting the history file of an earlier release, history_bytes={}", extent.historyBytes());
            // An interrupted conversion must not keep its disk space.
            store.deleteOtherLineages(newLineage);
            return HistoryMigration.convert(store, newLineage, extent.historyBytes(), content.indexBuckets());
        }
        for (StreamId stream : extent.getStreams()) {
            store.truncate(stream, extent.getSizeBytes(stream));
        }
        return Optional.of(extent);
    }

    private void select(SnapshotHead head, SnapshotStore.@Nullable Content content) {
        queue.run(
                () -> {
                    store.getLocalDisk().delete(SnapshotHead.GAP_MARKER_NAME);
                    StagedBlocks.deleteFiles(store);
                },
                () -> {});
        callback.accept(new Selection(
                head,
                content,
                committedPosition,
                isMirrorIntact(head) ? committedPosition : Long.MAX_VALUE,
                mirrorHead.getPosition() > 0
                        && mirrorHead.extent().lineage() != head.extent().lineage(),
                wasBehindMirror));
    }

    /** Returns false if the mirror shows a sign of a lost disk, given this node's snapshot. */
    private boolean isMirrorIntact(SnapshotHead head) {
        return isMirrorComplete && committedPosition >= Math.max(1, head.getPosition());
    }

    private void retry(CallResult.Failure<?> failure) {
        log.recordMirrorFailure(failure);
        environment.schedule(backoff.nextDelay(), this::start);
    }
}
