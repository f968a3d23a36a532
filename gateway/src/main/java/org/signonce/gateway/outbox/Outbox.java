package org.signonce.gateway.outbox;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.gateway.group.PaymentIdClaims;
import org.signonce.gateway.group.RecentSpends;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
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
 * A durable queue of work that survives the loss of any one gateway of a group, disk included. Each record is passed to
 * a {@link Processor} at least once: on the gateway that created it or, if that one fails, on one that holds a copy.
 */
public final class Outbox {
    private static final Logger LOGGER = LoggerFactory.getLogger(Outbox.class);
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);
    private static final String COPYING_MESSAGE = "the gateway is copying the payment IDs";

    private final Environment environment;
    private final OutboxKind kind;
    private final OutboxStore store;
    private final DiscardLog discards;
    private final OutboxCapacity capacity;
    private final OutboxReplica replica;
    private final OutboxReplicator replicator;
    private final RecentSpends recentSpends;
    private final long takeoverDelayMillis;
    private final List<Endpoint> peers;
    private final OutboxRebuilder rebuilder;
    private @Nullable Processor processor;
    private long incarnation;
    private long nextSequence;
    private long lastTickMillis;
    private boolean isDiskStalled;
    private long ownSpilledCount;

    /** No spilled record of this process has a lower sequence. */
    private long minSpilledSequence;

    /** Does the work that records describe. */
    public interface Processor {
        /** Takes ownership of {@code entry}, which stays in the outbox until {@link Outbox#release}. */
        void processEntry(OutboxEntry entry);

        /** Returns whether this gateway currently fails where a peer might succeed. */
        boolean isStalled();
    }

    /** Opens the outbox's log. {@code sitesByPeer} has the other members in order of preference; site 0 is this one's. */
    public Outbox(
            Environment environment,
            NetworkId networkId,
            GatewayConfig config,
            OutboxKind kind,
            SequencedMap<Endpoint, Integer> sitesByPeer,
            RecentSpends recentSpends) {
        this(environment, networkId, config, kind, sitesByPeer, recentSpends, kind.getIndexCapacity());
    }

    Outbox(
            Environment environment,
            NetworkId networkId,
            GatewayConfig config,
            OutboxKind kind,
            SequencedMap<Endpoint, Integer> sitesByPeer,
            RecentSpends recentSpends,
            int indexCapacity) {
        this.recentSpends = recentSpends;
        this.environment = environment;
        this.kind = kind;
        this.peers = List.copyOf(sitesByPeer.keySet());
        RepairableLog log = environment.getStorage().openLogForRepair(kind.getLogName());
        this.store = new OutboxStore(
                environment, networkId, log, indexCapacity, this::handleIndexedEntry, this::handleDamage);
        this.discards = new DiscardLog(environment.getStorage(), networkId, "discarded-" + kind.getLogName());
        this.capacity = new OutboxCapacity(environment, store, config.maxOutboxBytes(), 1);
        this.replicator = new OutboxReplicator(environment, kind, sitesByPeer);
        this.takeoverDelayMillis = config.takeoverDelayMillis();
        this.incarnation = environment.getRandom().nextLong();
        this.rebuilder = new OutboxRebuilder(environment, kind, store, capacity, peers, incarnation);
        Counter takeovers = environment
                .getMetrics()
                .getCounter(
                        "signonce_gateway_outbox_takeovers_total",
                        "Outbox entries of a peer or an earlier process that this process took over.",
                        "outbox",
                        kind.getLogName());
        this.replica = new OutboxReplica(environment, store, takeoverDelayMillis, entry -> {
            takeovers.increment();
            getProcessor().processEntry(entry);
        });
    }

    public static void initialize(Storage storage, OutboxKind kind) {
        OutboxRebuilder.initialize(storage, kind);
        storage.createLog(kind.getLogName()).close(() -> {});
    }

    /** Fails the retired copy methods. Their caller would take {@code UNKNOWN_METHOD} as a complete copy. */
    public static void refuseRetiredMethods(Network network) {
        Codec<Empty> ignoredRequest = new Codec<>((_, _) -> {}, reader -> {
            reader.skip(reader.getRemaining());
            return Empty.INSTANCE;
        });
        for (int methodId : List.of(414, 415)) {
            network.register(
                    new Method<>(
                            methodId,
                            "gateway.retired_" + methodId,
                            Access.SAME_ORGANIZATION,
                            ignoredRequest,
                            Empty.CODEC),
                    (_, _, responder) ->
                            responder.fail(ErrorCode.UNAVAILABLE, "upgrade the calling gateway to copy this outbox"));
        }
    }

    /** Recovers the log, copies what it lacks from the peers, serves the peers and starts the heartbeats. */
    public void start(Processor entryProcessor) {
        processor = entryProcessor;
        store.recoverEntries(discards::contains);
        replica.resetContactTimes();
        Network network = environment.getNetwork();
        network.register(
                kind.createReplicateMethod(),
                (_, record, responder) -> storeCopy(record, PaymentIdClaims.NONE, responder, Empty.INSTANCE));
        if (kind == OutboxKind.CERTIFICATES) {
            network.register(
                    ClaimingRecord.REPLICATE, (_, request, responder) -> handleClaimingRecord(request, responder));
        }
        network.register(
                kind.createHeartbeatMethod(), (_, heartbeat, responder) -> handleHeartbeat(heartbeat, responder));
        rebuilder.start();
        registerGauge("entries", "Unfinished outbox entries, with copies held for peers.", store::getRecordCount);
        registerGauge("bytes", "Log bytes from the oldest unfinished entry on.", store::getRetainedBytes);
        registerGauge("reachable_peers", "Peers that can store a copy.", replicator::countReachablePeers);
        lastTickMillis = environment.getMonotonicMillis();
        runPeriodicTasks();
    }

    /**
     * Stores a record that the caller itself processes and releases; the caller also bounds their number. {@code callback}
     * learns, after this call, whether it became durable on two gateways.
     */
    public OutboxEntry appendRetained(int route, byte[] payload, Consumer<Boolean> callback) {
        OutboxRecord record = new OutboxRecord(incarnation, nextSequence++, route, 0, payload);
        OutboxEntry entry = store.appendOwn(record, false);
        store.awaitDurable(
                replicator.replicate(record, PaymentIdClaims.NONE, result -> callback.accept(result.isDurable())));
        return entry;
    }

    /**
     * Stores a record for the processor, which gets it after the write. A record with {@code claims} is discarded unless it becomes
     * durable. This gateway must have assigned their payment IDs, so that a peer stores only what has a majority.
     */
    void append(
            int route, long timeBoundMillis, byte[] payload, PaymentIdClaims claims, Consumer<WriteResult> callback) {
        OutboxRecord record = new OutboxRecord(incarnation, nextSequence++, route, timeBoundMillis, payload);
        OutboxEntry entry = store.appendOwn(record, true);
        boolean isSpilled = !store.isIndexed(entry);
        if (isSpilled && ownSpilledCount++ == 0) {
            minSpilledSequence = record.sequence();
        }
        long exportCount = store.getExportCount();
        Runnable onDurable = replicator.replicate(record, claims, result -> {
            if (result.isDurable() || claims.isEmpty()) {
                store.commit(entry);
                callback.accept(result);
                if (!isSpilled) {
                    getProcessor().processEntry(entry);
                }
            } else {
                boolean isDiscarded = store.discard(entry);
                ownSpilledCount -= isDiscarded && isSpilled && record.incarnation() == incarnation ? 1 : 0;
                boolean mayHaveCopy = result.mayHaveCopy() || !isDiscarded || store.getExportCount() != exportCount;
                discards.addId(
                        entry.id,
                        () -> store.awaitDurable(
                                () -> callback.accept(new WriteResult(false, result.conflicts(), mayHaveCopy))));
            }
        });
        awaitDurable(claims, onDurable);
    }

    /** Waits for the log and, if there are claims, for their payment IDs. Both writes run in parallel. */
    private void awaitDurable(PaymentIdClaims claims, Runnable onDurable) {
        if (claims.isEmpty()) {
            store.awaitDurable(onDurable);
            return;
        }
        int[] remainingCount = {2};
        Runnable onWritten = () -> {
            if (--remainingCount[0] == 0) {
                onDurable.run();
            }
        };
        recentSpends.flushPaymentIds(onWritten);
        store.awaitDurable(onWritten);
    }

    /**
     * Replaces {@code entry} with a new record, so that work which cannot finish neither retains the later log nor counts as a
     * backlog. The processor gets the new entry, and if that has no second copy, the old one again instead.
     */
    public void renewEntry(OutboxEntry entry, long timeBoundMillis, byte[] payload) {
        OutboxRecord record = new OutboxRecord(incarnation, nextSequence++, entry.getRoute(), timeBoundMillis, payload);
        OutboxEntry renewed = store.appendOwn(record, false);
        store.awaitDurable(replicator.replicate(record, PaymentIdClaims.NONE, result -> {
            store.release(result.isDurable() ? entry : renewed);
            getProcessor().processEntry(result.isDurable() ? renewed : entry);
        }));
    }

    /** Appends a record with {@code payload} for the processor, and removes {@code entry}, also from later recoveries. */
    public void replaceEntry(OutboxEntry entry, byte[] payload) {
        append(entry.getRoute(), entry.timeBoundMillis, payload, PaymentIdClaims.NONE, _ -> {});
        store.discard(entry);
        // The new record must be durable before any discard of the old one.
        store.awaitDurable(() -> discards.addId(entry.id, () -> {}));
    }

    /**
     * Passes the payload of an unreleased entry to {@code callback}, possibly inside this call. If it is damaged, {@code onDamaged} runs
     * instead, and the caller forgets the entry: a peer's copy replaces it.
     */
    public void readPayload(OutboxEntry entry, Consumer<byte[]> callback, Runnable onDamaged) {
        store.readPayload(entry, callback, onDamaged);
    }

    /** Marks the work of {@code entry} as finished, here and on the peers. */
    public void release(OutboxEntry entry) {

        store.release(entry);
    }

    /** If {@code name} is this outbox's log, replaces its damaged entries, and deletes the segment once its records are finished. */
    public void repairLog(String name, long position) {
        discards.repairLog(name, position);
        if (name.equals(kind.getLogName())) {
            store.repairEntries(position);
            store.retireSegment(position);
        }
    }

    /** Returns whether there is capacity for a new record and a peer to store its copy. */
    public boolean isWritable() {
        return capacity.hasCapacity() && replicator.isAvailable();
    }

    /** Returns whether this disk holds its share of the group's records, so that another disk may be replaced. */
    public boolean isRebuilt() {
        return rebuilder.isComplete();
    }

    boolean hasUncheckedClaims() {
        return replicator.hasUncheckedClaims();
    }

    boolean isDiskStalled() {
        return isDiskStalled;
    }

    public boolean isHalfFull() {
        return capacity.isHalfFull();
    }

    public boolean isFull() {
        return !capacity.hasCapacity();
    }

    /** Returns the size at which the outbox is full, or the free space of the disk if that is less. */
    public long getLimitBytes() {
        return capacity.getLimitBytes();
    }

    public int getEntryCount() {
        return Math.clamp(store.getRecordCount(), 0, Integer.MAX_VALUE);
    }

    /** Returns whether a record that this process created is unfinished. */
    public boolean hasOwnEntries() {
        return ownSpilledCount > 0
                || !store.getIndexedIds(incarnation, nextSequence).isEmpty();
    }

    /** Returns whether the oldest unfinished entry was read from this gateway's log or a peer's. */
    boolean hasRecoveredEntries() {
        OutboxEntry oldest = store.getOldestEntry();
        return oldest != null && oldest.isRecovered();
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

    /** Makes the releases so far known to the peers and durable, so that nobody repeats that work after a stop. */
    public void flushReleases(Runnable onFlushed) {
        replicator.sendHeartbeat(createHeartbeat());
        store.writeCheckpoint();
        store.awaitDurable(onFlushed);
    }

    /** A heartbeat would report the dropped records as finished. With a new incarnation the peers take them over, as after a crash. */
    private void handleDamage(long position) {
        String message = "log %s is damaged at position %d".formatted(kind.getLogName(), position);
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

    private void handleClaimingRecord(ClaimingRecord request, Responder<PaymentIdClaims> responder) {
        if (isCopyingPaymentIds()) {
            responder.fail(ErrorCode.UNAVAILABLE, COPYING_MESSAGE);
            return;
        }
        PaymentIdClaims conflicts = recentSpends.assignPaymentIds(request.claims());
        if (conflicts.isEmpty()) {
            storeCopy(request.record(), request.claims(), responder, conflicts);
        } else {
            responder.respond(conflicts);
        }
    }

    private <R> void storeCopy(OutboxRecord record, PaymentIdClaims claims, Responder<R> responder, R acknowledgment) {
        replica.recordContact(record.incarnation());
        if (!store.contains(record.getId())) {
            if (!capacity.hasCapacity()) {
                responder.fail(ErrorCode.OVERLOADED, "the outbox is full");
                return;
            }
            store.appendCopy(record, OutboxEntry.Origin.REPLICATED);
        }
        awaitDurable(claims, () -> responder.respond(acknowledgment));
    }

    private void handleHeartbeat(Heartbeat heartbeat, Responder<Empty> responder) {
        replica.handleHeartbeat(heartbeat);
        if (isCopyingPaymentIds()) {
            responder.fail(ErrorCode.UNAVAILABLE, COPYING_MESSAGE);
        } else if (capacity.hasCapacity()) {
            responder.respond(Empty.INSTANCE);
        } else {
            responder.fail(ErrorCode.OVERLOADED, "the outbox is full");
        }
    }

    private boolean isCopyingPaymentIds() {
        return kind == OutboxKind.CERTIFICATES && !recentSpends.isLoaded();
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
        // The copy shows which recovered certificates have lost their payment IDs.
        if (kind != OutboxKind.CERTIFICATES || !recentSpends.isCopying()) {
            replica.takeOverEntries();
        }
        store.writeCheckpoint();
        store.loadSpilledRecords();
        rebuilder.repeatCopiesAfterDamage();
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
                .registerGauge(
                        "signonce_gateway_outbox_" + suffix, help, value::getAsLong, "outbox", kind.getLogName());
    }
}
