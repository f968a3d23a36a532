package org.signonce.gateway.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.RepairableLog;
import org.signonce.runtime.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable queue of certificate bundles that await the ledger's receipt.
 * It survives the loss of any one gateway of a group, disk included. Each record is passed to
 * a {@link Processor} at least once: on the gateway that created it or, if that one fails, on one that holds a copy.
 */
public final class Outbox {
    static final String LOG_NAME = "certificates";

    /** How many unfinished records are indexed in memory, at about 250 bytes each. */
    private static final int INDEX_CAPACITY = 1 << 16;

    private static final Logger LOGGER = LoggerFactory.getLogger(Outbox.class);
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);

    /** No record of this outbox has this sequence, so every heartbeat reports it as finished. */
    private static final long FINISHED_SEQUENCE = 0;

    private final Environment environment;
    private final OutboxStore store;
    private final OutboxCapacity capacity;
    private final OutboxReplica replica;
    private final OutboxReplicator replicator;
    private final long takeoverDelayMillis;
    private final List<Endpoint> peers;
    private final OutboxRebuilder rebuilder;
    private final Map<RecordId, Consumer<Boolean>> receiptCallbacks = new HashMap<>();
    private @Nullable Processor processor;
    private long incarnation;
    private long nextSequence = FINISHED_SEQUENCE + 1;
    private long lastTickMillis;
    private boolean isDiskStalled;
    private long ownSpilledCount;

    /** No spilled record of this process has a lower sequence. */
    private long minSpilledSequence;

    /** Does the work that records describe. */
    public interface Processor {
        /** Takes ownership of {@code entry}, which stays in the outbox until {@link Outbox#acknowledge}. */
        void processEntry(OutboxEntry entry);

        /** Returns whether this gateway currently fails where a peer might succeed. */
        boolean isStalled();
    }

    /** Opens the outbox's log. {@code sitesByPeer} has the other members in order of preference; site 0 is this one's. */
    public Outbox(
            Environment environment,
            NetworkId networkId,
            GatewayConfig config,
            SequencedMap<Endpoint, Integer> sitesByPeer) {
        this(environment, networkId, config, sitesByPeer, INDEX_CAPACITY);
    }

    Outbox(
            Environment environment,
            NetworkId networkId,
            GatewayConfig config,
            SequencedMap<Endpoint, Integer> sitesByPeer,
            int indexCapacity) {
        this.environment = environment;
        this.peers = List.copyOf(sitesByPeer.keySet());
        RepairableLog log = environment.getStorage().openLogForRepair(LOG_NAME);
        this.store = new OutboxStore(
                environment, networkId, log, indexCapacity, this::handleIndexedEntry, this::handleDamage);
        this.capacity = new OutboxCapacity(environment, store, config.maxOutboxBytes());
        this.replicator = new OutboxReplicator(environment, sitesByPeer);
        this.takeoverDelayMillis = config.takeoverDelayMillis();
        this.incarnation = environment.getRandom().nextLong();
        this.rebuilder = new OutboxRebuilder(environment, store, capacity, peers, incarnation);
        Counter takeovers = environment
                .getMetrics()
                .getCounter(
                        "signonce_gateway_outbox_takeovers_total",
                        "Outbox entries of a peer or an earlier process that this process took over.",
                        "outbox",
                        LOG_NAME);
        this.replica = new OutboxReplica(environment, store, takeoverDelayMillis, entry -> {
            takeovers.increment();
            getProcessor().processEntry(entry);
        });
    }

    public static void initialize(Storage storage) {
        OutboxRebuilder.initialize(storage);
        storage.createLog(LOG_NAME).close(() -> {});
    }

    /** Recovers the log, copies what it lacks from the peers, serves the peers and starts the heartbeats. It skips the records of {@code discardedIds}. */
    public void start(Processor entryProcessor, Set<RecordId> discardedIds) {
        processor = entryProcessor;
        store.recoverEntries(discardedIds::contains);
        replica.resetContactTimes();
        Network network = environment.getNetwork();
        network.register(
                OutboxReplicator.REPLICATE, (_, record, responder) -> storeCopy(record, responder, Empty.INSTANCE));
        network.register(
                OutboxReplicator.HEARTBEAT, (_, heartbeat, responder) -> handleHeartbeat(heartbeat, responder));
        rebuilder.start();
        registerGauge("entries", "Unfinished outbox entries, with copies held for peers.", store::getRecordCount);
        registerGauge("bytes", "Log bytes from the oldest unfinished entry on.", store::getRetainedBytes);
        registerGauge(
                "reachable_peers",
                "Peers that can store a copy.",
                () -> Math.max(replicator.countReachablePeers(), canStoreCopy() ? 1 : 0));
        lastTickMillis = environment.getMonotonicMillis();
        runPeriodicTasks();
    }

    /** Stores a record for the processor. {@code callback} learns whether it became durable on two gateways; it is processed either way. */
    void append(int route, long timeBoundMillis, byte[] payload, Consumer<Boolean> callback) {
        OutboxRecord record = new OutboxRecord(incarnation, nextSequence++, route, timeBoundMillis, payload);
        OutboxEntry entry = store.appendOwn(record, true);
        boolean isSpilled = !store.isIndexed(entry);
        if (isSpilled && ownSpilledCount++ == 0) {
            minSpilledSequence = record.sequence();
        }
        boolean[] isPassedOn = {isSpilled};
        Runnable processOnce = () -> {
            if (!isPassedOn[0]) {
                isPassedOn[0] = true;
                getProcessor().processEntry(entry);
            }
        };
        store.awaitDurable(replicator.replicate(
                record,
                onReceipt -> {
                    receiptCallbacks.put(entry.id, onReceipt);
                    environment.schedule(OutboxReplicator.CALL_TIMEOUT, () -> reportReceipt(entry, false));
                    processOnce.run();
                },
                isDurable -> {
                    callback.accept(isDurable);
                    processOnce.run();
                }));
    }

    private void reportReceipt(OutboxEntry entry, boolean hasReceipt) {
        Consumer<Boolean> callback = receiptCallbacks.remove(entry.id);
        if (callback != null) {
            callback.accept(hasReceipt);
        }
    }

    /** Returns a record that a peer stores and acknowledges at once. */
    public OutboxRecord createFinishedRecord(long timeBoundMillis, byte[] payload) {
        return new OutboxRecord(incarnation, FINISHED_SEQUENCE, 0, timeBoundMillis, payload);
    }

    /**
     * Replaces {@code entry} with a new record, so that work which cannot finish neither retains the later log nor counts as a
     * backlog. The processor gets the new entry, and if that has no second copy, the old one again instead.
     */
    public void renewEntry(OutboxEntry entry, long timeBoundMillis, byte[] payload) {
        OutboxRecord record = new OutboxRecord(incarnation, nextSequence++, entry.getRoute(), timeBoundMillis, payload);
        OutboxEntry renewed = store.appendOwn(record, false);
        store.awaitDurable(replicator.replicate(record, onReceipt -> onReceipt.accept(false), isDurable -> {
            store.acknowledge(isDurable ? entry : renewed);
            getProcessor().processEntry(isDurable ? renewed : entry);
        }));
    }

    /**
     * Passes the payload of an unacknowledged entry to {@code callback}, possibly inside this call. If it is damaged, {@code onDamaged} runs
     * instead, and the caller forgets the entry: a peer's copy replaces it.
     */
    public void readPayload(OutboxEntry entry, Consumer<byte[]> callback, Runnable onDamaged) {
        store.readPayload(entry, callback, onDamaged);
    }

    /** Marks the work of {@code entry} as finished, here and on the peers. */
    public void acknowledge(OutboxEntry entry) {
        store.acknowledge(entry);
        reportReceipt(entry, true);
    }

    /** If {@code name} is this outbox's log, replaces its damaged entries, and deletes the segment once its records are finished. */
    public void repairLog(String name, long position) {
        if (name.equals(LOG_NAME)) {
            store.repairEntries(position);
            store.retireSegment(position);
        }
    }

    /** Returns whether there is capacity for a new record and a peer to store its copy. */
    public boolean isWritable() {
        return capacity.hasCapacity() && canStoreCopy();
    }

    /** A peer in this site suffices while the ledger gives receipts. */
    private boolean canStoreCopy() {
        return replicator.isAvailable(processor != null && !processor.isStalled());
    }

    /** Returns whether this disk holds its share of the group's records, so that another disk may be replaced. */
    public boolean isRebuilt() {
        return rebuilder.isComplete();
    }

    /** Returns whether this process has copied from every peer, which repairs even a rollback that no peer has detected. */
    public boolean hasCopiedAllPeers() {
        return rebuilder.hasCopiedAllPeers();
    }

    /** Passes true once this gateway knows the log position of {@code peer}, and has checked its own log for a rollback that the peer can detect. */
    public void exchangePositions(Endpoint peer, Consumer<Boolean> callback) {
        rebuilder.exchangePositions(peer, callback);
    }

    public int getEntryCount() {
        return Math.clamp(store.getRecordCount(), 0, Integer.MAX_VALUE);
    }

    /** Returns whether a record that this process created is unfinished. */
    public boolean hasOwnEntries() {
        return ownSpilledCount > 0
                || !store.getIndexedIds(incarnation, nextSequence).isEmpty();
    }

    /** Returns the age of the oldest unfinished entry, given the current upper bound on ledger time. */
    public long getBacklogAgeMillis(long timeBoundMillis) {
        OutboxEntry oldest = store.getOldestEntry();
        if (oldest == null) {
            return 0;
        }
        long ageMillis = environment.getMonotonicMillis() - oldest.getStoredAtMillis();
        // Only ledger time measures the part of the age that precedes a restart or a spill.
        return oldest.origin == OutboxEntry.Origin.RECOVERED
                ? Math.max(ageMillis, timeBoundMillis - oldest.timeBoundMillis)
                : ageMillis;
    }

    /** Lets a gateway of another group acknowledge the records of {@link #createFinishedRecord}. */
    public void sendHeartbeat(Endpoint gateway) {
        environment
                .getNetwork()
                .call(gateway, OutboxReplicator.HEARTBEAT, createHeartbeat(), OutboxReplicator.CALL_TIMEOUT, _ -> {});
    }

    /** Makes the acknowledgments so far known to the peers and durable, so that nobody repeats that work after a stop. */
    public void flushAcknowledgments(Runnable onFlushed) {
        replicator.sendHeartbeat(createHeartbeat());
        store.writeCheckpoint();
        store.awaitDurable(onFlushed);
    }

    /** A heartbeat would report the dropped records as finished. With a new incarnation the peers take them over, as after a crash. */
    private void handleDamage(long position) {
        String message = "log %s is damaged at position %d".formatted(LOG_NAME, position);
        if (peers.isEmpty()) {
            throw new CorruptDataException(message);
        }
        LOGGER.error("{}; using the peers' copies of its records", message);
        incarnation = environment.getRandom().nextLong();
        ownSpilledCount = 0;
        rebuilder.recordDamage(incarnation);
    }

    private void handleIndexedEntry(OutboxEntry entry) {
        if (entry.id.incarnation() == incarnation) {
            ownSpilledCount--;
            minSpilledSequence = entry.id.sequence() + 1;
            getProcessor().processEntry(entry);
        } else {
            replica.holdEntry(entry);
        }
    }

    /** Stores a peer's record, and responds with {@code acknowledgment} once it is durable. */
    public <R> void storeCopy(OutboxRecord record, Responder<R> responder, R acknowledgment) {
        replica.recordContact(record.incarnation());
        if (!store.contains(record.getId())) {
            if (!capacity.hasCapacity()) {
                responder.fail(ErrorCode.OVERLOADED, "the outbox is full");
                return;
            }
            store.appendCopy(record, OutboxEntry.Origin.REPLICATED);
        }
        store.awaitDurable(() -> responder.respond(acknowledgment));
    }

    private void handleHeartbeat(Heartbeat heartbeat, Responder<Empty> responder) {
        replica.handleHeartbeat(heartbeat);
        if (capacity.hasCapacity()) {
            responder.respond(Empty.INSTANCE);
        } else {
            responder.fail(ErrorCode.OVERLOADED, "the outbox is full");
        }
    }

    private Processor getProcessor() {
        return Objects.requireNonNull(processor, "the outbox is not started");
    }

    private void runPeriodicTasks() {
        long nowMillis = environment.getMonotonicMillis();
        if (nowMillis - lastTickMillis > HEARTBEAT_INTERVAL.toMillis() + takeoverDelayMillis / 2) {
            replica.resetContactTimes();
        }
        lastTickMillis = nowMillis;
        isDiskStalled = store.detectStall();
        replicator.sendHeartbeat(createHeartbeat());
        replica.takeOverEntries();
        store.writeCheckpoint();
        store.loadSpilledRecords();
        rebuilder.repeatCopiesAfterDamage();
        rebuilder.reportPosition();
        capacity.refreshFreeBytes();
        environment.schedule(HEARTBEAT_INTERVAL, this::runPeriodicTasks);
    }

    private Heartbeat createHeartbeat() {
        List<Long> liveSequences = new ArrayList<>();
        long sequenceLimit = ownSpilledCount > 0 ? minSpilledSequence : nextSequence;
        for (RecordId id : store.getIndexedIds(incarnation, sequenceLimit)) {
            if (liveSequences.size() == Heartbeat.MAX_LIVE_SEQUENCES) {
                sequenceLimit = id.sequence();
                break;
            }
            liveSequences.add(id.sequence());
        }
        return new Heartbeat(incarnation, isDiskStalled || getProcessor().isStalled(), sequenceLimit, liveSequences);
    }

    private void registerGauge(String suffix, String help, LongSupplier value) {
        environment
                .getMetrics()
                .registerGauge("signonce_gateway_outbox_" + suffix, help, value::getAsLong, "outbox", LOG_NAME);
    }
}
