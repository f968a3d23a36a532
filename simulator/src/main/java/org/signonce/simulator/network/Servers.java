package org.signonce.simulator.network;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.GatewayNode;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.ledger.LedgerConfig;
import org.signonce.ledger.LedgerNode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.Node;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.simulator.network.Host.Initializer;
import org.signonce.watchtower.WatchtowerConfig;
import org.signonce.watchtower.WatchtowerNode;

/** The production nodes of every role, with small thresholds so that short runs take snapshots and reuse segments. */
public final class Servers {
    private static final Duration SUPERVISOR_INTERVAL = Duration.ofMillis(400);
    private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

    private final Testbed testbed;
    private final Map<Endpoint, Node> nodes = new LinkedHashMap<>();
    private final List<OperatorHosts> operators = new ArrayList<>();

    public Servers(Testbed testbed) {
        this.testbed = testbed;
        NetworkDirectory directory = testbed.directory;
        directory.ledgerPartitions().forEach(this::addLedgerPartition);
        for (NetworkDirectory.Operator operator : directory.operators()) {
            if (testbed.isDishonest(operator.key())) {
                new DishonestOperator(testbed, operator);
            } else {
                operators.add(new OperatorHosts(testbed, this, operator));
            }
        }
        GatewayConfig gatewayConfig = createGatewayConfig(testbed.scenario);
        Initializer gatewayInitializer = Initializer.ofBlocking(GatewayNode::initialize);
        for (Endpoint endpoint : testbed.listGateways()) {
            addNode(
                    endpoint,
                    endpoint.host().replaceFirst("-[0-9]+$", ""),
                    gatewayInitializer,
                    gatewayInitializer,
                    environment ->
                            new GatewayNode(environment, gatewayConfig, directory, endpoint, testbed.acquirerSecrets));
        }
        Initializer watchtowerInitializer = Initializer.ofBlocking(WatchtowerNode::initialize);
        for (Endpoint endpoint : directory.watchtowerGroups().getFirst().members()) {
            addNode(
                    endpoint,
                    "watchtower",
                    watchtowerInitializer,
                    watchtowerInitializer,
                    environment -> new WatchtowerNode(environment, getWatchtowerConfig(), directory));
        }
    }

    /** Starts all hosts of the testbed, restarts them whenever they stop, and runs until every node is ready. */
    public void start() {
        superviseHosts();
        testbed.simulation.tryRunUntil(() -> describeUnreadyNodes() == null, START_TIMEOUT);
        testbed.require(describeUnreadyNodes() == null, () -> String.valueOf(describeUnreadyNodes()));
    }

    private static GatewayConfig createGatewayConfig(NetworkScenario scenario) {
        ObjectNode overrides = Json.getMapper()
                .createObjectNode()
                .put("ask_all_guarantors", scenario.settings().askAllGuarantors());
        if (scenario.hasSmallQueues()) {
            overrides.put("min_payments_in_flight", 2).put("max_payments_in_flight", 8);
        }
        return Json.applyOverrides("scenario", GatewayConfig.DEFAULTS, overrides, GatewayConfig.class);
    }

    private WatchtowerConfig getWatchtowerConfig() {
        WatchtowerConfig defaults = WatchtowerConfig.DEFAULTS;
        return testbed.hasShortVoteRetention
                ? new WatchtowerConfig(1_000, 1_000, defaults.maxIndexBytes(), defaults.maxEvidencePerOperator())
                : defaults;
    }

    /** Returns the bond that the issuer stakes for each operator in the first batch. */
    static long getGenesisBond(NetworkScenario scenario) {
        return scenario.settings().hasSmallBonds() ? 0 : LedgerConfig.DEFAULT_GENESIS_MIN_BOND;
    }

    private void superviseHosts() {
        testbed.hosts.forEach(Host::startIfStopped);
        testbed.simulation.schedule(SUPERVISOR_INTERVAL, this::superviseHosts);
    }

    private void addLedgerPartition(NetworkDirectory.LedgerPartition partition) {
        ObjectNode overrides = Json.getMapper()
                .createObjectNode()
                .put("reversal_window_millis", testbed.scenario.settings().reversalWindowMillis())
                .put("genesis_min_bond", getGenesisBond(testbed.scenario))
                .put("max_backlog_bytes", testbed.scenario.hasSmallQueues() ? 2 << 10 : 0)
                .put("snapshot_interval_bytes", 16 << 10)
                .put("archive_directory", "archive")
                .put("local_history_bytes", 16 << 10)
                .put("archive_file_bytes", 16 << 10);
        LedgerConfig config =
                Json.applyOverrides("scenario", LedgerConfig.createDefault(), overrides, LedgerConfig.class);
        for (Endpoint endpoint : List.of(partition.primary(), Objects.requireNonNull(partition.mirror()))) {
            addNode(
                    endpoint,
                    partition.primary().host(),
                    (storage, onDurable) -> LedgerNode.initialize(storage, testbed.directory, endpoint, onDurable),
                    LedgerNode::initializeReplacement,
                    environment -> new LedgerNode(environment, config, testbed.directory, testbed.ledgerKey, endpoint));
        }
    }

    void addNode(
            Endpoint endpoint,
            String group,
            Initializer initializer,
            Initializer replacementInitializer,
            Function<Environment, Node> factory) {
        new Host(
                testbed,
                testbed.simulation.addMachine(endpoint),
                group,
                initializer,
                replacementInitializer,
                environment -> {
                    nodes.remove(endpoint);
                    Node node = factory.apply(environment);
                    node.start();
                    nodes.put(endpoint, node);
                });
    }

    /** Asks a random operator for a split, merge or move, and returns whether one started. */
    boolean reconfigureShard() {
        return testbed.drawElement(operators).reconfigureShard();
    }

    /** Returns whether a process runs on {@code host} and is ready. */
    boolean isReady(Host host) {
        Node node = nodes.get(host.machine.getEndpoint());
        return host.machine.isRunning() && node != null && node.isReady();
    }

    @Nullable
    String describeUnreadyNodes() {
        for (Map.Entry<Endpoint, Node> entry : nodes.entrySet()) {
            if (!entry.getValue().isReady()) {
                return "liveness: %s is not ready: %s"
                        .formatted(entry.getKey(), entry.getValue().getStatus());
            }
        }
        return null;
    }
}
