package org.signonce.cluster.console;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.admin.OperatorAdmin;
import org.signonce.cluster.console.Snapshot.Health;
import org.signonce.guarantor.control.admin.OperatorStatus;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.EnvironmentBuilder;
import org.signonce.runtime.production.ProductionEnvironment;

/** Queries the cluster when a snapshot is requested, at most once per interval for any number of pages. Thread-safe. */
final class ClusterMonitor implements AutoCloseable {
    /** Slightly below the page's polling interval, so that each of its requests gets a new sample. */
    private static final Duration MIN_SAMPLE_INTERVAL = Duration.ofMillis(900);
    /** A slower source contributes its previous result. */
    private static final Duration SOURCE_WAIT = Duration.ofMillis(500);

    private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_SAMPLES = 300;
    private static final int MAX_EVIDENCE = 20;

    private final Path directory;
    private final NetworkDirectory network;
    private final ProductionEnvironment environment;
    private final LedgerMonitor ledger;
    private final Poller<Snapshot.LedgerView> ledgerPoller;
    private final Map<NodeSpec, Poller<Boolean>> nodePollers = new HashMap<>();
    private final Map<NodeSpec, Poller<GatewayActivity.Interval>> gatewayPollers = new HashMap<>();
    private final Map<String, Poller<OperatorStatus>> operatorPollers = new HashMap<>();
    private final Map<String, OperatorAdmin> admins = new ConcurrentHashMap<>();
    private final Deque<Snapshot.Sample> samples = new ArrayDeque<>();
    private final Set<PublicKey> accusedOperatorKeys = ConcurrentHashMap.newKeySet();
    private volatile Feed feed = new Feed(0, List.of());
    private @Nullable Snapshot snapshot;
    private long sampledNanos;

    private record Feed(long count, List<Evidence> newest) {}

    ClusterMonitor(Deployment deployment) {
        directory = deployment.directory();
        network = deployment.readNetworkDirectory();
        EnvironmentBuilder builder = ProductionEnvironment.builder("console", network);
        if (Files.isDirectory(
                deployment.getOrganization(Deployment.LEDGER_ORGANIZATION).path())) {
            builder.setIdentity(deployment.readAdminIdentity(Deployment.LEDGER_ORGANIZATION));
        }
        environment = builder.build();
        ledger = new LedgerMonitor(environment, network);
        ledgerPoller = new Poller<>(ledger::fetchState);
        environment.callOnLoop(() -> new WatchtowerClient(environment, network).subscribeToEvidence(this::addEvidence));
    }

    synchronized Snapshot takeSnapshot() throws IOException {
        if (snapshot == null || System.nanoTime() - sampledNanos >= MIN_SAMPLE_INTERVAL.toNanos()) {
            sampledNanos = System.nanoTime();
            // Reloading includes the nodes that other commands added.
            Deployment deployment = Deployment.load(directory);
            pollSources(deployment);
            recordSample();
            snapshot = createSnapshot(deployment);
        }
        return snapshot;
    }

    Optional<PaymentPath> findPayment(Hash spendId) {
        return ledger.findPayment(spendId);
    }

    @Override
    public synchronized void close() {
        // A running query could otherwise open a client after this point.
        operatorPollers.values().forEach(Poller::awaitQuery);
        admins.values().forEach(OperatorAdmin::close);
        environment.close();
    }

    private void addEvidence(Evidence evidence) {
        accusedOperatorKeys.add(evidence.operator());
        Feed previous = feed;
        feed = new Feed(
                previous.count() + 1,
                Stream.concat(Stream.of(evidence), previous.newest().stream())
                        .limit(MAX_EVIDENCE)
                        .toList());
    }

