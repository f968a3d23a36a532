package org.signonce.guarantor.control.ratis;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.function.CheckedBiFunction;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.control.ratis.RegisterStateMachine.Outcome;
import org.signonce.guarantor.control.ratis.RegisterStateMachine.Value;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.StorageScrubber;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.StorageException;
import org.signonce.runtime.storage.UnusableDataException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's Ratis server behind an event-loop interface. Ratis's calls may block, so they run on a bounded pool and
 * their results return to the event loop.
 */
final class RaftRegister {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftRegister.class);
    private static final int MAX_THREADS = 32;
    private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration SUPERVISION_INTERVAL = Duration.ofSeconds(5);

    private record Running(
            RaftServer server, RaftServer.Division division, RaftReceiver receiver, AcknowledgedIndex acknowledged) {
        RegisterStateMachine getStateMachine() {
            return (RegisterStateMachine) division.getStateMachine();
        }
    }

    private final Environment environment;
    private final Endpoint endpoint;
    private final RaftDirectory directory;
    private final RaftSettings settings;
    private final RaftPeerId peerId;
    private final RaftGroup group;
    private final Consumer<Value> onValue;
    private final ClientId clientId = ClientId.randomId();
    private final ExecutorService pool = new ThreadPoolExecutor(
            0,
            MAX_THREADS,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("shard-map-", 0).daemon().factory());
    private volatile @Nullable Running running;
    private volatile boolean stopped;

    /**
     * Creates a register that is not yet started.
     *
     * @param genesisVoters the first configuration, or empty for a peer that waits to be added by a leader
     * @param onValue receives each value that this peer applies, on the event loop
     */
    RaftRegister(
            Environment environment,
            Endpoint endpoint,
            RaftDirectory directory,
            RaftSettings settings,
            Voter self,
            List<Voter> genesisVoters,
            Consumer<Value> onValue) {
        this.environment = environment;
        this.endpoint = endpoint;
        this.directory = directory;
        this.settings = settings;
        this.peerId = self.toPeer().getId();
        this.group = RaftGroup.valueOf(
                RaftGroupId.valueOf(directory.groupId()),
                genesisVoters.stream().map(Voter::toPeer).toList());
        this.onValue = onValue;
    }

    void start() {
        serve(RaftMethods.REQUEST_VOTE, request -> request.getServerRequest(), RaftReceiver::requestVote);
        serve(RaftMethods.APPEND_ENTRIES, request -> request.getServerRequest(), RaftReceiver::appendEntries);
        serve(RaftMethods.INSTALL_SNAPSHOT, request -> request.getServerRequest(), RaftReceiver::installSnapshot);
        serve(RaftMethods.START_ELECTION, request -> request.getServerRequest(), RaftReceiver::startElection);
        supervise();
        scrubFiles();
    }

    /** Closes the Ratis server and then runs {@code onStopped} on the event loop. */
    void stop(Runnable onStopped) {
        stopped = true;
        Thread.ofPlatform().name("shard-map-stop").daemon().start(() -> {
            close();
            environment.execute(onStopped);
        });
    }

    /** Closes the Ratis server and blocks until its threads have ended. Thread-safe. */
    synchronized void close() {
        stopped = true;
        try {
            closeServer();
        } catch (IOException e) {
            environment.halt("the shard map could not be closed", e);
        }
        pool.shutdown();
    }

    /** Returns whether this peer believes that it leads. Another peer may already lead in a later term. */
    boolean isLeader() {
        Running current = running;
        return current != null && !stopped && current.division().getInfo().isLeaderReady();
    }

    Optional<Voter> findLeader() {
        return Optional.ofNullable(running)
                .map(current -> current.division().getInfo().getLeaderId())
                .flatMap(leaderId -> listVoters().stream()
                        .filter(voter -> voter.getPeerId().equals(leaderId.toString()))
                        .findFirst());
    }

    /** Fails until the log is open. */
    void countVoters(Consumer<CallResult<Long>> callback) {
        runOnPool(
                peer -> CompletableFuture.completedFuture(
                        (long) peer.division().getRaftConf().getCurrentPeers().size()),
                callback);
    }

    boolean isSoleVoter() {
        return listVoters().stream().map(Voter::getPeerId).toList().equals(List.of(peerId.toString()));
    }

    List<Voter> listVoters() {
        Running current = running;
        return current == null
                ? List.of()
                : current.division().getRaftConf().getCurrentPeers().stream()
                        .map(Voter::fromPeer)
                        .toList();
    }

    /** Unlike {@link #listVoters}, returns the previous voters until a change is committed, because it may need their majority. */
    List<Voter> listCommittedVoters() {
        Running current = running;
        if (current == null) {
            return List.of();
        }
        RaftConfiguration latest = current.division().getRaftConf();
        return Stream.of(
                        current.getStateMachine().getAppliedPeers(),
                        latest.getPreviousPeers(),
                        latest.getCurrentPeers())
                .filter(peers -> !peers.isEmpty())
                .limit(1)
                .flatMap(Collection::stream)
                .map(Voter::fromPeer)
                .toList();
    }

    void propose(Value proposal, Consumer<CallResult<Outcome>> callback) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(peerId)
                .setGroupId(group.getGroupId())
                .setCallId(CallId.getAndIncrement())
                .setMessage(Message.valueOf(proposal.encode()))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        submit(
                server -> server.submitClientRequestAsync(request),
                result -> callback.accept(
                        result.map(reply -> Outcome.decode(reply.getMessage().getContent()))));
    }

    /** Moves from {@code expected} to {@code next} in one joint-consensus change. */
    void replaceVoters(List<Voter> expected, List<Voter> next, Consumer<CallResult<RaftClientReply>> callback) {
        var arguments = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(expected.stream().map(Voter::toPeer).toList())
                .setServersInNewConf(next.stream().map(Voter::toPeer).toList())
                .build();
        var request =
                new SetConfigurationRequest(clientId, peerId, group.getGroupId(), CallId.getAndIncrement(), arguments);
        submit(server -> server.setConfigurationAsync(request), callback);
    }

    void transferLeadership(Voter successor, Consumer<CallResult<RaftClientReply>> callback) {
        var request = new TransferLeadershipRequest(
                clientId,
                peerId,
                group.getGroupId(),
                CallId.getAndIncrement(),
                successor.toPeer().getId(),
                settings.electionTimeout().toMillis());
        submit(server -> server.transferLeadershipAsync(request), callback);
    }

    /** Ratis closes a peer that was removed from the group; it is started again so that it can be added later. */
    private void supervise() {
        Running current = running;
        if (stopped || (current != null && current.division().getInfo().isAlive())) {
            scheduleSupervision();
            return;
        }
        Thread.ofPlatform().name("shard-map-start").daemon().start(() -> {
            try {
                restartServer();
                environment.execute(this::scheduleSupervision);
            } catch (IOException | RuntimeException e) {
                environment.halt(
                        "the shard map in %s could not be opened".formatted(directory.root()), classifyOpenFailure(e));
            }
        });
    }

    /** Ratis reports damaged files with many types. Only an error of the operating system or the JVM can be temporary. */
    private static Exception classifyOpenFailure(Exception failure) {
        Throwable rootCause = failure;
        while (rootCause.getCause() != null) {
            rootCause = rootCause.getCause();
        }
        boolean isTemporary = rootCause.getClass() == IOException.class
                || rootCause instanceof FileSystemException
                || rootCause instanceof FileNotFoundException
                || rootCause instanceof SyncFailedException
                || rootCause instanceof Error;
        return isTemporary
                ? failure
                : new UnusableDataException("empty the data directory and run 'signonce init'", failure);
    }

    /** Repairs the files once, and passes the number of damaged ones to {@code callback}. */
    void runScrub(Consumer<CallResult<Integer>> callback) {
        runOnPool(peer -> CompletableFuture.completedFuture(repairFiles(peer)), callback);
    }

    private void scrubFiles() {
        runScrub(result -> {
            if (result instanceof CallResult.Success<Integer>(Integer damagedCount) && damagedCount > 0) {
                StorageScrubber.getDamageCounter(environment.getMetrics()).add(damagedCount);
                LOGGER.error("{} files in {} were damaged", damagedCount, directory.root());
            }
            if (!stopped) {
                environment.schedule(SUPERVISION_INTERVAL, this::scrubFiles);
            }
        });
    }

    /** Returns the number of damaged files. The lock keeps it from writing after the server has closed. */
    private synchronized int repairFiles(Running peer) throws IOException {
        if (!peer.equals(running)) {
            return 0;
        }
        return (peer.getStateMachine().repairSnapshot() ? 1 : 0)
                + new RaftLogScrubber(peer.division()).repairSegments();
    }

    private void scheduleSupervision() {
        if (!stopped) {
            environment.schedule(SUPERVISION_INTERVAL, this::supervise);
        }
    }

    private synchronized void restartServer() throws IOException {
        if (stopped) {
            return;
        }
        closeServer();
        directory.requireLogIfFormatted();
        directory.replacedFiles().undoFailedWrites();
        var acknowledged = new AcknowledgedIndex(directory, environment::halt);
        var transport = new RaftTransport(
                environment,
                endpoint,
                directory,
                acknowledged,
                settings.electionTimeout().multipliedBy(2));
        RaftServer server = RaftServer.newBuilder()
                .setServerId(peerId)
                .setGroup(group)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(settings.toProperties(directory))
                .setParameters(transport.toParameters())
                .setStateMachine(new RegisterStateMachine(
                        directory,
                        acknowledged,
                        value -> environment.execute(() -> onValue.accept(value)),
                        environment::halt))
                .build();
        server.start();
        try {
            RaftServer.Division division = server.getDivision(group.getGroupId());
            requireSnapshotBeforeLog(division);
            requireEntriesThrough(acknowledged.getIndex(), division.getRaftLog());
            directory.markFormatted();
            var receiver =
                    new RaftReceiver(division, directory, acknowledged, settings.electionTimeout(), environment::halt);
            running = new Running(server, division, receiver, acknowledged);
        } catch (IOException | StorageException e) {
            server.close();
            throw e;
        }
    }

    /** Ratis skips a snapshot that it cannot read. The peer could then lead, but never apply an entry. */
    private static void requireSnapshotBeforeLog(RaftServer.Division division) {
        long startIndex = division.getRaftLog().getStartIndex();
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        if (startIndex > (snapshot == null ? 0 : snapshot.getIndex() + 1)) {
            throw new CorruptDataException("no readable snapshot covers the log entries before index " + startIndex);
        }
    }

    private static void requireEntriesThrough(long acknowledgedIndex, RaftLog log) {
        long nextIndex = Math.max(log.getNextIndex(), log.getSnapshotIndex() + 1);
        if (nextIndex <= acknowledgedIndex) {
            throw new CorruptDataException("the log ends before index %d, but index %d was committed or acknowledged"
                    .formatted(nextIndex, acknowledgedIndex));
        }
    }

    private void closeServer() throws IOException {
        Running current = running;
        running = null;
        if (current != null) {
            current.server().close();
            current.acknowledged().close();
        }
    }

    private <Q, R> void serve(
            Method<Q, R> method,
            Function<Q, RaftRpcRequestProto> getHeader,
            CheckedBiFunction<RaftReceiver, Q, R, IOException> handler) {
        environment.getNetwork().register(method, (caller, request, responder) -> {
            // Ratis ignores the addressee, so a node with a new disk would answer for the peer that it replaces.
            if (!getHeader.apply(request).getReplyId().equals(peerId.toByteString())) {
                responder.fail(ErrorCode.NOT_FOUND, "this node now runs peer " + peerId);
                return;
            }
            runOnPool(
                    peer -> {
                        // Only a restored peer is called by others while it is its group's sole voter. It has committed
                        // entries that they lack.
                        if (isSoleVoter()) {
                            throw new IOException("peer %s is the only voter in its own log".formatted(peerId));
                        }
                        return CompletableFuture.completedFuture(handler.apply(peer.receiver(), request));
                    },
                    result -> {
                        switch (result) {
                            case CallResult.Success<R>(R response) -> responder.respond(response);
                            case CallResult.Failure<R> failure -> responder.fail(failure.code(), failure.message());
                        }
                    });
        });
    }

    private void submit(
            CheckedFunction<RaftServer, CompletableFuture<RaftClientReply>, IOException> operation,
            Consumer<CallResult<RaftClientReply>> callback) {
        runOnPool(peer -> operation.apply(peer.server()).thenApply(RaftRegister::requireSuccess), callback);
    }

    private static RaftClientReply requireSuccess(RaftClientReply reply) {
        if (!reply.isSuccess()) {
            throw new CompletionException(reply.getException());
        }
        return reply;
    }

    private <R> void runOnPool(
            CheckedFunction<Running, CompletableFuture<R>, IOException> operation, Consumer<CallResult<R>> callback) {
        CompletableFuture<R> future;
        try {
            future = CompletableFuture.completedFuture(operation).thenComposeAsync(this::applyToServer, pool);
        } catch (RejectedExecutionException e) {
            future = CompletableFuture.failedFuture(e);
        }
        var _ = future.orTimeout(OPERATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((value, error) -> environment.execute(() -> callback.accept(
                        error == null
                                ? new CallResult.Success<>(value)
                                : new CallResult.Failure<>(ErrorCode.UNAVAILABLE, "shard map: " + error))));
    }

    private <R> CompletableFuture<R> applyToServer(
            CheckedFunction<Running, CompletableFuture<R>, IOException> operation) {
        Running current = running;
        try {
            if (current == null) {
                throw new IOException("the consensus server is not running");
            }
            return operation.apply(current);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
