package org.signonce.guarantor.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.signonce.guarantor.control.admin.AdminMethods;
import org.signonce.guarantor.control.admin.NodeRequest;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.map.ShardMapStore;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Handler;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;

/** Serves {@link AdminMethods} from the controller. */
record AdminService(
        Controller controller,
        ShardMapStore store,
        NodeEntry self,
        int replicationFactor,
        Supplier<List<String>> voters) {
    void register(Network network) {
        serve(
                network,
                AdminMethods.DESCRIBE,
                (_, _, responder) -> responder.respond(controller.describeOperator(self.nodeId(), voters.get())));
        serve(
                network,
                AdminMethods.RECONFIGURE,
                (_, request, responder) -> responder.respond(controller.startOperation(request)));
        serve(network, AdminMethods.UPDATE_NODE, (_, request, responder) -> updateNode(request, responder));
    }

    private <Q, R> void serve(Network network, Method<Q, R> method, Handler<Q, R> handler) {
        network.register(method, (caller, request, responder) -> {
            if (controller.findActiveMap().isEmpty()) {
                responder.fail(ErrorCode.UNAVAILABLE, "node %s does not lead the shard map".formatted(self.nodeId()));
                return;
            }
            try {
                handler.handle(caller, request, responder);
            } catch (IllegalArgumentException e) {
                responder.fail(ErrorCode.FAILED_PRECONDITION, String.valueOf(e.getMessage()));
            }
        });
    }

    private void updateNode(NodeRequest request, Responder<Empty> responder) {
        ShardMap map = controller.findActiveMap().orElseThrow();
        store.compareAndSet(map.withNodes(applyRequest(map, request)), result -> {
            if (result instanceof CallResult.Success<Boolean>(Boolean stored) && stored) {
                responder.respond(Empty.INSTANCE);
            } else {
                responder.fail(ErrorCode.UNAVAILABLE, "the shard map changed or is unavailable; retry");
            }
        });
    }

    private List<NodeEntry> applyRequest(ShardMap map, NodeRequest request) {
        String nodeId = request.nodeId();
        List<NodeEntry> nodes = new ArrayList<>(map.nodes());
        Optional<NodeEntry> existing = map.findNode(nodeId);
        if (request.action() == NodeRequest.Action.REMOVE) {
            if (map.shards().stream().anyMatch(shard -> shard.getNodeIds().contains(nodeId))) {
                throw new IllegalArgumentException("node %s holds shards; drain it first".formatted(nodeId));
            }
            if (controller.describeOperator(self.nodeId(), voters.get()).isVoter(nodeId)) {
                throw new IllegalArgumentException(
                        "node %s is a voter of the shard map; add a node to replace it".formatted(nodeId));
            }
            existing.ifPresent(nodes::remove);
            return nodes;
        }
        boolean draining = request.action() == NodeRequest.Action.DRAIN;
        Endpoint endpoint = request.address() == null || draining
                ? map.getEndpoint(nodeId)
                : Endpoint.of(self.endpoint().organization(), request.address());
        for (NodeEntry node : nodes) {
            if (node.nodeId().equals(nodeId) != node.endpoint().equals(endpoint)) {
                throw new IllegalArgumentException("node %s already has address %s"
                        .formatted(node.nodeId(), node.endpoint().toAddress()));
            }
        }
        var updated = new NodeEntry(nodeId, endpoint, draining);
        existing.ifPresentOrElse(node -> nodes.set(nodes.indexOf(node), updated), () -> nodes.add(updated));
        if (draining && nodes.stream().filter(node -> !node.draining()).count() < replicationFactor) {
            throw new IllegalArgumentException("draining %s would leave fewer than %d nodes; add a node first"
                    .formatted(nodeId, replicationFactor));
        }
        return nodes;
    }
}