    private void pollSources(Deployment deployment) {
        List<Poller<?>> pollers = new ArrayList<>(List.of(ledgerPoller));
        for (NodeSpec node : deployment.nodes()) {
            pollers.add(nodePollers.computeIfAbsent(node, _ -> new Poller<>(() -> NodeProbe.isReady(node))));
        }
        for (NodeSpec node : deployment.listNodes(Role.GATEWAY)) {
            pollers.add(gatewayPollers.computeIfAbsent(node, ClusterMonitor::createGatewayPoller));
        }
        for (String name : deployment.listOperatorNames()) {
            pollers.add(operatorPollers.computeIfAbsent(
                    name,
                    _ -> new Poller<>(() -> admins.computeIfAbsent(
                                    name, _ -> new OperatorAdmin(deployment, name, CONTROLLER_TIMEOUT, _ -> {}))
                            .describeOperator())));
        }
        CompletableFuture.allOf(pollers.stream().map(Poller::startQuery).toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, SOURCE_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private static Poller<GatewayActivity.Interval> createGatewayPoller(NodeSpec node) {
        var activity = new GatewayActivity();
        return new Poller<>(() -> activity.recordPage(NodeProbe.fetchPage(node, "/metrics"), System.nanoTime()));
    }

    private void recordSample() {
        List<GatewayActivity.Interval> intervals = gatewayPollers.values().stream()
                .map(poller -> poller.getResult().value())
                .filter(Objects::nonNull)
                .toList();
        samples.addLast(new Snapshot.Sample(
                System.currentTimeMillis(),
                intervals.isEmpty() ? null : GatewayActivity.sumIntervals(intervals),
                ledger.estimateSettlementLagSeconds()));
        if (samples.size() > MAX_SAMPLES) {
            samples.removeFirst();
        }
    }

    private Snapshot createSnapshot(Deployment deployment) {
        Feed currentFeed = feed;
        Set<String> convicted = new HashSet<>();
        Stream.concat(
                        accusedOperatorKeys.stream(),
                        ledger.getRegistry().convictions().stream().map(Evidence::operator))
                .forEach(key -> convicted.add(ledger.getOperatorName(key)));
        return new Snapshot(
                network.parameters().networkId().toString(),
                List.copyOf(samples),
                ledger.getRegistry().committees().stream()
                        .map(committee -> describeCommittee(committee, convicted))
                        .toList(),
                deployment.listOperatorNames().stream()
                        .map(name ->
                                HealthRules.describeOperator(name, getOperatorResult(name), convicted.contains(name)))
                        .toList(),
                deployment.nodes().stream().map(this::describeNode).toList(),
                ledgerPoller.getResult().value(),
                currentFeed.count(),
                currentFeed.newest().stream()
                        .map(evidence -> new Snapshot.EvidenceView(
                                ledger.getOperatorName(evidence.operator()),
                                evidence.firstSpend().owner(),
                                evidence.firstSpend().id(),
                                evidence.getSecondId()))
                        .toList(),
                ledger.getRecentPayments());
    }

    private Snapshot.CommitteeView describeCommittee(Committee committee, Set<String> convicted) {
        return HealthRules.describeCommittee(
                committee,
                ledger.getCommitteeState(committee.id()),
                committee.operators().stream()
                        .map(ledger::getOperatorName)
                        .map(name -> HealthRules.describeMember(
                                name,
                                getOperatorResult(name).value(),
                                convicted.contains(name),
                                HealthRules.getKeyRange(committee)))
                        .toList());
    }

    private Poller.Result<OperatorStatus> getOperatorResult(String name) {
        Poller<OperatorStatus> poller = operatorPollers.get(name);
        return poller == null ? new Poller.Result<>(null, null) : poller.getResult();
    }

    private Snapshot.NodeView describeNode(NodeSpec node) {
        Boolean ready =
                Objects.requireNonNull(nodePollers.get(node)).getResult().value();
        Health health = ready == null ? Health.UNKNOWN : ready ? Health.OK : Health.FAILED;
        return new Snapshot.NodeView(node.name(), node.role(), node.organization(), health);
    }
}
