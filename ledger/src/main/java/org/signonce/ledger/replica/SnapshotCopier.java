package org.signonce.ledger.replica;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.signonce.ledger.history.HistoryMethods;
import org.signonce.ledger.history.StreamId;
import org.signonce.ledger.history.StreamStore;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.SnapshotFile;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.IoQueue;

/** Replaces this node's snapshot with the peer's, after it has copied the end of the streams that the new one refers to. */
public final class SnapshotCopier {
    static final String FILE_NAME = SnapshotHead.SNAPSHOT_NAME + SnapshotFile.SUFFIX;

    public static final String COPY_FILE_NAME = SnapshotHead.SNAPSHOT_NAME + ".copy" + SnapshotFile.TEMPORARY_SUFFIX;

    /** Keeps a mirror's routine copies below 100 MB/s, so that they do not delay the fsyncs of its log. */
    private static final Duration MIRROR_DELAY = Duration.ofMillis(20);

    private static final long MIN_MIRROR_BYTES = 64 << 20;

    private final Environment environment;
    private final StreamStore store;
    private final Disk disk;
    private final IoQueue queue;
    private final Duration pieceDelay;
    private Consumer<CallResult<SnapshotHead>> callback = _ -> {};

    public SnapshotCopier(Environment environment, StreamStore store) {
        this.environment = environment;
        this.store = store;
        disk = store.getLocalDisk();
        queue = environment.getStorage().createIoQueue();
        pieceDelay = store.getSetup().isPrimary() ? Duration.ZERO : MIRROR_DELAY;
    }

    /**
     * Passes the head of the new snapshot to {@code onFinished}. {@code NOT_FOUND} means that the peer's copy is damaged.
     *
     * @param current the head of this node's snapshot, after which its streams are discarded
     */
    public void copy(SnapshotHead current, Consumer<CallResult<SnapshotHead>> onFinished) {
        callback = onFinished;
        copyFile(environment.getRandom().nextLong(), 0, () -> verifyCopy(current));
    }

    /** Writes the peer's snapshot to {@link #COPY_FILE_NAME}, unverified, and leaves this node's own in place. */
    public void downloadSnapshot(Runnable onDownloaded, Runnable onFailure) {
        callback = _ -> onFailure.run();
        copyFile(environment.getRandom().nextLong(), 0, onDownloaded);
    }

    /** Returns whether a copy leaves earlier files of a stream to the {@link Archiver}. */
    boolean leavesGap(SnapshotHead current, SnapshotHead copied) {
        return copied.extent().getStreams().stream()
                .anyMatch(stream -> getFirstOffset(stream, current, copied)
                        > current.extent().getSizeBytes(stream));
    }

    /** Passes the head to {@code headConsumer}, and returns whether the whole file is present and intact. Blocks. */
    boolean verifyFile(String fileName, Consumer<SnapshotHead> headConsumer) throws IOException {
        boolean[] hasHead = {false};
        try {
            return SnapshotFile.readChunks(disk, fileName, chunk -> {
                        if (!hasHead[0]) {
                            headConsumer.accept(SnapshotHead.readFrom(
                                    new ByteReader(store.getSetup().networkId(), chunk)));
                            hasHead[0] = true;
                        }
                    })
                    && hasHead[0];
        } catch (CorruptDataException | DecodeException _) {
            return false;
        }
    }

    private void copyFile(long transferId, long startOffset, Runnable onCopied) {
        var request = new SnapshotMethods.ReadRequest(transferId, startOffset);
        Endpoint peer = Objects.requireNonNull(store.getSetup().peer());
        environment
                .getNetwork()
                .call(peer, SnapshotMethods.READ, request, SnapshotMethods.CALL_TIMEOUT, onSuccess(bytes -> {
                    if (bytes.length == 0) {
                        onCopied.run();
                        return;
                    }
                    store.submit(
                            queue,
                            _ -> writePiece(request.offset(), bytes),
                            onSuccess(offset ->
                                    environment.schedule(pieceDelay, () -> copyFile(transferId, offset, onCopied))));
                }));
    }

    private long writePiece(long offset, byte[] bytes) throws IOException {
        try (DiskFile file = disk.open(COPY_FILE_NAME)) {
            file.truncate(offset);
            file.write(offset, ByteBuffer.wrap(bytes));
            file.sync();
        }
        return offset + bytes.length;
    }

    private void verifyCopy(SnapshotHead current) {
        List<SnapshotHead> heads = new ArrayList<>();
        store.submit(queue, _ -> verifyFile(COPY_FILE_NAME, heads::add), onSuccess(isIntact -> {
            if (!isIntact) {
                callback.accept(new CallResult.Failure<>(ErrorCode.NOT_FOUND, "the peer's snapshot is damaged"));
            } else if (heads.getFirst().getPosition() < current.getPosition()) {
                callback.accept(new CallResult.Failure<>(ErrorCode.UNAVAILABLE, "the peer's snapshot is older"));
            } else {
                store.submit(
                        queue,
                        _ -> truncateStreams(current, heads.getFirst()),
                        onSuccess(copied ->
                                copyStreams(copied.extent().getStreams().iterator(), current, copied)));
            }
        }));
    }

    private SnapshotHead truncateStreams(SnapshotHead current, SnapshotHead copied) throws IOException {
        for (StreamId stream : copied.extent().getStreams()) {
            store.truncate(stream, current.extent().getSizeBytes(stream));
        }
        return copied;
    }

    /** A primary needs only the file that it appends to. A mirror stays complete unless it has fallen far behind. */
    private long getFirstOffset(StreamId stream, SnapshotHead current, SnapshotHead copied) {
        long neededBytes = store.getSetup().isPrimary()
                ? 0
                : Math.max(MIN_MIRROR_BYTES, store.getSetup().localBytes());
        long offset = Math.max(0, copied.extent().getSizeBytes(stream) - neededBytes);
        return Math.max(
                current.extent().getSizeBytes(stream),
                store.getFile(stream, offset).start());
    }

    private void copyStreams(Iterator<StreamId> streams, SnapshotHead current, SnapshotHead copied) {
        if (streams.hasNext()) {
            StreamId stream = streams.next();
            copyRange(
                    stream,
                    getFirstOffset(stream, current, copied),
                    copied.extent().getSizeBytes(stream),
                    () -> copyStreams(streams, current, copied));
            return;
        }
        queue.run(
                () -> {
                    disk.rename(COPY_FILE_NAME, FILE_NAME);
                    disk.syncDirectory();
                },
                () -> callback.accept(new CallResult.Success<>(copied)));
    }

    private void copyRange(StreamId stream, long offset, long endOffset, Runnable onCopied) {
        if (offset >= endOffset) {
            onCopied.run();
            return;
        }
        int length = (int) Math.min(HistoryMethods.MAX_READ_BYTES, endOffset - offset);
        store.submit(
                queue,
                reader -> {
                    store.writeLocal(stream, offset, reader.read(stream, offset, length), /* isSynced= */ true);
                    return offset + length;
                },
                onSuccess(nextOffset ->
                        environment.schedule(pieceDelay, () -> copyRange(stream, nextOffset, endOffset, onCopied))));
    }

    private <T> Consumer<CallResult<T>> onSuccess(Consumer<T> next) {
        return result -> {
            switch (result) {
                case CallResult.Success<T>(T value) -> next.accept(value);
                case CallResult.Failure<T> failure -> callback.accept(failure.cast());
            }
        };
    }
}
