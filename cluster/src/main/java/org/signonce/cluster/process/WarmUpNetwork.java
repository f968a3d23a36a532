package org.signonce.cluster.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.Topology;
import org.signonce.cluster.deploy.DeploymentGenerator;
import org.signonce.cluster.local.PortReservation;
import org.signonce.cluster.node.LogConfigurator;
import org.signonce.cluster.node.NodeContext;
import org.signonce.cluster.node.NodeInitializer;
import org.signonce.runtime.Node;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.EnvironmentBuilder;
import org.signonce.runtime.production.ProductionEnvironment;

/** A small private network inside this process, on loopback. It has its own network ID and keys, and shares none with the node. */
final class WarmUpNetwork implements AutoCloseable {
    private static final int STOP_TIMEOUT_SECONDS = 10;
    private static final Map<String, Object> UNPACED = Map.of("batch_interval_micros", 0);

    private final Deployment deployment;
    private final NetworkDirectory directory;
    private final List<ProductionEnvironment> environments = new ArrayList<>();
    private final Map<NodeSpec, RunningNode> runningNodes = new LinkedHashMap<>();

    private record RunningNode(ProductionEnvironment environment, Node node) {}

    /** Generates the network's files in {@code path}. */
    WarmUpNetwork(Path path, Topology topology, PortReservation ports) throws IOException {
        this.deployment = new Deployment(
                Files.createDirectories(path),
                topology,
                NodeLayout.assignLoopbackPorts(topology, index -> ports.getFirstPort(index, NodeSpec.PORT_COUNT)));
        new DeploymentGenerator(deployment, /* exposesMetrics= */ false).generateFiles();
        this.directory = deployment.readNetworkDirectory();
    }

    /** Returns the smallest topology in which a node of {@code role} runs all of its code for a payment. */
    static Topology createTopology(Role role) {
        return Topology.builder()
                .committeeSize(3)
                .threshold(3)
                .nodesPerOperator(role == Role.GUARANTOR ? 2 : 1)
                .shardsPerCommittee(1)
                .ledgerMirrors(false)
                .watchtowers(1)
                .batchIntervalMillis(250)
                .settings(Map.of(Role.GUARANTOR, UNPACED, Role.GATEWAY, UNPACED))
                .build();
    }

    Deployment getDeployment() {
        return deployment;
    }

    NetworkDirectory getDirectory() {
        return directory;
    }

    void startNodes(List<NodeSpec> nodes) throws IOException {
        for (NodeSpec spec : nodes) {
            NodeInitializer.initialize(NodeContext.load(deployment.getConfigFile(spec)), NodeInitializer.Mode.GENESIS);
            startInitializedNode(spec);
        }
    }

    void startInitializedNode(NodeSpec spec) {
        NodeContext context = NodeContext.load(deployment.getConfigFile(spec));
        ProductionEnvironment environment =
                addEnvironment(context.createEnvironmentBuilder(LogConfigurator.WARM_UP_THREAD_PREFIX + spec.name()));
        runningNodes.put(spec, new RunningNode(environment, context.startNode(environment, NodeContext::createNode)));
    }

    /** Closes the node's sockets without a hand-over. Only a gateway leaves no thread behind. */
    void crashNode(NodeSpec spec) {
        Objects.requireNonNull(runningNodes.remove(spec)).environment().close();
    }

    /** Blocks the node's event loop for {@code duration}, and returns at once. */
    void stallNode(NodeSpec spec, Duration duration) {
        Objects.requireNonNull(runningNodes.get(spec)).environment().execute(() -> {
            try {
                Thread.sleep(duration);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    boolean isReady() {
        return runningNodes.values().stream()
                .allMatch(running -> running.environment().callOnLoop(running.node()::isReady));
    }

    ProductionEnvironment createClientEnvironment() {
        return addEnvironment(
                ProductionEnvironment.builder(LogConfigurator.WARM_UP_THREAD_PREFIX + "client", directory));
    }

    @Override
    public void close() {
        try {
            // A graceful stop also ends the threads of the shard map's consensus.
            CompletableFuture.allOf(runningNodes.values().stream()
                            .map(running -> running.environment()
                                    .<Boolean>submit(done -> running.node().stop(() -> done.accept(true))))
                            .toArray(CompletableFuture<?>[]::new))
                    .orTimeout(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
        } finally {
            environments.forEach(ProductionEnvironment::close);
        }
    }

    private ProductionEnvironment addEnvironment(EnvironmentBuilder builder) {
        environments.add(builder.build());
        return environments.getLast();
    }
}
