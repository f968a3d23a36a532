package org.signonce.cluster.console;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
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
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.EnvironmentBuilder;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallFailedException;

/** Queries the cluster, at most once per interval for any number of pages, and records its incidents. Thread-safe. */
final class ClusterMonitor implements AutoCloseable {
    /** Slightly below the page's polling interval, so that each of its requests gets a new sample. */
    private static final Duration MIN_SAMPLE_INTERVAL = Duration.ofMillis(900);
    /** A slower source contributes its previous result. */
    private static final Duration SOURCE_WAIT = Duration.ofMillis(500);

    private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_SAMPLES = 300;
    private static final int MAX_EVIDENCE = 20;
    private static final String READY = "ready";

    private final NetworkDirectory network;
    private final ProductionEnvironment environment;
    private final LedgerMonitor ledger;
    private final Poller<LedgerMonitor.State> ledgerPoller;
    private final Map<NodeSpec, Poller<String>> nodePollers = new HashMap<>();
    private final Map<NodeSpec, Poller<GatewayActivity.Interval>> gatewayPollers = new HashMap<>();
    private final Map<String, Poller<OperatorStatus>> operatorPollers = new HashMap<>();
    private final Map<String, OperatorAdmin> admins = new ConcurrentHashMap<>();
    private final Deque<Snapshot.Sample> samples = new ArrayDeque<>();
    private final OperatorLatencies operatorLatencies = new OperatorLatencies();
    private final Set<PublicKey> accusedOperatorKeys = ConcurrentHashMap.newKeySet();
    private final DoubleSpendCounter doubleSpends = new DoubleSpendCounter();
    private final OperationHistory operationHistory = new OperationHistory();
    private final IncidentLog incidents;
    private volatile Deployment deployment;
    private volatile Feed feed = new Feed(0, List.of());
    private @Nullable Snapshot snapshot;
    private long sampledNanos;

    private record Feed(long count, List<Evidence> newest) {}

