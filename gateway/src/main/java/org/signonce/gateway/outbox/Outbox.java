package org.signonce.gateway.outbox;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;

/**
 * A durable queue of work that survives the loss of any one gateway of a group, disk included. Each record is passed to
 * a {@link Processor} at least once: on the gateway that created it or, if that one fails, on one that holds a copy.
 */
public final class Outbox {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);

    private final Environment environment;
    private final OutboxKind kind;
    private final OutboxStore store;
    private final OutboxReplicator replicator;
    private final long takeoverDelayMillis;
    private final long incarnation;
    private final LinkedHashSet<OutboxEntry> ownEntries = new LinkedHashSet<>();
    private final List<Endpoint> peers;
    private @Nullable Processor processor;
    private @Nullable OutboxRebuilder rebuilder;
    private long nextSequence;
    private long lastTickMillis;

    /** Does the work that records describe. */
    public interface Processor {
        /** Takes ownership of {@code entry}, which stays in the outbox until {@link Outbox#release}. */
        void processEntry(OutboxEntry entry);

        /** Returns whether this gateway currently fails where a peer might succeed. */
        boolean isStalled();
    }

    /** Opens the outbox's log. {@code peers} are the other members of the group, in order of preference. */
    public Outbox(
            Environment environment, NetworkId networkId, GatewayConfig config, OutboxKind kind, List<Endpoint> peers) {
        this.environment = environment;
        this.kind = kind;
        this.peers = peers;
        RecordLog log = environment.getStorage().openLog(kind.getLogName());
        this.store = new OutboxStore(environment, networkId, log, config.maxOutboxBytes());
        this.replicator = new OutboxReplicator(environment, kind, peers);
        this.takeoverDelayMillis = config.takeoverDelayMillis();
        this.incarnation = environment.getRandom().nextLong();
    }

    public static void initialize(Storage storage, OutboxKind kind) {
        OutboxRebuilder.initialize(storage, kind);
        storage.createLog(kind.getLogName()).close(() -> {});
    }

    /** Recovers the log, copies what it lacks from the peers, serves the peers and starts the heartbeats. */
    public void start(Processor entryProcessor) {
        processor = entryProcessor;
        Counter takeovers = environment
                .getMetrics()
                .getCounter(
                        "signonce_gateway_outbox_takeovers_total",
                        "Outbox entries of a peer or an earlier process that this process took over.",
                        "outbox",
                        kind.getLogName());
        OutboxReplica replica = new OutboxReplica(environment, store, takeoverDelayMillis, entry -> {
            takeovers.increment();
            entryProcessor.processEntry(entry);
        });
        store.recoverEntries().forEach(replica::holdEntry);
        Network network = environment.getNetwork();
        network.register(kind.createReplicateMethod(), (_, record, reply) -> replica.handleRecord(record, reply));
        network.register(kind.createHeartbeatMethod(), (_, beat, reply) -> replica.handleHeartbeat(beat, reply));
        rebuilder = new OutboxRebuilder(environment, kind, store, peers, replica::holdEntry);
        rebuilder.start();
        registerGauge("entries", "Unfinished outbox entries, with copies held for peers.", store::getEntryCount);
        registerGauge("bytes", "Log bytes from the oldest unfinished entry on.", store::getRetainedBytes);
        registerGauge("reachable_peers", "Peers that can store a copy.", replicator::countReachablePeers);
        lastTickMillis = environment.getMonotonicMillis();
        runPeriodicTasks(replica);
    }

    /**
     * Stores a record and passes it to the processor at once. {@code callback} learns whether it became durable on two
     * gateways; if it did not, the record may still be processed.
     */
    public void append(int route, long timeBoundMillis, byte[] payload, Consumer<Boolean> callback) {
        OutboxRecord record = new OutboxRecord(incarnation, nextSequence++, route, timeBoundMillis, payload);
        OutboxEntry entry = store.append(record, OutboxEntry.Origin.CREATED);
        ownEntries.add(entry);
        store.awaitDurable(replicator.replicate(record, callback));
        Objects.requireNonNull(processor).processEntry(entry);
    }

    /** Passes the payload of an unreleased entry to {@code callback}, possibly inside this call. */
    public void readPayload(OutboxEntry entry, Consumer<byte[]> callback) {
        store.readPayload(entry, callback);
    }

    /** Marks the work of {@code entry} as finished, here and on the peers. */
    public void release(OutboxEntry entry) {
        ownEntries.remove(entry);
        store.release(entry);
    }

    /** Returns whether there is capacity for a new record and a peer to store its copy. */
    public boolean isWritable() {
        return store.hasCapacity() && replicator.isAvailable();
    }

    /** Returns whether this disk holds its share of the group's records, so that another disk may be replaced. */
    public boolean isRebuilt() {
        return rebuilder != null && rebuilder.isComplete();
    }

    public boolean isHalfFull() {
        return store.isHalfFull();
    }

    public int getEntryCount() {
        return store.getEntryCount();
    }

    /** Returns the number of unfinished entries that this process created. */
    public int getOwnEntryCount() {
        return ownEntries.size();
    }

    /** Returns the age of the oldest unfinished entry, given the current upper bound on ledger time. */
    public long getBacklogAgeMillis(long timeBoundMillis) {
        OutboxEntry oldest = store.getOldestEntry();
        if (oldest == null) {
            return 0;
        }
        long ageMillis = environment.getMonotonicMillis() - oldest.getStoredAtMillis();
        // Only ledger time measures the part of the age that precedes a restart.
        return oldest.origin == OutboxEntry.Origin.RECOVERED
                ? Math.max(ageMillis, timeBoundMillis - oldest.timeBoundMillis)
                : ageMillis;
    }

    /** Makes the releases so far known to the peers and durable, so that nobody repeats that work after a stop. */
    public void flushReleases(Runnable onFlushed) {
        replicator.sendHeartbeat(createHeartbeat());
        store.writeCheckpoint();
        store.awaitDurable(onFlushed);
    }

    private void runPeriodicTasks(OutboxReplica replica) {
        long nowMillis = environment.getMonotonicMillis();
        if (nowMillis - lastTickMillis > HEARTBEAT_INTERVAL.toMillis() + takeoverDelayMillis / 2) {
            replica.resetContactTimes();
        }
        lastTickMillis = nowMillis;
        replicator.sendHeartbeat(createHeartbeat());
        replica.takeOverEntries();
        store.writeCheckpoint();
        environment.schedule(HEARTBEAT_INTERVAL, () -> runPeriodicTasks(replica));
    }

    private Heartbeat createHeartbeat() {
        List<Long> liveSequences = new ArrayList<>();
        long sequenceLimit = nextSequence;
        for (OutboxEntry entry : ownEntries) {
            if (liveSequences.size() == Heartbeat.MAX_LIVE_SEQUENCES) {
                sequenceLimit = entry.id.sequence();
                break;
            }
            liveSequences.add(entry.id.sequence());
        }
        return new Heartbeat(incarnation, Objects.requireNonNull(processor).isStalled(), sequenceLimit, liveSequences);
    }

    private void registerGauge(String suffix, String help, LongSupplier value) {
        environment
                .getMetrics()
                .registerGauge(
                        "signonce_gateway_outbox_" + suffix, help, value::getAsLong, "outbox", kind.getLogName());
    }
}
