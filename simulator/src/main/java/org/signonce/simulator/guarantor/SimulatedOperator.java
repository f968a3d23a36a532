package org.signonce.simulator.guarantor;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.GuarantorNode;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.control.Controller;
import org.signonce.guarantor.control.ControllerConfig;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.map.ShardMapStore;
import org.signonce.guarantor.reconfiguration.Reconfigurer;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.api.ledger.ClosedLock;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.api.ledger.RestrictionPage;
import org.signonce.protocol.api.ledger.SettledRange;
import org.signonce.protocol.api.ledger.SettlementFeedMethods;
import org.signonce.protocol.api.ledger.SettlementFeedPage;
import org.signonce.protocol.api.ledger.SpendFeedCursor;
import org.signonce.protocol.api.ledger.SpendFeedMethods;
import org.signonce.protocol.api.ledger.SpendFeedPage;
import org.signonce.protocol.api.ledger.SpendFeedPosition;
import org.signonce.protocol.api.ledger.SpendFeedQuery;
import org.signonce.protocol.api.ledger.TreeReceipt;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.simulator.common.SimulatedShardMap;

/**
 * The production nodes of one operator on simulated machines, with a shard map register, a minimal ledger and a
 * {@link SignOnceMonitor}.
 */
public final class SimulatedOperator {
    /** Pages of about two locks, early checkpoints and frequent standby passes, so that short runs cover them. */
    private static final GuarantorConfig CONFIG = Json.applyOverrides(
            "scenario",
            GuarantorConfig.DEFAULTS,
            Json.getMapper()
                    .createObjectNode()
                    .put("max_queued_spends", 1_024)
                    .put("max_queue_delay_millis", 1_000)
                    .put("batch_interval_micros", 1_000)
                    .put("validation_parallelism", 2)
                    .put("replication_timeout_millis", 500)
                    .put("page_bytes", 150)
                    .put("checkpoint_min_log_bytes", 2_000)
                    .put("checkpoint_bytes_per_second", 4_000)
                    .put("standby_interval_millis", 500)
                    .put("max_unsettled_records", 8),
            GuarantorConfig.class);

    private static final String ORGANIZATION = "operator";
    private static final int PORT = 7000;

    private record NodeProcess(Environment environment, GuarantorNode node, ShardMapStore store) {}

    private final GuarantorConfig config;
    private final PaymentFactory payments;
    private final Simulation simulation;
    private final SigningKey operatorKey;
    private final NetworkDirectory directory;
    private final SimulatedShardMap shardMap;
    private final SignOnceMonitor monitor;
    private final UnaryOperator<Environment> nodeDecorator;
    private final @Nullable ControllerConfig controllerConfig;
    private final Map<String, SimulatedMachine> machines = new LinkedHashMap<>();
    private final Map<String, NodeProcess> processes = new HashMap<>();
    private final Map<String, Controller> controllers = new LinkedHashMap<>();
    private final List<SettledRange> settledRanges = new ArrayList<>();
    private final Map<Long, List<Long>> closedNumbersByIdWord = new HashMap<>();

    private List<Long> laneBoundaries = List.of();
    private final List<SettlementFeedPage> settlementPages = new ArrayList<>();
    private final List<RestrictionPage.Entry> restrictions = new ArrayList<>();
    private int feedPageRanges = 8;
    private final Map<Long, IntervalSet> spentRangesByIdWord = new HashMap<>();
    private long falselySpentEnd = Long.MAX_VALUE;

    /**
     * Starts the nodes {@code n0}, {@code n1} and so on, whose shards have no members yet.
     *
     * @param controllerConfig null to run no controllers, so that only the caller reconfigures shards
     * @param nodeDecorator wraps the environment of each node process
     */
    public SimulatedOperator(
            long seed,
            int nodeCount,
            int shardCount,
            @Nullable ControllerConfig controllerConfig,
            UnaryOperator<Environment> nodeDecorator) {
        this(seed, nodeCount, shardCount, controllerConfig, nodeDecorator, Map.of());
    }

