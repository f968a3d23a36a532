package org.signonce.ledger.replica;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.signonce.ledger.history.HistoryExtent;
import org.signonce.ledger.history.HistoryMethods;
import org.signonce.ledger.history.StreamId;
import org.signonce.ledger.history.StreamStore;
import org.signonce.ledger.store.HistoryMigration;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.StorageScrubber;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;

/** What the primary and the mirror do alike in the background: index, archive, scrub and repair, and serve the other. */
public final class HistoryReplica implements StorageScrubber.Repairer {
    /** Files of earlier releases, which nothing needs once a snapshot of this one exists. */
    private static final List<String> OBSOLETE_FILE_NAMES =
            List.of(HistoryMigration.FILE_NAME, "ledger-mirror-checkpoint.snapshot");

    private static final Duration MISS_CHECK_DELAY = Duration.ofSeconds(1);

    private final Environment environment;
    private final StreamStore store;
    private final StorageScrubber scrubber;
    private final Archiver archiver;
    private final IndexBuilder indexBuilder;
    private final List<BlockScrubber> blockScrubbers;
    private final IoQueue fileQueue;
    private final IoQueue repairQueue;
    private SnapshotHead head = SnapshotHead.createEmpty(0);
    private boolean isSnapshotDamaged;
    private boolean isRepairingLog;
    private boolean acceptsMiss;

    public HistoryReplica(Environment environment, StreamStore store) {
        this.environment = environment;
        this.store = store;
        fileQueue = environment.getStorage().createIoQueue();
        repairQueue = environment.getStorage().createIoQueue();
        scrubber = new StorageScrubber(environment, this);
        archiver = new Archiver(environment, store, this::getHead, fileQueue);
        indexBuilder = new IndexBuilder(environment, store, this::getHead, scrubber);
        blockScrubbers = store.getDisks().stream()
                .map(disk -> new BlockScrubber(environment, store, disk, this::getHead, scrubber, fileQueue))
                .toList();
        store.setMissListener(this::checkMiss);
        new HistoryServer(environment, store, this::getHead).register();
        environment
                .getNetwork()
                .register(SnapshotMethods.GET_STATUS, (_, partition, responder) -> sendStatus(partition, responder));
        Metrics metrics = environment.getMetrics();
        metrics.registerGauge(
                "signonce_ledger_archive_failing",
                "1 while old history cannot move to the archive",
                () -> isArchiveFailing() ? 1 : 0);
        metrics.registerGauge(
                "signonce_ledger_history_complete",
                "1 if this node holds the whole history and its index",
                () -> isComplete() ? 1 : 0);
        metrics.registerGauge(
                "signonce_ledger_segment_bytes", "The log that is not yet archived", this::getSegmentBytes);
    }

    /** Starts once it is settled which snapshot the node continues from. */
    public void start(SnapshotHead initialHead) {
        head = initialHead;
        deleteObsoleteFiles();
        acceptsMiss = true;
        archiver.runStep();
        indexBuilder.start();
        scrubber.start();
        blockScrubbers.subList(0, blockScrubbers.size() - 1).forEach(local -> local.start(() -> {}));
        blockScrubbers.getLast().start(() -> archiver.requestSearch(/* isExpected= */ false));
    }

    public SnapshotHead getHead() {
        return head;
    }

    /** Call this once the snapshot with {@code newHead} is durable. */
    public void setHead(SnapshotHead newHead) {
        boolean isNewLineage = head.getPosition() == 0
                || newHead.extent().lineage() != head.extent().lineage();
        head = newHead;
        isSnapshotDamaged = false;
        if (isNewLineage) {
            deleteObsoleteFiles();
        }
        indexBuilder.onSnapshotChanged();
    }

    /**
     * Lets files move to the archive before a snapshot covers them. The log before {@code logPosition} must be committed, and
     * {@code extent} must be derived from that part, be written, and not exceed the extent of a snapshot that is being saved.
     */
    public void setCommitted(long logPosition, HistoryExtent extent) {
        archiver.setCommitted(logPosition, extent);
    }

    /** Runs {@code onArchived} once the archive has taken all that it can. */
    public void awaitArchived(Runnable onArchived) {
        archiver.awaitIdle(onArchived);
    }

    public boolean isArchiveFailing() {
        return archiver.getArchiveError() != null;
    }

