package org.signonce.ledger.replica;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.BlockFile;
import org.signonce.ledger.history.HistoryExtent;
import org.signonce.ledger.history.StreamId;
import org.signonce.ledger.history.StreamReader;
import org.signonce.ledger.history.StreamStore;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.IoQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts each file of the streams where it belongs, one at a time: it moves old ones to the archive, and copies missing ones
 * from the peer, the newest first. It deletes data only after it has read a durable copy back. Without an archive, old log
 * segments become block files in the data directory, which need no file descriptor.
 */
final class Archiver {
    static final int PIECE_BYTES = 1 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
    private static final Duration PIECE_DELAY = Duration.ofMillis(5);
    private static final Duration IDLE_DELAY = Duration.ofSeconds(2);
    private static final int FILES_PER_SEARCH = 4096;

    /** Whether this node holds every file that its snapshot and its log need. */
    enum Completeness {
        UNKNOWN,
        INCOMPLETE,
        COMPLETE
    }

    /** The part of {@code file} up to {@code end}, which belongs on {@code target}. */
    private record Placement(StreamId stream, BlockFile file, long end, Disk target) {}

    /** The files of {@code stream} before {@code end} are still to be looked for. */
    private record Search(StreamId stream, long end) {}

    private final Environment environment;
    private final StreamStore store;
    private final Supplier<SnapshotHead> head;
    private final IoQueue queue;
    private final Disk localDisk;

    /** The data directory if no archive is configured. */
    private final Disk archive;

    private final boolean hasArchive;
    private final ArrayDeque<Search> searches = new ArrayDeque<>();
    private Completeness completeness = Completeness.UNKNOWN;
    private boolean isSearchDue = true;
    private boolean isArchivePresent = true;

    /** Whether the newest search has missed a file that belongs in the absent archive. */
    private boolean lacksArchivedFiles;

    /** Used on {@link #queue}. */
    private boolean isArchiveConverted;

    private @Nullable String archiveError;
    private @Nullable String copyError;
    private @Nullable Cancellable idleTimer;

    /** The log before this position is in the archive, or is left to a search. */
    private long archivedLogBytes;

    /** On a primary, what is committed and written. No snapshot covers it for as long as a batch stays open. */
    private long committedLogPosition;

    private HistoryExtent committedExtent = new HistoryExtent(0, 0, 0);
    private final List<Runnable> idleWaiters = new ArrayList<>();

    Archiver(Environment environment, StreamStore store, Supplier<SnapshotHead> head, IoQueue queue) {
        this.environment = environment;
        this.store = store;
        this.head = head;
        this.queue = queue;
        localDisk = store.getLocalDisk();
        archive = store.getDisks().getLast();
        hasArchive = store.getDisks().size() > 1;
    }

    Completeness getCompleteness() {
        return completeness;
    }

    /** Returns why old files are not reaching the archive, or null. */
    @Nullable
    String getArchiveError() {
        return archiveError;
    }

    /** Returns why a missing file cannot be copied, or null. */
    @Nullable
    String getCopyError() {
        return copyError;
    }

    /** Looks for missing files again. If some are {@code isExpected}, the node counts as incomplete at once. */
    void requestSearch(boolean isExpected) {
        isSearchDue = true;
        completeness = isExpected ? Completeness.INCOMPLETE : completeness;
        runStepIfIdle();
    }

    void setCommitted(long logPosition, HistoryExtent extent) {
        committedLogPosition = logPosition;
        committedExtent = extent;
    }

    /** Runs {@code onIdle} once no file is due for the archive, or the archive has failed. */
    void awaitIdle(Runnable onIdle) {
        idleWaiters.add(onIdle);
        runStepIfIdle();
    }

    private void runStepIfIdle() {
        if (idleTimer != null) {
            idleTimer.cancel();
            runStep();
        }
    }

    void runStep() {
        idleTimer = null;
        store.submit(queue, _ -> probeArchive(), result -> {
            boolean isPresent = result instanceof CallResult.Success<?>;
            isSearchDue |= isPresent != isArchivePresent;
            isArchivePresent = isPresent;
            switch (result) {
                case CallResult.Success<List<BlockFile>>(List<BlockFile> localFiles) -> archiveOldest(localFiles);
                case CallResult.Failure<List<BlockFile>> failure -> finishArchiving(failure);
            }
        });
    }

