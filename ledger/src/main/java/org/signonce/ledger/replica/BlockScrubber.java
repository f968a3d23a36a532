package org.signonce.ledger.replica;

import java.io.IOException;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.signonce.ledger.history.BlockFile;
import org.signonce.ledger.history.HistoryExtent;
import org.signonce.ledger.history.StreamId;
import org.signonce.ledger.history.StreamReader;
import org.signonce.ledger.history.StreamStore;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.StorageScrubber;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.IoQueue;

/** Verifies the block files in the data directory or in the archive, and overwrites damaged blocks with the peer's. */
final class BlockScrubber {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    /** Stands for an offset if the file is absent or short, which is for the {@link Archiver} to correct. */
    private static final long NO_FILE = -1;

    private final Environment environment;
    private final StreamStore store;
    private final Disk disk;
    private final Supplier<SnapshotHead> head;
    private final StorageScrubber report;
    private final IoQueue queue;

    /** @param queue that of the {@link Archiver}, so that no file is repaired while it is being deleted */
    BlockScrubber(
            Environment environment,
            StreamStore store,
            Disk disk,
            Supplier<SnapshotHead> head,
            StorageScrubber report,
            IoQueue queue) {
        this.environment = environment;
        this.store = store;
        this.disk = disk;
        this.head = head;
        this.report = report;
        this.queue = queue;
    }

    /** Runs passes for ever, and {@code onPassFinished} after each. */
    void start(Runnable onPassFinished) {
        environment.schedule(StorageScrubber.PASS_DELAY, () -> {
            HistoryExtent extent = head.get().extent();
            scrubStream(
                    StreamId.LOG,
                    () -> scrubStream(
                            extent.getHistoryStream(),
                            () -> scrubStream(extent.getKeyStream(), () -> {
                                onPassFinished.run();
                                start(onPassFinished);
                            })));
        });
    }

    /** Checks one piece from the block that holds {@code offset} on, and passes the offset after it to {@code onChecked}. */
    void checkPiece(StreamId stream, long offset, LongConsumer onChecked) {
        BlockFile file = store.getFile(stream, offset);
        long start = offset - offset % BlockFile.BLOCK_BYTES;
        long end = Math.min(start + StorageScrubber.STEP_BYTES, getEnd(stream, file));
        if (start >= end) {
            onChecked.accept(file.end());
            return;
        }
        store.submit(queue, _ -> findDamage(file, start, end), result -> {
            long reached = result instanceof CallResult.Success<Long>(Long value) ? value : NO_FILE;
            if (reached == end) {
                report.countScrubbedBytes(end - start);
            } else if (reached != NO_FILE && report.recordCheck(describe(file), /* isDamaged= */ true)) {
                repairFile(stream, file, reached - reached % BlockFile.BLOCK_BYTES);
            }
            onChecked.accept(reached == end && end % BlockFile.BLOCK_BYTES == 0 ? end : file.end());
        });
    }

    private void scrubStream(StreamId stream, Runnable onFinished) {
        scrubFrom(stream, 0, getSizeBytes(stream), onFinished);
    }

    private void scrubFrom(StreamId stream, long offset, long endOffset, Runnable onFinished) {
        store.submit(queue, _ -> skipAbsentFiles(stream, offset, endOffset), result -> {
            if (result instanceof CallResult.Success<Long>(Long start) && start < endOffset) {
                checkPiece(
                        stream,
                        start,
                        next -> environment.schedule(
                                StorageScrubber.computeDelay(Math.min(next - start, StorageScrubber.STEP_BYTES)),
                                () -> scrubFrom(stream, next, endOffset, onFinished)));
            } else {
                onFinished.run();
            }
        });
    }

    private long skipAbsentFiles(StreamId stream, long offset, long endOffset) throws IOException {
        long next = offset;
        while (next < endOffset && !disk.exists(store.getFile(stream, next).getName())) {
            next = store.getFile(stream, next).end();
        }
        return next;
    }

    /** Repairs {@code file} from {@code offset} to its end, and retries for as long as the peer cannot help. */
    private void repairFile(StreamId stream, BlockFile file, long offset) {
        long end = Math.min(offset + StorageScrubber.STEP_BYTES, getEnd(stream, file));
        if (offset >= end) {
            report.recordCheck(describe(file), /* isDamaged= */ false);
            return;
        }
        store.submit(queue, reader -> repairPiece(reader, stream, offset, end), result -> {
            switch (result) {
                case CallResult.Success<Long>(Long next) -> repairFile(stream, file, next);
                case CallResult.Failure<Long> _ ->
                    environment.schedule(RETRY_DELAY, () -> repairFile(stream, file, offset));
            }
        });
    }

    private long repairPiece(StreamReader reader, StreamId stream, long start, long end) throws IOException {
        BlockFile file = store.getFile(stream, start);
        long reached = findDamage(file, start, end);
        if (reached != NO_FILE && reached < end) {
            // The log's last file can hold more than the segments lack, and its last block must not be cut.
            long blockEnd = Math.ceilDiv(end, BlockFile.BLOCK_BYTES) * BlockFile.BLOCK_BYTES;
            byte[] bytes = reader.read(stream, start, (int) ((file.reaches(disk, blockEnd) ? blockEnd : end) - start));
            try (DiskFile opened = disk.open(file.getName())) {
                file.write(opened, start, bytes);
                opened.sync();
            }
        }
        return end % BlockFile.BLOCK_BYTES == 0 ? end : file.end();
    }

    /** Returns the offset up to which the range is intact. */
    private long findDamage(BlockFile file, long start, long end) throws IOException {
        if (!file.reaches(disk, end)) {
            return NO_FILE;
        }
        try (DiskFile opened = disk.openUncached(file.getName())) {
            return opened == null ? NO_FILE : start + file.read(opened, start, (int) (end - start)).length;
        } catch (IOException _) {
            // An unreadable sector is damage too.
            return start;
        }
    }

    private long getEnd(StreamId stream, BlockFile file) {
        if (!stream.equals(StreamId.LOG)) {
            return Math.min(file.end(), getSizeBytes(stream));
        }
        // A file of the log is whole, unless it was copied from the peer up to where the segments start.
        long logStart = store.getLog().getStartPosition();
        return disk.equals(store.getLocalDisk()) && file.start() < logStart
                ? Math.min(file.end(), logStart)
                : file.end();
    }

    private long getSizeBytes(StreamId stream) {
        return stream.equals(StreamId.LOG)
                ? store.getLog().getDurablePosition()
                : head.get().extent().getSizeBytes(stream);
    }

    private String describe(BlockFile file) {
        return disk.equals(store.getLocalDisk()) ? file.getName() : file.getName() + " in the archive";
    }
}
