package org.signonce.simulator.network;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.signonce.guarantor.GuarantorNode;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.control.Controller;
import org.signonce.guarantor.control.ControllerConfig;
import org.signonce.guarantor.control.admin.OperationKind;
import org.signonce.guarantor.control.admin.ShardRequest;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.protocol.Committee;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.Node;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.simulator.common.SimulatedShardMap;

/**
 * The nodes of one honest operator, each with a controller. A register replaces the shard map's consensus library, which
 * has its own threads and clock.
 */
final class OperatorHosts {
    private static final GuarantorConfig CONFIG = Json.applyOverrides(
            "scenario",
            GuarantorConfig.DEFAULTS,
            Json.getMapper().createObjectNode().put("page_bytes", 512).put("checkpoint_min_log_bytes", 4096),
            GuarantorConfig.class);

    private final Testbed testbed;
    private final SigningKey key;
    private final List<Integer> committeeIds;
    private final SimulatedShardMap shardMap;
    private final Map<Endpoint, Controller> controllers = new LinkedHashMap<>();

    OperatorHosts(Testbed testbed, Servers servers, NetworkDirectory.Operator operator) {
        this.testbed = testbed;
        this.key = testbed.operatorKeys.get(testbed.directory.operators().indexOf(operator));
        this.committeeIds = testbed.directory.committees().stream()
                .filter(committee -> committee.operators().contains(operator.key()))
                .map(Committee::id)
                .toList();
        List<NodeEntry> nodes = operator.seedEndpoints().stream()
                .map(endpoint -> new NodeEntry(endpoint.host(), endpoint, false))
                .toList();
        this.shardMap = new SimulatedShardMap(
                testbed.simulation, operator.organization(), ShardMap.createGenesis(nodes, committeeIds, 1));
        Host.Initializer initializer = Host.Initializer.ofBlocking(GuarantorNode::initialize);
        for (Endpoint endpoint : operator.seedEndpoints()) {
            servers.addNode(
                    endpoint,
                    operator.organization(),
                    initializer,
                    initializer,
                    environment -> createNode(environment, endpoint));
        }
    }

    private Node createNode(Environment environment, Endpoint endpoint) {
        SimulatedShardMap.Client store = shardMap.createClient(environment, endpoint.host());
        Controller controller = new Controller(
                environment,
                ControllerConfig.DEFAULTS,
                store,
                store,
                committeeIds,
                testbed.directory.listLaneBoundaries(committeeIds));
        controllers.put(endpoint, controller);
        environment.execute(controller::start);
        return new GuarantorNode(environment, CONFIG, testbed.directory, endpoint.host(), key, store);
    }

    boolean reconfigureShard() {
        for (Map.Entry<Endpoint, Controller> entry : controllers.entrySet()) {
            Optional<ShardMap> map = entry.getValue().findActiveMap();
            if (map.isPresent() && testbed.getMachine(entry.getKey()).isRunning()) {
                try {
                    entry.getValue().startOperation(drawRequest(map.get()));
                    return true;
                } catch (IllegalArgumentException _) {
                    // The controller refuses a request that does not fit the shard's current state.
                    return false;
                }
            }
        }
        return false;
    }

    private ShardRequest drawRequest(ShardMap map) {
        ShardConfiguration shard = testbed.drawElement(map.shards());
        OperationKind kind = testbed.drawElement(List.of(OperationKind.SPLIT, OperationKind.MERGE, OperationKind.MOVE));
        List<String> nodeIds =
                new ArrayList<>(map.nodes().stream().map(NodeEntry::nodeId).toList());
        Collections.shuffle(nodeIds, testbed.random);
        return new ShardRequest(
                kind,
                shard.range().start(),
                shard.epoch(),
                0,
                kind == OperationKind.MOVE
                        ? nodeIds.subList(0, ControllerConfig.DEFAULTS.replicationFactor())
                        : List.of(),
                0);
    }
}