    private List<BlockFile> probeArchive() throws IOException {
        if (hasArchive) {
            archive.syncDirectory();
        }
        if (hasArchive && !isArchiveConverted) {
            store.convertLocalizedFiles(archive);
            isArchiveConverted = true;
        }
        return hasArchive ? store.listLocalFiles() : List.of();
    }

    private void archiveOldest(List<BlockFile> localFiles) {
        BlockFile logFile = store.getFile(StreamId.LOG, getArchivedLogEnd());
        Stream<Placement> derivedFiles = head.get().extent().getStreams().stream()
                .flatMap(stream -> localFiles.stream()
                        .filter(file -> file.equals(store.getFile(stream, file.start())))
                        .map(file -> new Placement(stream, file, file.end(), archive)));
        Stream<Placement> logFiles = Stream.concat(localFiles.stream(), Stream.of(logFile))
                .filter(file -> file.equals(store.getFile(StreamId.LOG, file.start())))
                .map(file -> new Placement(StreamId.LOG, file, file.end(), archive));
        Optional<Placement> due = Stream.concat(derivedFiles, logFiles)
                .filter(placement -> belongsInArchive(placement.stream(), placement.file()))
                .findFirst();
        if (due.isEmpty()) {
            archiveError = null;
            continueSearch(/* isIdle= */ true);
            return;
        }
        placeFile(due.get(), result -> {
            if (result instanceof CallResult.Success<?> && due.get().file().equals(logFile)) {
                archivedLogBytes = logFile.end();
                store.getLog().deleteBefore(archivedLogBytes);
            }
            finishArchiving(result);
        });
    }

    private long getArchivedLogEnd() {
        return Math.max(archivedLogBytes, store.getLog().getStartPosition());
    }

    private void finishArchiving(CallResult<?> result) {
        archiveError = updateError(archiveError, result, "cannot archive to " + archive);
        continueSearch(/* isIdle= */ archiveError != null);
    }

    /** A restart appends to the derived file in which the snapshot ends, so that one stays in the data directory. */
    private boolean belongsInArchive(StreamId stream, BlockFile file) {
        long minCommittedBytes = file.end() + store.getSetup().localBytes();
        if (stream.equals(StreamId.LOG)) {
            long committedPosition = store.getSetup().isPrimary()
                    ? Math.max(committedLogPosition, store.getLog().getStartPosition())
                    : store.getLog().getDurablePosition();
            return Math.max(head.get().getPosition(), committedPosition) >= minCommittedBytes;
        }
        long snapshotBytes = head.get().extent().getSizeBytes(stream);
        return Math.max(snapshotBytes, committedExtent.getSizeBytes(stream)) >= minCommittedBytes
                && (snapshotBytes <= file.start() || snapshotBytes >= file.end());
    }

    private void continueSearch(boolean isIdle) {
        if (isIdle) {
            idleWaiters.forEach(environment::execute);
            idleWaiters.clear();
        }
        // No node keeps the streams of an earlier lineage.
        if (searches.removeIf(search -> !search.stream().equals(StreamId.LOG)
                && search.stream().lineage() != head.get().extent().lineage())) {
            isSearchDue = true;
        }
        if (searches.isEmpty() && isSearchDue) {
            isSearchDue = false;
            lacksArchivedFiles = false;
            HistoryExtent extent = head.get().extent();
            extent.getStreams().forEach(stream -> searches.add(new Search(stream, extent.getSizeBytes(stream))));
            searches.add(new Search(StreamId.LOG, getArchivedLogEnd()));
        }
        Search search = searches.peek();
        if (search == null) {
            completeness = lacksArchivedFiles ? Completeness.INCOMPLETE : Completeness.COMPLETE;
            copyError = null;
            scheduleStep(isIdle);
            return;
        }

        store.submit(queue, _ -> findMissingFile(search), result -> {
            if (!(result instanceof CallResult.Success<Long>(Long end))) {
                finishCopy(result);
            } else if (end == 0 || end < search.end()) {
                searches.remove();
                if (end > 0) {
                    searches.addFirst(new Search(search.stream(), end));
                }
                continueSearch(isIdle);
            } else {
                copyLastFile(search, isIdle);
            }
        });
    }