    /** Like the other constructor, with {@code settings} that override keys of {@link GuarantorConfig}. */
    public SimulatedOperator(
            long seed,
            int nodeCount,
            int shardCount,
            @Nullable ControllerConfig controllerConfig,
            UnaryOperator<Environment> nodeDecorator,
            Map<String, ?> settings) {
        this.config =
                Json.applyOverrides("scenario", CONFIG, Json.getMapper().valueToTree(settings), GuarantorConfig.class);
        this.controllerConfig = controllerConfig;
        this.nodeDecorator = nodeDecorator;
        payments = new PaymentFactory(seed);
        simulation = new Simulation(seed, payments.getParameters().networkId());
        operatorKey = payments.createKey();
        monitor = new SignOnceMonitor(simulation);
        List<NodeEntry> entries = new ArrayList<>();
        for (int index = 0; index < nodeCount; index++) {
            String nodeId = "n" + index;
            machines.put(nodeId, addMachine(nodeId));
            entries.add(new NodeEntry(nodeId, getMachine(nodeId).getEndpoint(), false));
        }
        shardMap = new SimulatedShardMap(
                simulation, ORGANIZATION, ShardMap.createGenesis(entries, List.of(0), shardCount));
        List<Endpoint> endpoints = entries.stream().map(NodeEntry::endpoint).toList();
        directory = new NetworkDirectory(
                payments.getParameters(),
                List.of(),
                List.of(new NetworkDirectory.Operator(ORGANIZATION, operatorKey.getPublicKey(), endpoints)),
                List.of(new Committee(0, List.of(operatorKey.getPublicKey()), 1)),
                List.of(new NetworkDirectory.LedgerPartition(startLedger(), null)),
                List.of(),
                List.of());
        for (String nodeId : machines.keySet()) {
            installEmptyDisk(nodeId);
            startNode(nodeId);
        }
    }

    /** Adds a machine of the operator's organization that is not in the shard map. */
    public SimulatedMachine addMachine(String host) {
        return simulation.addMachine(new Endpoint(ORGANIZATION, host, PORT));
    }

    /** Divides the committee into equal lanes. It applies to the processes that start later. */
    public void setLaneCount(int laneCount) {
        laneBoundaries = LongStream.range(1, laneCount)
                .mapToObj(lane -> PartitionKey.HASH_COUNT * lane / laneCount)
                .toList();
    }

    public void startNode(String nodeId) {
        startNode(nodeId, getMachine(nodeId));
    }

    /** Starts a process that calls itself {@code nodeId} on {@code machine}. */
    public void startNode(String nodeId, SimulatedMachine machine) {
        machine.boot(environment -> {
            SimulatedShardMap.Client store = shardMap.createClient(environment, nodeId);
            GuarantorNode node =
                    new GuarantorNode(nodeDecorator.apply(environment), config, directory, nodeId, operatorKey, store);
            node.start();
            processes.put(nodeId, new NodeProcess(environment, node, store));
            if (controllerConfig != null) {
                var controller =
                        new Controller(environment, controllerConfig, store, store, List.of(0), laneBoundaries);
                controllers.put(nodeId, controller);
                controller.start();
            }
        });
    }

    /** Gives a stopped node a new, initialized disk. */
    public void installEmptyDisk(String nodeId) {
        SimulatedMachine machine = getMachine(nodeId);
        machine.replaceDisk(new SimulatedDisk());
        GuarantorNode.initialize(machine.boot().getStorage());
        machine.kill();
    }

