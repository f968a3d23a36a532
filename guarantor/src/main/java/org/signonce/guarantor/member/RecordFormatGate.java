package org.signonce.guarantor.member;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Enables mark bits, settlement entries and closed locks once every node in the operator's shard map can read them. The
 * members of one shard do not suffice, because any other node may copy the shard later.
 */
public final class RecordFormatGate {
    /** Only a node that can read these formats serves it. Returns whether that node has enabled them. */
    public static final Method<Empty, Boolean> GET_FORMAT_STATE = new Method<>(
            125,
            "guarantor.get_format_state",
            Access.SAME_ORGANIZATION,
            Empty.CODEC,
            new Codec<>(ByteWriter::writeBoolean, ByteReader::readBoolean));

    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final Environment environment;
    private final ReplicaSet replicas;
    private final Set<String> capableNodeIds = new HashSet<>();
    private boolean isEnabled;

    public RecordFormatGate(Environment environment, ReplicaSet replicas) {
        this.environment = environment;
        this.replicas = replicas;
        capableNodeIds.add(replicas.getSelf().nodeId());
    }

    public void start() {
        environment.getNetwork().register(GET_FORMAT_STATE, (_, _, responder) -> responder.respond(isEnabled));
        pollNodes();
    }

    public boolean isEnabled() {
        return isEnabled;
    }

    private void pollNodes() {
        ShardMap map = replicas.getMap();
        if (map != null) {
            List<NodeEntry> unknownNodes = map.nodes().stream()
                    .filter(node -> !capableNodeIds.contains(node.nodeId()))
                    .toList();
            isEnabled |= unknownNodes.isEmpty();
            unknownNodes.forEach(this::pollNode);
        }
        if (!isEnabled) {
            environment.schedule(POLL_INTERVAL, this::pollNodes);
        }
    }

    private void pollNode(NodeEntry node) {
        environment.getNetwork().call(node.endpoint(), GET_FORMAT_STATE, Empty.INSTANCE, POLL_INTERVAL, result -> {
            if (result instanceof CallResult.Success<Boolean>(Boolean isEnabledThere)) {
                capableNodeIds.add(node.nodeId());
                isEnabled |= isEnabledThere;
            }
        });
    }
}
