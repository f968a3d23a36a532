package org.signonce.ledger.replica;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.HistoryMethods;
import org.signonce.ledger.history.StreamId;
import org.signonce.ledger.history.StreamStore;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.IoQueue;

/** Serves this node's streams, index and snapshot to its peer. It never asks the peer in turn. */
final class HistoryServer {
    private final Environment environment;
    private final StreamStore store;
    private final Supplier<SnapshotHead> head;

    /** Separate, so that a copy in the background does not delay the peer's commands. */
    private final IoQueue bulkReads;

    private final IoQueue lookups;

    /** Used on {@link #bulkReads}, like {@link #transferId}. */
    private @Nullable DiskFile transferFile;

    private long transferId;

    HistoryServer(Environment environment, StreamStore store, Supplier<SnapshotHead> head) {
        this.environment = environment;
        this.store = store;
        this.head = head;
        bulkReads = environment.getStorage().createIoQueue();
        lookups = environment.getStorage().createIoQueue();
    }

    void register() {
        Network network = environment.getNetwork();
        network.register(HistoryMethods.READ_STREAM, (_, range, responder) -> readStream(range, responder));
        network.register(
                HistoryMethods.FIND_POINTERS,
                (_, queries, responder) -> respond(
                        lookups,
                        responder,
                        reader -> queries.stream().map(reader::findPointer).toList()));
        network.register(
                SnapshotMethods.READ,
                (_, request, responder) -> respond(bulkReads, responder, _ -> readSnapshot(request)));
    }

    /** What follows the snapshot in a derived stream may stem from commands that were never committed. */
    private void readStream(HistoryMethods.Range range, Responder<byte[]> responder) {
        long sizeBytes = range.stream().equals(StreamId.LOG)
                ? store.getLog().getDurablePosition()
                : head.get().extent().getSizeBytes(range.stream());
        int length = Math.clamp(sizeBytes - range.offset(), 0, range.length());
        respond(length >= Archiver.PIECE_BYTES ? bulkReads : lookups, responder, reader -> {
            byte[] bytes = reader.readAvailable(range.stream(), range.offset(), length);
            if (bytes.length < length
                    && store.getSetup().isPrimary()
                    && !range.stream().equals(StreamId.LOG)) {
                store.getLocalDisk().open(SnapshotHead.GAP_MARKER_NAME).close();
                if (bytes.length == 0) {
                    environment.execute(() -> store.reportGap(range));
                }
            }
            return bytes;
        });
    }

    private byte[] readSnapshot(SnapshotMethods.ReadRequest request) throws IOException {
        if (request.offset() == 0 && request.transferId() != transferId) {
            closeTransfer();
            transferId = request.transferId();
            transferFile = store.getLocalDisk().openExisting(SnapshotCopier.FILE_NAME);
        }
        if (transferFile == null || request.transferId() != transferId) {
            throw new IOException("no snapshot is open for transferId=" + request.transferId());
        }
        ByteBuffer bytes = ByteBuffer.allocate(
                Math.clamp(transferFile.getSize() - request.offset(), 0, HistoryMethods.MAX_READ_BYTES));
        transferFile.read(request.offset(), bytes);
        if (bytes.capacity() == 0) {
            closeTransfer();
        }
        return bytes.array();
    }

    private void closeTransfer() throws IOException {
        if (transferFile != null) {
            transferFile.close();
            transferFile = null;
        }
    }

    private <R> void respond(IoQueue queue, Responder<R> responder, StreamStore.Task<R> task) {
        queue.<Runnable>submit(
                () -> {
                    try {
                        R response = store.callBlocking(task);
                        return () -> responder.respond(response);
                    } catch (IOException | RuntimeException exception) {
                        return () -> responder.fail(ErrorCode.UNAVAILABLE, String.valueOf(exception.getMessage()));
                    }
                },
                Runnable::run);
    }
}