    /** For about {@code duration}, pauses the node for {@code pauseTime} and lets it run for {@code runTime} in turn. */
    public void throttleNode(String nodeId, Duration pauseTime, Duration runTime, Duration duration) {
        if (duration.isPositive()) {
            Duration period = pauseTime.plus(runTime);
            getMachine(nodeId).pause();
            simulation.schedule(pauseTime, getMachine(nodeId)::resume);
            simulation.schedule(period, () -> throttleNode(nodeId, pauseTime, runTime, duration.minus(period)));
        }
    }

    /** Requires that all nodes run, and that one leads. */
    public Controller getActiveController() {
        return controllers.values().stream()
                .filter(controller -> controller.findActiveMap().isPresent())
                .findFirst()
                .orElseThrow();
    }

    public List<String> getNodeIds() {
        return List.copyOf(machines.keySet());
    }

    public SimulatedMachine getMachine(String nodeId) {
        return Objects.requireNonNull(machines.get(nodeId), nodeId);
    }

    /** Returns the latest process that started as {@code nodeId}. */
    public GuarantorNode getNode(String nodeId) {
        return Objects.requireNonNull(processes.get(nodeId), nodeId).node();
    }

    /** Runs {@code driver} in the latest process of {@code nodeId}, so that it pauses and crashes with that process. */
    public void runDriver(String nodeId, Consumer<Reconfigurer> driver) {
        NodeProcess process = Objects.requireNonNull(processes.get(nodeId), nodeId);
        process.environment().execute(() -> driver.accept(new Reconfigurer(process.environment(), process.store())));
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public PaymentFactory getPayments() {
        return payments;
    }

    public SimulatedShardMap getShardMap() {
        return shardMap;
    }

    public SignOnceMonitor getMonitor() {
        return monitor;
    }

    public NetworkDirectory getDirectory() {
        return directory;
    }

    public PublicKey getOperatorKey() {
        return operatorKey.getPublicKey();
    }

    public long getLedgerHeight() {
        return simulation.getNowNanos() / 1_000_000 / PaymentFactory.BATCH_INTERVAL_MILLIS;
    }

    /** Adds {@code payment} to the ledger's spend feed, whether or not it has a vote. */
    public void settlePayment(Payment payment) {
        for (SpendRecord.Range range : SpendRecord.of(payment).ranges()) {
            LockReference lock = new LockReference(
                    range.lock().partitionKey(),
                    range.lock().idHigh(),
                    range.lock().idLow());
            settledRanges.add(
                    new SettledRange(payment.id(), lock, range.fallbackTimeMillis(), range.start(), range.end()));
        }
    }

    /** Adds the range of {@code order} to the ledger's spend feed, as other operators' statements could. */
    public void releaseCoins(ReleaseOrder order) {
        Input range = order.range();
        var lock = new LockReference(
                order.computePartitionKey(simulation.getNetworkId()),
                range.lockId().word0(),
                range.lockId().word1());
        settledRanges.add(new SettledRange(
                Statement.RELEASED, lock, order.lock().lock().fallbackTimeMillis(), range.offset(), range.end()));
    }

    /** Makes the ledger report that every coin of {@code lock} is consumed, by spends that are in no feed. */
    public void closeLock(PaymentFactory.OwnedLock lock) {
        closedNumbersByIdWord.put(
                lock.id().word0(), List.of(lock.provenLock().proof().getLockNumber()));
    }

    /** Adds {@code receipt} to the ledger's settlement feed, whether or not it is true. */
    public void addReceipt(TreeReceipt receipt) {
        settlementPages.add(new SettlementFeedPage(List.of(receipt), List.of(), settlementPages.size() + 1L, true));
    }

    /** Like {@link #closeLock}, and lists the lock in the settlement feed. */
    public void announceClosedLock(PaymentFactory.OwnedLock lock) {
        closeLock(lock);
        var reference = new LockReference(
                PartitionKey.compute(
                        simulation.getNetworkId(), 0, lock.ownerKey().getPublicKey()),
                lock.id().word0(),
                lock.id().word1());
        var closed = new ClosedLock(reference, List.of(lock.provenLock().proof().getLockNumber()));
        settlementPages.add(new SettlementFeedPage(List.of(), List.of(closed), settlementPages.size() + 1L, true));
    }

    /** Makes the ledger list {@code restriction} until {@link #clearRestrictions}. */
    public void addRestriction(LockRestriction restriction) {
        restrictions.add(new RestrictionPage.Entry(0, restriction));
    }

    /** Makes the ledger list no restriction, so that only the nodes' records can hold one. */
    public void clearRestrictions() {
        restrictions.clear();
    }

    public void setSpentRanges(Hash lockId, IntervalSet spentRanges) {
        spentRangesByIdWord.put(lockId.word0(), spentRanges);
    }

    /** Makes the ledger stop claiming that the coins of open locks from {@code offset} on are spent. */
    void limitFalseSpentRanges(long offset) {
        falselySpentEnd = offset;
    }

    public void setFeedPageRanges(int rangeCount) {
        feedPageRanges = rangeCount;
    }

    private SpendFeedPage readSpendFeed(SpendFeedQuery query) {
        int start = (int) Math.min(settledRanges.size(), query.cursor().next().index());
        int end = Math.min(settledRanges.size(), start + feedPageRanges);
        return new SpendFeedPage(
                List.of(0),
                0,
                settledRanges.subList(start, end).stream()
                        .filter(range -> query.keys().contains(range.lock().partitionKey()))
                        .toList(),
                SpendFeedCursor.of(new SpendFeedPosition(0, end)),
                end < settledRanges.size());
    }

    private Endpoint startLedger() {
        SimulatedMachine machine = simulation.addMachine(new Endpoint("ledger", "ledger", PORT));
        Network network = machine.boot().getNetwork();
        network.register(
                LedgerMethods.GET_TIME,
                (_, nonce, responder) -> responder.respond(payments.signTime(nonce, getLedgerHeight())));
        network.register(
                SpendFeedMethods.READ_SPEND_FEED, (_, query, responder) -> responder.respond(readSpendFeed(query)));
        network.register(
                SettlementFeedMethods.READ_SETTLEMENT_FEED,
                (_, query, responder) -> responder.respond(
                        query.cursor() < settlementPages.size()
                                ? settlementPages.get((int) query.cursor())
                                : new SettlementFeedPage(List.of(), List.of(), query.cursor(), false)));
        network.register(
                OwnerMethods.READ_RESTRICTIONS,
                (_, query, responder) -> responder.respond(new RestrictionPage(
                        restrictions.stream()
                                .filter(entry -> query.keys()
                                        .contains(PartitionKey.compute(
                                                simulation.getNetworkId(),
                                                0,
                                                entry.restriction().owner())))
                                .toList(),
                        0,
                        false)));
        // This false answer makes the nodes forget as much as they can, which must never lead to a second signature.
        network.register(LedgerMethods.GET_SPENT_RANGES, (_, locks, responder) -> {
            if (locks.stream().anyMatch(lock -> PartitionKey.getCommitteeId(lock.partitionKey()) != 0)) {
                responder.fail(ErrorCode.UNAUTHENTICATED, "the operator is a member of committee 0 only");
                return;
            }
            responder.respond(locks.stream()
                    .map(lock -> spentRangesByIdWord.getOrDefault(
                            lock.idWord0(),
                            IntervalSet.ofBounds(
                                    0,
                                    closedNumbersByIdWord.containsKey(lock.idWord0())
                                            ? Long.MAX_VALUE
                                            : falselySpentEnd)))
                    .toList());
        });
        network.register(
                LedgerMethods.GET_CLOSED_LOCK_NUMBERS,
                (_, locks, responder) -> responder.respond(locks.stream()
                        .map(lock -> closedNumbersByIdWord.getOrDefault(lock.idWord0(), List.of()))
                        .toList()));
        return machine.getEndpoint();
    }
}
