package org.signonce.guarantor.benchmark;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.signonce.guarantor.GuarantorNode;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.map.ShardMapStore;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.reconfiguration.ReconfigurationResult;
import org.signonce.guarantor.reconfiguration.Reconfigurer;
import org.signonce.protocol.TestNetwork;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.EnvironmentBuilder;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.tls.CertificateAuthority;

/** Four production nodes in this process, on loopback TLS and real files, with the shard map in a variable. */
final class LoopbackOperator implements AutoCloseable {
    private static final String ORGANIZATION = "operator";
    private static final String HOST = "127.0.0.1";
    private static final int GUARANTOR_COUNT = 4;

    private final TestNetwork network;
    private final Path dataDirectory;
    private final CertificateAuthority authority = CertificateAuthority.generate(ORGANIZATION);
    private final Map<String, ProductionEnvironment> environments = new TreeMap<>();
    private final AtomicReference<ShardMap> map = new AtomicReference<>();
    private final List<Runnable> subscribers = new CopyOnWriteArrayList<>();
    private final NetworkDirectory directory;
    private final ProductionEnvironment driver;

    /** Starts the nodes after {@code prefill} has written to the store of each but the last. */
    LoopbackOperator(TestNetwork network, Path dataDirectory, Consumer<ProductionEnvironment> prefill) {
        this.network = network;
        this.dataDirectory = dataDirectory;
        List<NodeEntry> nodes = new ArrayList<>();
        for (int index = 0; index < GUARANTOR_COUNT; index++) {
            String nodeId = "n" + index;
            try (ProductionEnvironment environment = createBuilder(nodeId)
                    .createDataDirectory(dataDirectory.resolve(nodeId))
                    .build()) {
                environment.runOnLoop(() -> GuarantorNode.initialize(environment.getStorage()));
                nodes.add(new NodeEntry(nodeId, new Endpoint(ORGANIZATION, HOST, environment.listen(HOST, 0)), false));
                if (index < GUARANTOR_COUNT - 1) {
                    prefill.accept(environment);
                }
            }
        }
        map.set(ShardMap.createGenesis(nodes, List.of(0), 1));
        directory = new NetworkDirectory(
                network.parameters,
                List.of(new NetworkDirectory.Organization(ORGANIZATION, authority.getCertificatePem())),
                List.of(new NetworkDirectory.Operator(
                        ORGANIZATION,
                        network.committee.operators().getFirst(),
                        nodes.stream().map(NodeEntry::endpoint).toList())),
                List.of(network.committee),
                List.of(),
                List.of(),
                List.of());
        nodes.forEach(node -> startNode(node.nodeId()));
        driver = createBuilder("driver").build();
    }

    NetworkDirectory getDirectory() {
        return directory;
    }

    List<ShardConfiguration> getShards() {
        return map.get().shards();
    }

    RecordLoad startRecordLoad(int lockCount, int firstSpendIndex, int recordsPerSecond) {
        return new RecordLoad(driver, map::get, lockCount, firstSpendIndex, recordsPerSecond);
    }

    void startNode(String nodeId) {
        ProductionEnvironment environment = createBuilder(nodeId)
                .openDataDirectory(dataDirectory.resolve(nodeId))
                .build();
        var node = new GuarantorNode(
                environment,
                GuarantorConfig.DEFAULTS,
                directory,
                nodeId,
                network.operatorKeys.getFirst(),
                createStore(environment));
        environment.runOnLoop(node::start);
        while (!environment.callOnLoop(() -> node.getStatus().containsKey("lock_count"))) {
            LockSupport.parkNanos(100_000_000);
        }
        environment.listen(HOST, map.get().getEndpoint(nodeId).port());
        environments.put(nodeId, environment);
    }

    void stopNode(String nodeId) {
        environments.remove(nodeId).close();
    }

    ReconfigurationResult.Activated reconfigure(ReconfigurationPlan plan) {
        ReconfigurationResult result = driver.await(
                callback -> new Reconfigurer(driver, createStore(driver)).reconfigure(plan, _ -> {}, callback));
        if (result instanceof ReconfigurationResult.Activated activated) {
            return activated;
        }
        throw new IllegalStateException("the reconfiguration ended with " + result);
    }

    /** Returns the sum of a metric's series over all running nodes. */
    double sumMetric(String seriesName) {
        return environments.values().stream()
                .mapToDouble(environment -> environment
                        .callOnLoop(() -> environment.getMetrics().collectSamples())
                        .getOrDefault(seriesName, 0.0))
                .sum();
    }

    @Override
    public void close() {
        environments.values().forEach(ProductionEnvironment::close);
        driver.close();
    }

    private EnvironmentBuilder createBuilder(String name) {
        return ProductionEnvironment.builder(name, network.networkId)
                .trustOrganization(ORGANIZATION, authority.getCertificatePem())
                .setIdentity(authority.issue(name, HOST));
    }

    private ShardMapStore createStore(Environment environment) {
        return new ShardMapStore() {
            @Override
            public void read(Consumer<CallResult<ShardMap>> callback) {
                environment.execute(() -> callback.accept(new CallResult.Success<>(map.get())));
            }

            @Override
            public void compareAndSet(ShardMap next, Consumer<CallResult<Boolean>> callback) {
                boolean stored = map.updateAndGet(current -> current.version() + 1 == next.version() ? next : current)
                        .equals(next);
                subscribers.forEach(Runnable::run);
                environment.execute(() -> callback.accept(new CallResult.Success<>(stored)));
            }

            @Override
            public void subscribe(Consumer<ShardMap> listener) {
                subscribers.add(() -> environment.execute(() -> listener.accept(map.get())));
                listener.accept(map.get());
            }
        };
    }
}
