package org.signonce.simulator.lanes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.signonce.gateway.AcquirerSecrets;
import org.signonce.gateway.GatewayNode;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.guarantor.GuarantorNode;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.control.Controller;
import org.signonce.guarantor.control.ControllerConfig;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.ledger.LedgerConfig;
import org.signonce.ledger.LedgerNode;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.Node;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.simulator.common.SimulatedShardMap;
import org.signonce.watchtower.WatchtowerConfig;
import org.signonce.watchtower.WatchtowerNode;

/** The production nodes of one committee with default settings, in three sites. A host is named ROLE-GROUP-INDEX. */
final class LaneNetwork {
    static final Duration BATCH_INTERVAL = Duration.ofSeconds(2);
    static final int SITE_COUNT = 3;

    private static final Duration SITE_DELAY = Duration.ofMillis(10);
    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

    /** Each operator has {@code shardCount} shards, and the ledger as many partitions. Every two of them share a pair of watchtowers. */
    record Shape(int threshold, int operatorCount, int nodesPerOperator, int shardCount, int groupCount) {}

    final Shape shape;
    final TestNetwork keys;
    final Simulation simulation;
    final NetworkDirectory directory;
    final AcquirerSecrets secrets;

    private final List<Node> nodes = new ArrayList<>();

    LaneNetwork(Shape shape) {
        this.shape = shape;
        keys = new TestNetwork(1, shape.threshold, shape.operatorCount);
        simulation = new Simulation(1, keys.networkId);
        secrets = new AcquirerSecrets(TokenAuthority.generateSecret(keys.random), keys.createKey());
        directory = createDirectory();
        simulation
                .getNetwork()
                .delayMessages(message -> findSite(message.source()) != findSite(message.destination()), SITE_DELAY);
        directory.listLedgerNodes().forEach(this::startLedgerNode);
        IntStream.range(0, shape.operatorCount).forEach(this::startOperator);
        for (NetworkDirectory.WatchtowerGroup group : directory.watchtowerGroups()) {
            for (Endpoint endpoint : group.members()) {
                SimulatedMachine machine = simulation.addMachine(endpoint);
                WatchtowerNode.initialize(machine.boot().getStorage());
                startNode(
                        machine, environment -> new WatchtowerNode(environment, WatchtowerConfig.DEFAULTS, directory));
            }
        }
        for (Endpoint endpoint : listGateways()) {
            SimulatedMachine machine = simulation.addMachine(endpoint);
            GatewayNode.initialize(machine.boot().getStorage());
            startNode(
                    machine,
                    environment -> new GatewayNode(environment, GatewayConfig.DEFAULTS, directory, endpoint, secrets));
        }
        simulation.runFor(BATCH_INTERVAL.multipliedBy(2));
        simulation.runUntil(() -> nodes.stream().allMatch(Node::isReady), START_TIMEOUT);
    }

    /** As in a generated network, an operator is in one site, and the members of any other group are in consecutive sites. */
    static int findSite(Endpoint endpoint) {
        String[] fields = endpoint.host().split("-", -1);
        if (endpoint.organization().startsWith("operator-")) {
            return Integer.parseInt(endpoint.organization().substring("operator-".length())) % SITE_COUNT;
        }
        return fields.length == 3 ? (Integer.parseInt(fields[1]) + Integer.parseInt(fields[2])) % SITE_COUNT : 0;
    }

    List<Endpoint> listGateways() {
        return directory.gatewayGroups().stream()
                .flatMap(group -> group.members().stream())
                .toList();
    }

    private NetworkDirectory createDirectory() {
        return new NetworkDirectory(
                new NetworkParameters(
                        keys.networkId,
                        keys.ledgerKey.getPublicKey(),
                        keys.issuerKey.getPublicKey(),
                        Simulation.START_WALL_MILLIS,
                        BATCH_INTERVAL.toMillis(),
                        1,
                        NetworkParameters.DEFAULT_ACCEPT_MARGIN_MILLIS,
                        NetworkParameters.DEFAULT_LOCK_LIFETIME_MILLIS),
                List.of(),
                IntStream.range(0, shape.operatorCount)
                        .mapToObj(index -> new NetworkDirectory.Operator(
                                "operator-" + index,
                                keys.operatorKeys.get(index).getPublicKey(),
                                createEndpoints("operator-" + index, "guarantor", index, shape.nodesPerOperator)))
                        .toList(),
                List.of(keys.committee),
                IntStream.range(0, shape.shardCount)
                        .mapToObj(index -> createEndpoints("ledger", "ledger", index, 2))
                        .map(pair -> new NetworkDirectory.LedgerPartition(pair.getFirst(), pair.getLast()))
                        .toList(),
                IntStream.range(0, shape.groupCount)
                        .mapToObj(index -> new NetworkDirectory.GatewayGroup(
                                createEndpoints("acquirer", "gateway", index, SITE_COUNT)))
                        .toList(),
                IntStream.range(0, shape.shardCount % 2 == 0 ? shape.shardCount / 2 : shape.shardCount)
                        .mapToObj(index -> new NetworkDirectory.WatchtowerGroup(
                                createEndpoints("watchtower", "watchtower", index, 2)))
                        .toList());
    }

    private static List<Endpoint> createEndpoints(String organization, String role, int group, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Endpoint(organization, role + "-" + group + "-" + index, 7000))
                .toList();
    }

    private void startLedgerNode(Endpoint endpoint) {
        SimulatedMachine machine = simulation.addMachine(endpoint);
        simulation.awaitCompletion(
                onDurable -> LedgerNode.initialize(machine.boot().getStorage(), directory, endpoint, onDurable));
        startNode(
                machine,
                environment ->
                        new LedgerNode(environment, LedgerConfig.createDefault(), directory, keys.ledgerKey, endpoint));
    }

    private void startOperator(int index) {
        NetworkDirectory.Operator operator = directory.operators().get(index);
        SigningKey key = keys.operatorKeys.get(index);
        List<Integer> committeeIds = List.of(keys.committee.id());
        List<Long> laneBoundaries = directory.listLaneBoundaries(committeeIds);
        List<NodeEntry> entries = operator.seedEndpoints().stream()
                .map(endpoint -> new NodeEntry(endpoint.host(), endpoint, false))
                .toList();
        var shardMap = new SimulatedShardMap(
                simulation,
                operator.organization(),
                ShardMap.createGenesis(entries, committeeIds, shape.shardCount, laneBoundaries));
        for (Endpoint endpoint : operator.seedEndpoints()) {
            SimulatedMachine machine = simulation.addMachine(endpoint);
            GuarantorNode.initialize(machine.boot().getStorage());
            startNode(machine, environment -> {
                SimulatedShardMap.Client store = shardMap.createClient(environment, endpoint.host());
                environment.execute(new Controller(
                        environment, ControllerConfig.DEFAULTS, store, store, committeeIds, laneBoundaries)::start);
                return new GuarantorNode(environment, GuarantorConfig.DEFAULTS, directory, endpoint.host(), key, store);
            });
        }
    }

    private void startNode(SimulatedMachine machine, Function<Environment, Node> factory) {
        machine.kill();
        nodes.add(factory.apply(machine.boot()));
        nodes.getLast().start();
    }
}
