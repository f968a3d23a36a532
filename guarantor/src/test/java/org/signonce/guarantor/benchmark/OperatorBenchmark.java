package org.signonce.guarantor.benchmark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.signonce.guarantor.GuarantorNode;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.reconfiguration.ReconfigurationResult;
import org.signonce.guarantor.reconfiguration.Reconfigurer;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.EnvironmentBuilder;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.tls.CertificateAuthority;

/**
 * Loads one operator of four processes and eight shards with votes whose spends settle. Each {@link ReportingNode}
 * prints its latencies and its CPU time. This process is the gateways, the ledger and the controller.
 *
 * <p>Arguments: {@code DATA_DIRECTORY LOCK_COUNT VOTES_PER_SECOND SECONDS NODE_COMMAND}. The directory must not exist. The shell
 * command starts a JVM, and finds the node's index in {@code $0}; the class and its arguments are appended.
 */
public final class OperatorBenchmark {
    static final int NODE_COUNT = 4;
    static final String ORGANIZATION = "operator";
    static final String HOST = "127.0.0.1";

    private static final String ACQUIRER = "acquirer";
    private static final int SHARD_COUNT = 8;
    private static final int GATEWAY_COUNT = 5;
    private static final int LEDGER_PORT = 19_000;

    private OperatorBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path dataDirectory = Files.createDirectory(Path.of(arguments[0]));
        TestNetwork network = createNetwork();
        CertificateAuthority.generate(ORGANIZATION).write(dataDirectory.resolve("ca.pem"));
        CertificateAuthority acquirer = CertificateAuthority.generate(ACQUIRER);
        acquirer.write(dataDirectory.resolve("acquirer.pem"));
        var mapStore = new FileMapStore(
                dataDirectory, createBuilder(dataDirectory, "driver").build());
        mapStore.writeMap(ShardMap.createGenesis(listNodes(), List.of(0), SHARD_COUNT));
        prefillNodes(dataDirectory, network.networkId, Integer.parseInt(arguments[1]));
        List<Process> processes = new ArrayList<>();
        try {
            for (int index = 0; index < NODE_COUNT; index++) {
                String command =
                        "exec %s %s %s n$0".formatted(arguments[4], ReportingNode.class.getName(), dataDirectory);
                processes.add(new ProcessBuilder("sh", "-c", command, Integer.toString(index))
                        .inheritIO()
                        .start());
            }
            activateShards(mapStore, dataDirectory);
            ProductionEnvironment ledger =
                    createBuilder(dataDirectory, "ledger").build();
            var feed = new ReceiptFeed(ledger);
            ledger.listen(HOST, LEDGER_PORT);
            for (int index = 0; index < GATEWAY_COUNT; index++) {
                new SkewedVoteLoad(
                                network, readDirectory(dataDirectory), acquirer.issue("g" + index, HOST), feed, index)
                        .start(Integer.parseInt(arguments[2]) / GATEWAY_COUNT);
            }
            Thread.sleep(Duration.ofSeconds(Integer.parseInt(arguments[3])));
        } finally {
            processes.forEach(Process::destroy);
        }
    }

    /** The committee is wide enough that its operators do not follow the settled spends. */
    static TestNetwork createNetwork() {
        return new TestNetwork(1, 36, 60);
    }

    static List<NodeEntry> listNodes() {
        return IntStream.range(0, NODE_COUNT)
                .mapToObj(index ->
                        new NodeEntry("n" + index, new Endpoint(ORGANIZATION, HOST, LEDGER_PORT + 1 + index), false))
                .toList();
    }

    static NetworkDirectory readDirectory(Path dataDirectory) {
        TestNetwork network = createNetwork();
        String certificate =
                CertificateAuthority.read(dataDirectory.resolve("ca.pem")).getCertificatePem();
        List<Endpoint> endpoints = listNodes().stream().map(NodeEntry::endpoint).toList();
        return new NetworkDirectory(
                network.parameters,
                List.of(
                        new NetworkDirectory.Organization(ORGANIZATION, certificate),
                        new NetworkDirectory.Organization(
                                ACQUIRER,
                                CertificateAuthority.read(dataDirectory.resolve("acquirer.pem"))
                                        .getCertificatePem())),
                List.of(new NetworkDirectory.Operator(
                        ORGANIZATION, network.committee.operators().getFirst(), endpoints)),
                List.of(network.committee),
                List.of(new NetworkDirectory.LedgerPartition(new Endpoint(ORGANIZATION, HOST, LEDGER_PORT), null)),
                List.of(),
                List.of());
    }

    static EnvironmentBuilder createBuilder(Path dataDirectory, String name) {
        return ProductionEnvironment.builder(name, readDirectory(dataDirectory))
                .setIdentity(CertificateAuthority.read(dataDirectory.resolve("ca.pem"))
                        .issue(name, HOST));
    }

    private static void prefillNodes(Path dataDirectory, NetworkId networkId, int lockCount) {
        List<LogEntry> pages = new ArrayList<>();
        SyntheticRecords.generateSettledPages(networkId, lockCount, _ -> 1, pages::add);
        listNodes().parallelStream().forEach(node -> {
            try (ProductionEnvironment environment = createBuilder(dataDirectory, node.nodeId())
                    .createDataDirectory(dataDirectory.resolve(node.nodeId()))
                    .build()) {
                environment.runOnLoop(() -> GuarantorNode.initialize(environment.getStorage()));
            }
            try (ProductionEnvironment environment = createBuilder(dataDirectory, node.nodeId())
                    .openDataDirectory(dataDirectory.resolve(node.nodeId()))
                    .build()) {
                environment.<Boolean>await(callback -> {
                    LockStore store = LockStore.open(environment, networkId);
                    pages.forEach(store::append);
                    store.awaitDurable(() -> callback.accept(true));
                });
            }
        });
    }

    private static void activateShards(FileMapStore mapStore, Path dataDirectory) throws InterruptedException {
        while (!listNodes().stream().allMatch(node -> Files.exists(dataDirectory.resolve(node.nodeId() + ".ready")))) {
            Thread.sleep(100);
        }
        List<ShardConfiguration> shards = mapStore.readMap().shards();
        for (int index = 0; index < shards.size(); index++) {
            ReconfigurationPlan plan = ReconfigurationPlan.createFailover(
                    shards.get(index),
                    IntStream.range(index, index + 3)
                            .mapToObj(node -> "n" + node % NODE_COUNT)
                            .toList());
            ReconfigurationResult result = mapStore.environment()
                    .await(callback ->
                            new Reconfigurer(mapStore.environment(), mapStore).reconfigure(plan, _ -> {}, callback));
            if (!(result instanceof ReconfigurationResult.Activated)) {
                throw new IllegalStateException("the reconfiguration ended with " + result);
            }
        }
    }
}