    private void copyLastFile(Search search, boolean isIdle) {
        completeness = Completeness.INCOMPLETE;
        BlockFile file = store.getFile(search.stream(), search.end() - 1);
        if (!belongsInArchive(search.stream(), file)) {
            placeFile(new Placement(search.stream(), file, search.end(), localDisk), this::finishCopy);
        } else if (isArchivePresent) {
            placeFile(new Placement(search.stream(), file, file.end(), archive), this::finishCopy);
        } else {
            // The data directory has no room for the older files.
            lacksArchivedFiles = true;
            searches.remove();
            continueSearch(isIdle);
        }
    }

    /** Returns the offset from which on the files of {@code search} are known to exist. */
    private long findMissingFile(Search search) throws IOException {
        long end = search.end();
        for (int count = 0; count < FILES_PER_SEARCH && end > 0; count++) {
            BlockFile file = store.getFile(search.stream(), end - 1);
            if (!file.reaches(localDisk, end) && !file.reaches(archive, end)) {
                break;
            }
            end = file.start();
        }
        return end;
    }

    private void finishCopy(CallResult<?> result) {
        completeness = Completeness.INCOMPLETE;
        copyError = updateError(copyError, result, "cannot copy a missing file");
        scheduleStep(/* isIdle= */ copyError != null);
    }

    private void scheduleStep(boolean isIdle) {
        idleTimer = environment.schedule(isIdle ? IDLE_DELAY : Duration.ZERO, this::runStep);
    }

    private static @Nullable String updateError(@Nullable String previous, CallResult<?> result, String action) {
        String error = result instanceof CallResult.Failure<?> failure ? action + ": " + failure.message() : null;
        if (error != null && previous == null) {
            LOGGER.error("{}", error);
        }
        return error;
    }

    private void placeFile(Placement placement, Consumer<CallResult<?>> callback) {
        store.submit(queue, reader -> !hasStaleCopy(reader, placement) && tryFreeSource(placement), result -> {
            if (result instanceof CallResult.Success<Boolean>(Boolean isPlaced) && !isPlaced) {
                copyPieces(placement, placement.file().start(), callback);
            } else {
                callback.accept(result);
            }
        });
    }

    private void copyPieces(Placement placement, long offset, Consumer<CallResult<?>> callback) {
        store.submit(queue, reader -> copyPiece(reader, placement, offset), result -> {
            if (result instanceof CallResult.Success<Long>(Long nextOffset) && nextOffset < placement.end()) {
                environment.schedule(PIECE_DELAY, () -> copyPieces(placement, nextOffset, callback));
            } else {
                callback.accept(result);
            }
        });
    }

    /** A whole file appears atomically. A part is written in place, because the stream may have grown beyond it. */
    private long copyPiece(StreamReader reader, Placement placement, long offset) throws IOException {
        BlockFile file = placement.file();
        boolean isWhole = placement.end() == file.end();
        String fileName = isWhole ? file.getName() + ".partial" : file.getName();
        byte[] bytes = reader.read(placement.stream(), offset, (int) Math.min(PIECE_BYTES, placement.end() - offset));
        try (DiskFile opened = placement.target().open(fileName)) {
            file.write(opened, offset, bytes);
            opened.sync();
        }
        if (offset + bytes.length == placement.end()) {
            if (isWhole) {
                placement.target().rename(fileName, file.getName());
            }
            if (!tryFreeSource(placement)) {
                throw new IOException(file.getName() + " is damaged right after it was written");
            }
        }
        return offset + bytes.length;
    }

    /** An archive can outlive the data directories, and then hold intact files of a log that both nodes have lost. */
    private boolean hasStaleCopy(StreamReader reader, Placement placement) {
        for (long offset = placement.file().start(); offset < placement.end(); offset += PIECE_BYTES) {
            int length = (int) Math.min(PIECE_BYTES, placement.end() - offset);
            byte[] copy = reader.readFile(placement.target(), placement.file(), offset, length);
            if (!Arrays.equals(copy, reader.readAvailable(placement.stream(), offset, copy.length))) {
                return true;
            }
        }
        return false;
    }

    /** Returns false, and deletes nothing, unless the target holds an intact copy. */
    private boolean tryFreeSource(Placement placement) throws IOException {
        if (placement.file().verify(placement.target()) < placement.end()) {
            return false;
        }
        placement.target().syncDirectory();
        if (!placement.target().equals(localDisk)) {
            localDisk.delete(placement.file().getName());
        }
        return true;
    }
}
