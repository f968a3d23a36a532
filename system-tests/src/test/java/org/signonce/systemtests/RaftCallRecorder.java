package org.signonce.systemtests;

import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Handler;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.OrganizationTrust;

/** The network of one Ratis peer, which records that peer's elections and whether it ever acted as a leader. */
final class RaftCallRecorder implements Network {
    private final Network network;
    private final Queue<Long> supportedLogIndexes = new ConcurrentLinkedQueue<>();
    private final Set<Endpoint> lineageRefusers = ConcurrentHashMap.newKeySet();
    private volatile long maxReplicatedIndex = -1;
    private volatile boolean hasLed;

    RaftCallRecorder(Network network) {
        this.network = network;
    }

    /** Returns, for each vote or pre-vote that this peer was granted, the index of its last log entry at that time. */
    List<Long> listSupportedLogIndexes() {
        return List.copyOf(supportedLogIndexes);
    }

    /** Returns the highest log index that this peer has sent as a leader, or -1. */
    long getMaxReplicatedIndex() {
        return maxReplicatedIndex;
    }

    boolean wasLineageRefusedBy(Endpoint node) {
        return lineageRefusers.contains(node);
    }

    boolean hasLed() {
        return hasLed;
    }

    @Override
    public <Q, R> void call(
            Endpoint endpoint, Method<Q, R> method, Q request, Duration timeout, Consumer<CallResult<R>> callback) {
        if (request instanceof AppendEntriesRequestProto append) {
            hasLed = true;
            append.getEntriesList()
                    .forEach(entry -> maxReplicatedIndex = Math.max(maxReplicatedIndex, entry.getIndex()));
        }
        network.call(endpoint, method, request, timeout, result -> {
            if (request instanceof RequestVoteRequestProto election
                    && result instanceof CallResult.Success<R>(RequestVoteReplyProto reply)
                    && reply.getServerReply().getSuccess()) {
                supportedLogIndexes.add(election.getCandidateLastEntry().getIndex());
            }
            if (method.name().equals("shard_map.join_lineage")
                    && result instanceof CallResult.Failure<R> failure
                    && failure.code() == ErrorCode.FAILED_PRECONDITION) {
                lineageRefusers.add(endpoint);
            }
            callback.accept(result);
        });
    }

    @Override
    public <R> void call(
            Endpoint endpoint, EncodedRequest<R> request, Duration timeout, Consumer<CallResult<R>> callback) {
        network.call(endpoint, request, timeout, callback);
    }

    @Override
    public <Q, R> void register(Method<Q, R> method, Handler<Q, R> handler) {
        network.register(method, handler);
    }

    @Override
    public void trustOrganization(OrganizationTrust trust) {
        network.trustOrganization(trust);
    }
}