    /** Passes the part of this node's derived streams that the peer holds to {@code callback}, if the peer reports one. */
    public void findMirroredExtent(Consumer<HistoryExtent> callback) {
        Endpoint peer = store.getSetup().peer();
        if (peer == null) {
            return;
        }
        environment
                .getNetwork()
                .call(
                        peer,
                        SnapshotMethods.GET_STATUS,
                        (long) store.getSetup().partition(),
                        SnapshotMethods.CALL_TIMEOUT,
                        result -> {
                            if (result
                                            instanceof
                                            CallResult.Success<SnapshotMethods.PeerStatus>(
                                                    SnapshotMethods.PeerStatus status)
                                    && status.isComplete()
                                    && status.head().extent().lineage()
                                            == head.extent().lineage()
                                    && status.head().getPosition() <= head.getPosition()) {
                                callback.accept(status.head().extent());
                            }
                        });
    }

    public boolean isSnapshotDamaged() {
        return isSnapshotDamaged;
    }

    public void markIncomplete() {
        archiver.requestSearch(/* isExpected= */ true);
    }

    /** Returns whether the peer could lose its disk without any history being lost. */
    public boolean isComplete() {
        return archiver.getCompleteness() == Archiver.Completeness.COMPLETE && indexBuilder.hasCaughtUp();
    }

    public Map<String, Object> getStatus() {
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("snapshot_position", head.getPosition());
        status.put("segment_bytes", getSegmentBytes());
        status.put("history_complete", isComplete());
        status.put("damaged_files", scrubber.getDamagedFiles());
        status.put(
                "storage_errors",
                Stream.of(archiver.getArchiveError(), archiver.getCopyError())
                        .filter(Objects::nonNull)
                        .toList());
        return status;
    }

    @Override
    public void repairSnapshot(Storage storage, String name) {
        if (name.equals(SnapshotHead.SNAPSHOT_NAME)) {
            isSnapshotDamaged = true;
        } else {
            storage.tryRewriteSnapshot(name);
        }
    }

    @Override
    public void repairLog(String name, long position) {
        if (!isRepairingLog) {
            isRepairingLog = true;
            long endPosition = store.getLog().getSegmentEnd(position);
            // The first record goes alone, because the peer may lack a later one.
            rewriteRecords(position, position + 1, endPosition);
        }
    }

    private void rewriteRecords(long position, long toPosition, long endPosition) {
        store.submit(repairQueue, reader -> reader.readRecords(position, toPosition), result -> {
            if (result instanceof CallResult.Success<List<RecordLog.Entry>>(List<RecordLog.Entry> entries)
                    && !entries.isEmpty()) {
                long next = entries.getLast().getNextPosition();
                store.getLog()
                        .rewrite(
                                entries,
                                () -> rewriteRecords(
                                        next, Math.min(endPosition, next + Archiver.PIECE_BYTES), endPosition));
            } else {
                isRepairingLog = false;
            }
        });
    }

    /** A read that needed the peer may have met damage, which then need not wait for the next pass. */
    private void checkMiss(HistoryMethods.Range range) {
        if (!acceptsMiss) {
            return;
        }
        acceptsMiss = false;
        Runnable onChecked = () -> environment.schedule(MISS_CHECK_DELAY, () -> acceptsMiss = true);
        if (range.stream().equals(StreamId.LOG)
                && range.offset() >= store.getLog().getStartPosition()) {
            scrubber.checkSegment(StreamStore.LOG_NAME, range.offset(), onChecked);
        } else {
            blockScrubbers
                    .getFirst()
                    .checkPiece(
                            range.stream(),
                            range.offset(),
                            _ -> blockScrubbers
                                    .getLast()
                                    .checkPiece(range.stream(), range.offset(), _ -> onChecked.run()));
        }
    }

    private void sendStatus(long partition, Responder<SnapshotMethods.PeerStatus> responder) {
        if (partition != store.getSetup().partition()) {
            responder.fail(
                    ErrorCode.INVALID_ARGUMENT,
                    "this node holds partition=%d, got partition=%d"
                            .formatted(store.getSetup().partition(), partition));
        } else if (archiver.getCompleteness() == Archiver.Completeness.UNKNOWN) {
            responder.fail(ErrorCode.UNAVAILABLE, "the node is starting");
        } else {
            responder.respond(new SnapshotMethods.PeerStatus(
                    head,
                    archiver.getCompleteness() == Archiver.Completeness.COMPLETE,
                    store.getLog().getDurablePosition()));
        }
    }

    private long getSegmentBytes() {
        return store.getLog().getEndPosition() - store.getLog().getStartPosition();
    }

    private void deleteObsoleteFiles() {
        long lineage = head.extent().lineage();
        // A mirror without a snapshot is about to copy a lineage that it does not know yet.
        if (head.getPosition() == 0 && !store.getSetup().isPrimary()) {
            return;
        }
        fileQueue.run(
                () -> {
                    store.deleteOtherLineages(lineage);
                    for (String fileName : OBSOLETE_FILE_NAMES) {
                        store.getLocalDisk().delete(fileName);
                    }
                },
                () -> {});
    }
}
