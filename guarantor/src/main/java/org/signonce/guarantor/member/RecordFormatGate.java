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
 * Enables mark bits once every node in the operator's shard map can read them. The members of one shard do not suffice,
 * because any other node may copy the shard later.
 */
public final class RecordFormatGate {
    /** Only a node that can read mark bits serves it. Returns whether that node has enabled them. */
    public static final Method<Empty, Boolean> GET_MARK_BIT_STATE = new Method<>(
            125,
            "guarantor.get_mark_bit_state",
            Access.SAME_ORGANIZATION,
            Empty.CODEC,
            new Codec<>(ByteWriter::writeBoolean, ByteReader::readBoolean));

    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final Environment environment;
    private final ReplicaSet replicas;
    private final Set<String> capableNodeIds = new HashSet<>();
    private boolean isMarkBitEnabled;

    public RecordFormatGate(Environment environment, ReplicaSet replicas) {
        this.environment = environment;
        this.replicas = replicas;
        capableNodeIds.add(replicas.getSelf().nodeId());
    }

    public void start() {
        environment.getNetwork().register(GET_MARK_BIT_STATE, (_, _, responder) -> responder.respond(isMarkBitEnabled));
        pollNodes();
    }

    public boolean isMarkBitEnabled() {
        return isMarkBitEnabled;
    }

    private void pollNodes() {
        ShardMap map = replicas.getMap();
        if (map != null) {
            List<NodeEntry> unknownNodes = map.nodes().stream()
                    .filter(node -> !capableNodeIds.contains(node.nodeId()))
                    .toList();
            isMarkBitEnabled |= unknownNodes.isEmpty();
            unknownNodes.forEach(this::pollNode);
        }
        if (!isMarkBitEnabled) {
            environment.schedule(POLL_INTERVAL, this::pollNodes);
        }
    }

    private void pollNode(NodeEntry node) {
        environment.getNetwork().call(node.endpoint(), GET_MARK_BIT_STATE, Empty.INSTANCE, POLL_INTERVAL, result -> {
            if (result instanceof CallResult.Success<Boolean>(Boolean isEnabled)) {
                capableNodeIds.add(node.nodeId());
                isMarkBitEnabled |= isEnabled;
            }
        });
    }
}
