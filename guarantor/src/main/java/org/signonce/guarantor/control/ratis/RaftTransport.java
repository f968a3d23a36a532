package org.signonce.guarantor.control.ratis;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Sends Ratis's messages over the node's own RPC connections, which are mutually authenticated. That saves a second
 * port, TLS stack and set of I/O threads in every guarantor. Ratis's threads block here until the event loop has the
 * reply.
 */
public final class RaftTransport implements RaftServerRpc, ServerFactory {
    private static final String PARAMETER_NAME = RaftTransport.class.getName();

    /** Ratis instantiates its transport by class name; this type hands it the instance from the parameters. */
    public static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(PARAMETER_NAME, RaftTransport.class);
        }
    }

    private final Environment environment;
    private final Endpoint ownEndpoint;
    private final RaftDirectory directory;
    private final AcknowledgedIndex acknowledged;
    private final Duration callTimeout;
    private final Map<RaftPeerId, Endpoint> endpoints = new ConcurrentHashMap<>();

    RaftTransport(
            Environment environment,
            Endpoint ownEndpoint,
            RaftDirectory directory,
            AcknowledgedIndex acknowledged,
            Duration callTimeout) {
        this.environment = environment;
        this.ownEndpoint = ownEndpoint;
        this.directory = directory;
        this.acknowledged = acknowledged;
        this.callTimeout = callTimeout;
    }

    Parameters toParameters() {
        var parameters = new Parameters();
        parameters.put(PARAMETER_NAME, this, RaftTransport.class);
        return parameters;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        if (!request.getPreVote()) {
            directory.syncLogDirectory(); // The candidate's vote for itself.
        }
        return call(request.getServerRequest(), RaftMethods.REQUEST_VOTE, request);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        // The leader's own copy counts towards a commit, so no follower applies an entry before the leader has
        // acknowledged it.
        long commitIndex = Math.min(request.getLeaderCommit(), acknowledged.getIndex());
        return call(
                request.getServerRequest(),
                RaftMethods.APPEND_ENTRIES,
                request.toBuilder().setLeaderCommit(commitIndex).build());
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return call(request.getServerRequest(), RaftMethods.INSTALL_SNAPSHOT, request);
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return call(request.getServerRequest(), RaftMethods.START_ELECTION, request);
    }

    private <Q, R> R call(RaftRpcRequestProto header, Method<Q, R> method, Q request) throws IOException {
        RaftPeerId peerId = RaftPeerId.valueOf(header.getReplyId());
        Endpoint endpoint = endpoints.get(peerId);
        if (endpoint == null) {
            throw new IOException("peer %s has no known address".formatted(peerId));
        }
        BlockingQueue<CallResult<R>> result = new ArrayBlockingQueue<>(1);
        environment.execute(() -> environment.getNetwork().call(endpoint, method, request, callTimeout, result::add));
        try {
            // A stopped event loop never runs the callback.
            return switch (result.poll(2 * callTimeout.toMillis(), TimeUnit.MILLISECONDS)) {
                case CallResult.Success<R>(R response) -> response;
                case CallResult.Failure<R> failure ->
                    throw new IOException("%s to %s failed: %s".formatted(method.name(), peerId, failure.message()));
                case null -> throw new IOException("the event loop did not complete " + method.name());
            };
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("%s to %s was interrupted".formatted(method.name(), peerId));
        }
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {
        peers.forEach(peer -> endpoints.put(peer.getId(), Endpoint.of(ownEndpoint.organization(), peer.getAddress())));
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved(ownEndpoint.host(), ownEndpoint.port());
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    // The node owns the connections, and reconnects by itself.

    @Override
    public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {}

    @Override
    public void start() {}

    @Override
    public void close() {}
}
