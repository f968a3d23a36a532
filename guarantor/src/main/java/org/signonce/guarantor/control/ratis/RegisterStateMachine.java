package org.signonce.guarantor.control.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.config.AtomicFiles;

/**
 * A replicated compare-and-set register. Every log entry is a {@link Value}, which is stored if its version follows the
 * stored version. The reply is one byte that says whether it was stored, followed by the resulting value. A read is an
 * entry that is never stored, so it is ordered by the log like a write and depends on no lease.
 */
final class RegisterStateMachine extends BaseStateMachine {
    record Value(long version, byte[] content) {
        static final Value EMPTY = new Value(0, new byte[0]);

        private static final byte FORMAT_VERSION = 1;
        private static final int HEADER_BYTES = 1 + Long.BYTES;

        static Value decode(ByteString bytes) {
            ByteBuffer buffer = bytes.asReadOnlyByteBuffer();
            byte formatVersion = buffer.get();
            if (formatVersion != FORMAT_VERSION) {
                throw new IllegalStateException("unsupported register format version " + formatVersion);
            }
            return new Value(buffer.getLong(), bytes.substring(HEADER_BYTES).toByteArray());
        }

        ByteString encode() {
            ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + content.length);
            return ByteString.copyFrom(
                    buffer.put(FORMAT_VERSION).putLong(version).put(content).flip());
        }
    }

    record Outcome(boolean stored, Value value) {
        static Outcome decode(ByteString bytes) {
            return new Outcome(bytes.byteAt(0) == 1, Value.decode(bytes.substring(1)));
        }

        ByteString encode() {
            return ByteString.copyFrom(new byte[] {(byte) (stored ? 1 : 0)}).concat(value.encode());
        }
    }

    /** A snapshot's file, and the encoded value and checksum that it should hold. */
    private record StoredSnapshot(Path file, byte[] bytes) {
        void writeFile() throws IOException {
            try (var output = new AtomicFileOutputStream(file.toFile())) {
                try {
                    output.write(bytes);
                } catch (IOException e) {
                    // Closing the stream would rename the incomplete file.
                    output.abort();
                    throw e;
                }
            }
        }
    }

    private static final Pattern OPEN_SEGMENT_NAME = Pattern.compile("log_inprogress_(\\d+)");

    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final RaftDirectory directory;
    private final AcknowledgedIndex acknowledged;
    private final Consumer<Value> onValue;
    private final BiConsumer<String, Throwable> onFatalError;
    private Value value = Value.EMPTY;
    private volatile List<RaftPeer> appliedPeers = List.of();
    private @Nullable StoredSnapshot latestSnapshot;

    RegisterStateMachine(
            RaftDirectory directory,
            AcknowledgedIndex acknowledged,
            Consumer<Value> onValue,
            BiConsumer<String, Throwable> onFatalError) {
        this.directory = directory;
        this.acknowledged = acknowledged;
        this.onValue = onValue;
        this.onFatalError = onFatalError;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        getLifeCycle()
                .startAndTransition(
                        () -> {
                            super.initialize(server, groupId, raftStorage);
                            storage.init(raftStorage);
                            directory.syncAll();
                            loadSnapshot();
                            deleteOutdatedOpenSegment(server, raftStorage);
                        },
                        IOException.class);
    }

    /**
     * A crash during the installation of a snapshot can leave an open segment that ends before it. Ratis, which opens its log next,
     * purges only closed segments, and would fail every append for the gap.
     */
    private void deleteOutdatedOpenSegment(RaftServer server, RaftStorage raftStorage) throws IOException {
        SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
        if (snapshot == null) {
            return;
        }
        for (LogSegmentPath segment : LogSegmentPath.getLogSegmentPaths(raftStorage)) {
            Matcher name = OPEN_SEGMENT_NAME.matcher(segment.getPath().toFile().getName());
            if (name.matches()
                    && Long.parseLong(name.group(1)) + RaftLogScrubber.countReadableEntries(segment.getPath(), server)
                            <= snapshot.getIndex()) {
                AtomicFiles.deleteFile(segment.getPath());
            }
        }
    }

    /** Ratis calls this before it replaces the snapshots with one from the leader, which it has not synced. */
    @Override
    public void pause() {
        try {
            directory.syncAll();
        } catch (IOException e) {
            onFatalError.accept("a received shard map snapshot could not be written", e);
            throw new UncheckedIOException(e);
        }
        getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING);
        getLifeCycle().compareAndTransition(LifeCycle.State.PAUSING, LifeCycle.State.PAUSED);
    }

    @Override
    public void reinitialize() throws IOException {
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    @Override
    public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        Value proposal;
        try {
            proposal = Value.decode(entry.getStateMachineLogEntry().getLogData());
        } catch (RuntimeException e) {
            // Ratis would only close its server, and the node would reopen it at the same entry without end.
            onFatalError.accept("shard map log entry %d cannot be decoded".formatted(entry.getIndex()), e);
            throw e;
        }
        acknowledgeEntry(entry.getIndex());
        boolean isFirstValue = value.version() == 0 && proposal.version() > 0;
        boolean stored = isFirstValue || proposal.version() == value.version() + 1;
        if (stored) {
            value = proposal;
            onValue.accept(value);
        }
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(Message.valueOf(new Outcome(stored, value).encode()));
    }

    /** Ratis calls this for an applied entry that has no value. */
    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        acknowledgeEntry(index);
        super.notifyTermIndexUpdated(term, index);
    }

    /** Ratis applies only entries that are durable on this peer. */
    private void acknowledgeEntry(long index) {
        try {
            acknowledged.raiseTo(index);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        appliedPeers = ProtoUtils.toRaftPeers(
                configuration.getOldPeersCount() > 0 ? configuration.getOldPeersList() : configuration.getPeersList());
    }

    /** Returns the voters before any unfinished change, or none until this process has applied a configuration. */
    List<RaftPeer> getAppliedPeers() {
        return appliedPeers;
    }

    /** Ratis calls this before it counts appended entries as durable, possibly in a segment that it just created. */
    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        try {
            directory.syncLogDirectory();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            notifyLogFailed(e, null);
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
        onFatalError.accept("the shard map log could not be written", cause);
    }

    @Override
    public synchronized long takeSnapshot() throws IOException {
        TermIndex last = getLastAppliedTermIndex();
        Path file = storage.getSnapshotFile(last.getTerm(), last.getIndex()).toPath();
        ByteString content = value.encode();
        latestSnapshot = new StoredSnapshot(
                file,
                content.concat(ByteString.copyFrom(computeChecksum(content.toByteArray())))
                        .toByteArray());
        latestSnapshot.writeFile();
        var fileInfo = new FileInfo(file, MD5FileUtil.computeAndSaveMd5ForFile(file.toFile()));
        directory.syncAll();
        storage.updateLatestSnapshot(new SingleFileSnapshotInfo(fileInfo, last));
        return last.getIndex();
    }

    /** Writes the latest snapshot again if its file is damaged or missing, which would prevent a restart. Returns whether it did. */
    synchronized boolean repairSnapshot() throws IOException {
        if (latestSnapshot == null || getLifeCycleState() != LifeCycle.State.RUNNING || isIntact(latestSnapshot)) {
            return false;
        }
        latestSnapshot.writeFile();
        directory.syncAll();
        return true;
    }

    private static boolean isIntact(StoredSnapshot snapshot) {
        try {
            return Arrays.equals(RaftDirectory.readUncached(snapshot.file()), snapshot.bytes());
        } catch (IOException _) {
            return false;
        }
    }

    private synchronized void loadSnapshot() throws IOException {
        SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
        if (snapshot == null) {
            return;
        }
        Path file = snapshot.getFile().getPath();
        byte[] bytes = Files.readAllBytes(file);
        byte[] content = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
        if (!Arrays.equals(computeChecksum(content), Arrays.copyOfRange(bytes, content.length, bytes.length))) {
            throw new IOException("the checksum of shard map snapshot %s is wrong".formatted(file));
        }
        value = Value.decode(ByteString.copyFrom(content));
        latestSnapshot = new StoredSnapshot(file, bytes);
        setLastAppliedTermIndex(snapshot.getTermIndex());
        if (value.version() > 0) {
            onValue.accept(value);
        }
    }

    private static byte[] computeChecksum(byte[] content) {
        var checksum = new CRC32C();
        checksum.update(content);
        return ByteBuffer.allocate(Integer.BYTES)
                .putInt((int) checksum.getValue())
                .array();
    }
}
