package org.signonce.guarantor.control.ratis;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.function.CheckedRunnable;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Passes the messages of other peers to one Ratis server, and returns each reply once its effects are durable.
 *
 * <p>It handles one message at a time. Ratis 3.3.1 takes an append that starts at the same index as one in progress for a
 * duplicate, whatever its term and length, and acknowledges entries that it never stored.
 */
final class RaftReceiver {
    private final RaftServer.Division division;
    private final RaftServer server;
    private final RaftDirectory directory;
    private final AcknowledgedIndex acknowledged;
    private final Duration lockTimeout;
    private final BiConsumer<String, Throwable> onFatalError;
    private final Lock lock = new ReentrantLock(/* fair= */ true);
    private long syncedTerm = -1;

    RaftReceiver(
            RaftServer.Division division,
            RaftDirectory directory,
            AcknowledgedIndex acknowledged,
            Duration lockTimeout,
            BiConsumer<String, Throwable> onFatalError) {
        this.division = division;
        this.server = division.getRaftServer();
        this.directory = directory;
        this.acknowledged = acknowledged;
        this.lockTimeout = lockTimeout;
        this.onFatalError = onFatalError;
    }

    RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        return callExclusively(() -> {
            var reply = server.requestVote(request);
            runOrHalt(directory::syncLogDirectory);
            return reply;
        });
    }

    AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return callExclusively(() -> {
            withdrawReplacedEntries(request);
            var reply = server.appendEntries(request);
            runOrHalt(() -> syncTerm(request.getLeaderTerm()));
            if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS && request.getEntriesCount() > 0) {
                acknowledged.raiseTo(Math.min(
                        request.getEntriesList().getLast().getIndex(),
                        division.getRaftLog().getFlushIndex()));
            }
            return reply;
        });
    }

    InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return callExclusively(() -> {
            var reply = server.installSnapshot(request);
            runOrHalt(() -> syncTerm(request.getLeaderTerm()));
            runOrHalt(directory::syncAll);
            return reply;
        });
    }

    StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request) throws IOException {
        return callExclusively(() -> server.startLeaderElection(request));
    }

    /** Ratis truncates its log at the first entry that has another term than the leader's. */
    private void withdrawReplacedEntries(AppendEntriesRequestProto request) throws IOException {
        if (request.getLeaderTerm() < division.getInfo().getCurrentTerm()) {
            return;
        }
        for (LogEntryProto entry : request.getEntriesList()) {
            TermIndex stored = division.getRaftLog().getTermIndex(entry.getIndex());
            if (stored != null && stored.getTerm() != entry.getTerm()) {
                acknowledged.lowerTo(entry.getIndex() - 1);
                return;
            }
        }
    }

    /** Ratis writes a new term once. If that write fails, it still accepts the leader's next message. */
    private void syncTerm(long leaderTerm) throws IOException {
        if (leaderTerm > syncedTerm) {
            if (division.getRaftStorage().getMetadataFile().getMetadata().getTerm() < leaderTerm) {
                throw new IOException("the consensus server could not store term " + leaderTerm);
            }
            directory.syncLogDirectory();
            syncedTerm = leaderTerm;
        }
    }

    private void runOrHalt(CheckedRunnable<IOException> diskOperation) throws IOException {
        try {
            diskOperation.run();
        } catch (IOException e) {
            onFatalError.accept("the shard map in %s could not be written".formatted(directory.root()), e);
            throw e;
        }
    }

    private <R> R callExclusively(CheckedSupplier<R, IOException> handler) throws IOException {
        try {
            if (!lock.tryLock(lockTimeout.toMillis(), TimeUnit.MILLISECONDS)) {
                throw new IOException(
                        "an earlier message is still in progress after %d ms".formatted(lockTimeout.toMillis()));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while an earlier message was in progress");
        }
        try {
            return handler.get();
        } finally {
            lock.unlock();
        }
    }
}