    ClusterMonitor(Deployment deployment) {
        this.deployment = deployment;
        incidents = new IncidentLog(deployment.getNodesDirectory().resolve("console", "incidents.json"));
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

    /** @param isForPage false omits the queries that cannot change the verdict */
    synchronized Snapshot takeSnapshot(boolean isForPage) throws IOException {
        if (isForPage) {
            ledger.requestPaymentSample();
        }
        if (snapshot == null || System.nanoTime() - sampledNanos >= MIN_SAMPLE_INTERVAL.toNanos()) {
            requireSameNetwork();
            // Reloading includes the nodes that other commands added.
            deployment = Deployment.load(deployment.directory());
            sampledNanos = System.nanoTime();
            boolean isComplete = pollSources(isForPage);
            // The directory may have been deleted meanwhile, and saving an incident would create it again.
            requireSameNetwork();
            recordSample();
            snapshot = createSnapshot(isComplete);
        }
        return snapshot;
    }

    Optional<PaymentPath> findPayment(PaymentQuery query) {
        return ledger.findPayment(query);
    }

    @Override
    public synchronized void close() {
        // A running query could otherwise open a client after this point.
        operatorPollers.values().forEach(Poller::awaitQuery);
        admins.values().forEach(OperatorAdmin::close);
        environment.close();
    }

    private void requireSameNetwork() {
        if (!Files.exists(deployment.getNetworkFile())
                || !deployment
                        .readNetworkDirectory()
                        .parameters()
                        .networkId()
                        .equals(network.parameters().networkId())) {
            throw new ConfigException(
                    "the network of this console has been deleted; start the console again for a new one", null);
        }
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

    /** Returns whether a verdict is possible: the ledger and every node have answered or failed once. */
    private boolean pollSources(boolean isForPage) {
        nodePollers.keySet().retainAll(Set.copyOf(deployment.nodes()));
        gatewayPollers.keySet().retainAll(nodePollers.keySet());
        List<Poller<?>> required = new ArrayList<>(List.of(ledgerPoller));
        for (NodeSpec node : deployment.nodes()) {
            required.add(nodePollers.computeIfAbsent(node, _ -> new Poller<>(() -> fetchNodeState(node))));
        }
        List<Poller<?>> pollers = new ArrayList<>(required);
        for (NodeSpec node : deployment.listNodes(Role.GATEWAY)) {
            pollers.add(gatewayPollers.computeIfAbsent(node, this::createGatewayPoller));
        }
        for (String name : deployment.listOperatorNames()) {
            if (isForPage || isSuspect(name)) {
                pollers.add(operatorPollers.computeIfAbsent(name, _ -> new Poller<>(() -> fetchOperatorStatus(name))));
            }
        }
        CompletableFuture.allOf(pollers.stream().map(Poller::startQuery).toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, SOURCE_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        return (snapshot != null && snapshot.verdict() != Health.UNKNOWN)
                || required.stream().allMatch(Poller::hasFinished);
    }

    private boolean isSuspect(String operatorName) {
        return snapshot != null
                && snapshot.verdict() != Health.UNKNOWN
                && snapshot.operators().stream()
                        .anyMatch(operator -> operator.name().equals(operatorName) && operator.health() != Health.OK);
    }

    private static String fetchNodeState(NodeSpec node) throws IOException {
        String reason = Json.getMapper()
                .readTree(NodeProbe.fetchPage(node, "/status"))
                .path("not_ready_reason")
                .textValue();
        return reason == null ? READY : "not ready (%s)".formatted(reason);
    }

    /** After a failure, the next query uses the certificates and nodes that the cluster directory has then. */
    private OperatorStatus fetchOperatorStatus(String name) throws InterruptedException {
        OperatorAdmin admin =
                admins.computeIfAbsent(name, _ -> new OperatorAdmin(deployment, name, CONTROLLER_TIMEOUT, _ -> {}));
        try {
            return admin.describeOperator();
        } catch (CallFailedException exception) {
            admins.remove(name);
            admin.close();
            throw exception;
        }
    }

    private Poller<GatewayActivity.Interval> createGatewayPoller(NodeSpec node) {
        var activity = new GatewayActivity();
        return new Poller<>(() -> {
            GatewayActivity.Interval interval =
                    activity.recordPage(NodeProbe.fetchPage(node, "/metrics"), System.nanoTime());
            if (interval == null || interval.conflicts() > 0) {
                doubleSpends.recordPage(NodeProbe.fetchPage(node, "/status"));
            }
            return interval;
        });
    }

    private void recordSample() {
        List<GatewayActivity.Interval> intervals = gatewayPollers.values().stream()
                .map(Poller::getValue)
                .filter(Objects::nonNull)
                .toList();
        operatorLatencies.recordSample(
                System.currentTimeMillis(),
                intervals.stream()
                        .map(GatewayActivity.Interval::requestsByOperator)
                        .toList());
        samples.addLast(new Snapshot.Sample(
                System.currentTimeMillis(),
                intervals.isEmpty() ? null : GatewayActivity.sumIntervals(intervals),
                ledger.estimateSettlementLagSeconds()));
        if (samples.size() > MAX_SAMPLES) {
            samples.removeFirst();
        }
    }

    private Snapshot createSnapshot(boolean isComplete) {
        Feed currentFeed = feed;
        Map<String, String> exclusionsByName = new HashMap<>();
        ledger.listRevokedKeys()
                .forEach(key -> exclusionsByName.put(ledger.getOperatorName(key), HealthRules.KEY_REVOKED));
        Stream.concat(
                        accusedOperatorKeys.stream(),
                        ledger.getRegistry().convictions().stream().map(Evidence::operator))
                .forEach(key -> exclusionsByName.put(ledger.getOperatorName(key), HealthRules.CONVICTED));
        List<Snapshot.CommitteeView> committees = ledger.getRegistry().committees().stream()
                .map(committee -> describeCommittee(committee, exclusionsByName))
                .toList();
        List<Snapshot.OperatorView> operators = deployment.listOperatorNames().stream()
                .map(name -> HealthRules.describeOperator(
                        name, findStatus(name), describeNodes(name), exclusionsByName.get(name)))
                .map(operationHistory::addEarlierOperations)
                .toList();
        List<Snapshot.NodeView> nodes =
                deployment.nodes().stream().map(this::describeNode).toList();
        LedgerMonitor.State ledgerState = ledgerPoller.getValue();
        var diagnosis = new Diagnosis();
        if (isComplete) {
            diagnosis.checkCommittees(committees);
            diagnosis.checkPayments(listRecentRates());
            diagnosis.checkLedger(
                    ledgerState == null ? List.of() : ledgerState.silentPartitions(),
                    ledger.getBatchAgeSeconds(),
                    network.parameters().batchIntervalMillis());
            diagnosis.checkOperators(operators, committees);
            diagnosis.checkOperatorLatencies(operatorLatencies.computeMeanMillis(), operators);
            diagnosis.checkNodes(nodes);
            incidents.recordProblems(diagnosis.listProblems(), System.currentTimeMillis());
        }
        List<Problem> problems = diagnosis.listProblems();
        return new Snapshot(
                network.parameters().networkId().toString(),
                !isComplete
                        ? Health.UNKNOWN
                        : problems.isEmpty() ? Health.OK : problems.getFirst().health(),
                problems,
                incidents.listIncidents(),
                doubleSpends.getCount(),
                List.copyOf(samples),
                committees,
                operators,
                nodes,
                ledgerState == null ? null : ledgerState.totals(),
                currentFeed.count(),
                currentFeed.newest().stream()
                        .map(evidence -> new Snapshot.EvidenceView(
                                ledger.getOperatorName(evidence.operator()),
                                evidence.firstSpend().owner(),
                                List.of(evidence.firstSpend().id(), evidence.getSecondId())))
                        .toList(),
                ledger.getRecentPayments());
    }

    private Snapshot.CommitteeView describeCommittee(Committee committee, Map<String, String> exclusionsByName) {
        return HealthRules.describeCommittee(
                committee,
                ledger.getCommitteeState(committee.id()),
                committee.operators().stream()
                        .map(ledger::getOperatorName)
                        .map(name -> HealthRules.describeMember(
                                name,
                                findStatus(name),
                                describeNodes(name),
                                exclusionsByName.get(name),
                                HealthRules.getKeyRange(committee)))
                        .toList());
    }

    private List<GatewayActivity.Rates> listRecentRates() {
        long startMillis = samples.getLast().timeMillis() - Diagnosis.WINDOW_MILLIS;
        return samples.stream()
                .filter(sample -> sample.timeMillis() > startMillis)
                .map(Snapshot.Sample::gateways)
                .filter(Objects::nonNull)
                .toList();
    }

    private @Nullable OperatorStatus findStatus(String operatorName) {
        Poller<OperatorStatus> poller = operatorPollers.get(operatorName);
        return poller == null ? null : poller.getValue();
    }

    private List<Snapshot.NodeView> describeNodes(String organization) {
        return deployment.nodes().stream()
                .filter(node -> node.organization().equals(organization))
                .map(this::describeNode)
                .toList();
    }

    private Snapshot.NodeView describeNode(NodeSpec node) {
        Poller<String> poller = Objects.requireNonNull(nodePollers.get(node));
        if (!poller.hasFinished()) {
            return new Snapshot.NodeView(node.name(), node.role(), node.organization(), Health.UNKNOWN, "checking");
        }
        String state = Objects.requireNonNullElse(poller.getValue(), HealthRules.NO_ANSWER);
        return new Snapshot.NodeView(
                node.name(), node.role(), node.organization(), state.equals(READY) ? Health.OK : Health.FAILED, state);
    }
}
