package org.signonce.guarantor;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRelay;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.feed.RestrictionFollower;
import org.signonce.guarantor.feed.SettlementFollower;
import org.signonce.guarantor.feed.SpendFollower;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.ShardMapStore;
import org.signonce.guarantor.member.ExpiryService;
import org.signonce.guarantor.member.MemberService;
import org.signonce.guarantor.member.NodeStatus;
import org.signonce.guarantor.member.Replica;
import org.signonce.guarantor.member.ReplicaSet;
import org.signonce.guarantor.member.StandbyService;
import org.signonce.guarantor.reconfiguration.Reconfigurer;
import org.signonce.guarantor.store.Checkpointer;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.guarantor.store.StoreLoader;
import org.signonce.guarantor.vote.RecordService;
import org.signonce.guarantor.vote.StatementService;
import org.signonce.guarantor.vote.VoteService;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.Node;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.disk.StorageScrubber;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.storage.Storage;

/**
 * One node of a guarantor: the primary of some shards and a backup of others. A new process is a member of no
 * configuration, whatever its disk holds, and signs only after a {@link Reconfigurer} has made it one.
 */
public final class GuarantorNode implements Node {
    private record Components(
            LockStore store,
            ReplicaSet replicas,
            SpendFollower follower,
            VoteService votes,
            Checkpointer checkpointer) {}

    private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(10);
    private static final int REPLAY_STEP_PAGES = 4;

    /** A node whose log is below this for each lock of {@code standby_min_lock_count} replays it before it starts. */
    private static final long LOG_BYTES_PER_LOCK = 400;

    private final Environment environment;
    private final GuarantorConfig config;
    private final NetworkDirectory directory;
    private final Member self;
    private final SigningKey operatorKey;
    private final ShardMapStore mapStore;
    private @Nullable StoreLoader loader;
    private @Nullable Components components;
    private @Nullable StorageScrubber scrubber;

    public GuarantorNode(
            Environment environment,
            GuarantorConfig config,
            NetworkDirectory directory,
            String nodeId,
            SigningKey operatorKey,
            ShardMapStore mapStore) {
        this.environment = environment;
        this.config = config;
        this.directory = directory;
        this.self = new Member(nodeId, environment.getRandom().nextLong());
        this.operatorKey = operatorKey;
        this.mapStore = mapStore;
    }

    /** Prepares an empty data directory, for a new operator, a new node or a replaced disk alike. */
    public static void initialize(Storage storage) {
        LockStore.initialize(storage);
    }

    @Override
    public void start() {
        loader = new StoreLoader(
                environment,
                directory.parameters().networkId(),
                self.nodeId(),
                REPLAY_STEP_PAGES * config.pageBytes(),
                config.maxTableBytes(),
                this::startServices);
        loader.start(mapStore, LOG_BYTES_PER_LOCK * config.standbyMinLockCount());
    }

    private void startServices(LockStore store) {
        ReplicaSet replicas = new ReplicaSet(environment, config, store, self);
        new MemberService(environment, config, store, replicas).start();

        SpendFollower follower =
                new SpendFollower(environment, directory, operatorKey.getPublicKey(), store.getTable(), replicas);
        follower.start();

        var settlements =
                new SettlementFollower(environment, config, directory, operatorKey.getPublicKey(), store, replicas);
        settlements.start();
        new RestrictionFollower(environment, directory, operatorKey.getPublicKey(), store.getTable()).start(replicas);
        VoteService votes =
                new VoteService(environment, config, directory, operatorKey, store, replicas, follower, settlements);
        votes.start();
        new StatementService(environment, directory, operatorKey, store, replicas, follower, votes::hasBacklog).start();
        new LedgerRelay(environment, directory).registerMethods();
        new RecordService(environment.getNetwork(), store.getTable(), replicas).start();
        new ExpiryService(environment, config, directory, store, replicas).start();
        new StandbyService(environment, config, store.getTable(), replicas).start();
        Checkpointer checkpointer = new Checkpointer(environment, store, config);
        checkpointer.start();
        scrubber = new StorageScrubber(environment, (_, position) -> checkpointer.repairLog(position));
        scrubber.start();
        components = new Components(store, replicas, follower, votes, checkpointer);
        registerGauges(store, replicas);
        mapStore.subscribe(replicas::applyMap);
    }

    /** Returns whether every shard has members, and this process serves each shard that names its node. */
    @Override
    public @Nullable String findUnreadyReason() {
        if (components == null) {
            return "replaying the log";
        }
        if (!components.replicas().isCaughtUp()) {
            return "waiting for the shard map's leader to assign or repair this node's shards; see 'signonce shard list'";
        }
        return components.follower().isCatchingUp() ? "reading the spends that the ledger has settled" : null;
    }

    @Override
    public Map<String, Object> getStatus() {
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("node_id", self.nodeId());
        status.put("incarnation", Long.toHexString(self.incarnation()));
        if (components != null) {
            NodeStatus nodeStatus = components.replicas().getStatus();
            status.put("map_version", nodeStatus.mapVersion());
            status.put("floor_millis", components.store().getFloorMillis());
            status.put("lock_count", components.store().getTable().countLocks(KeyRange.ALL));
            status.put("closed_lock_count", components.store().getTable().getClosedLockCount());
            status.put("log_bytes", components.store().getLogBytes());
            status.put("replicas", nodeStatus.replicas());
        }
        if (scrubber != null) {
            status.put("damaged_files", scrubber.getDamagedFiles());
        }
        return status;
    }

    /** Refuses new votes and answers those in progress. Every acknowledged record is already durable. */
    @Override
    public void stop(Runnable onStopped) {
        if (loader != null) {
            loader.stop();
        }
        if (components != null) {
            components.checkpointer().stop();
            components.votes().stop();
            awaitIdle(
                    components.votes(),
                    environment.getMonotonicMillis() + config.replicationTimeoutMillis(),
                    onStopped);
        } else {
            environment.execute(onStopped);
        }
    }

    private void awaitIdle(VoteService votes, long deadlineMillis, Runnable onIdle) {
        if (votes.isIdle() || environment.getMonotonicMillis() >= deadlineMillis) {
            environment.execute(onIdle);
        } else {
            environment.schedule(STOP_POLL_INTERVAL, () -> awaitIdle(votes, deadlineMillis, onIdle));
        }
    }

    private void registerGauges(LockStore store, ReplicaSet replicas) {
        Metrics metrics = environment.getMetrics();
        RecordTable table = store.getTable();
        metrics.registerGauge(
                "signonce_guarantor_locks", "Locks with records.", () -> (double) table.countLocks(KeyRange.ALL));
        metrics.registerGauge(
                "signonce_guarantor_table_bytes", "Size of the lock table.", () -> (double) table.getLiveBytes());
        metrics.registerGauge("signonce_guarantor_max_table_bytes", "The setting max_table_bytes.", () ->
                (double) config.maxTableBytes());
        metrics.registerGauge("signonce_guarantor_closed_locks", "Closed locks that have not expired.", () ->
                (double) table.getClosedLockCount());
        metrics.registerGauge("signonce_guarantor_pool_bytes", "Memory reserved for the records of locks.", () ->
                (double) table.getReservedValueBytes());
        metrics.registerGauge(
                "signonce_guarantor_log_bytes", "Log bytes that a restart reads.", () -> (double) store.getLogBytes());
        metrics.registerGauge(
                "signonce_guarantor_sealed_replicas",
                "Configurations that this node has sealed and whose successor it has not seen.",
                () -> (double) replicas.getReplicas().stream()
                        .filter(Replica::isSealed)
                        .count());
    }
}
