package org.signonce.guarantor.member;

import java.time.Duration;
import java.util.List;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.TableBudget;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;

/**
 * Keeps a node's table small. In each round it raises the floor to the signed time of the ledger's newest batch,
 * replicates it, and runs a {@link TableSweep}, which deletes the locks below the floor that all members hold. While the
 * ledger is unreachable nothing is deleted and votes continue.
 */
public final class ExpiryService {
    private static final long MIN_ROUND_INTERVAL_MILLIS = 1_000;
    /** Busy locks cannot wait for the next sweep, because they would reach their limit of records first. */
    private static final Duration BUSY_LOCK_INTERVAL = Duration.ofSeconds(1);

    private final Environment environment;
    private final LockStore store;
    private final ReplicaSet replicas;
    private final LedgerClient ledger;
    private final LockSettler settler;
    private final UnsettledRecordBudget budget;
    private final int partitionCount;
    private final Duration roundInterval;

    public ExpiryService(
            Environment environment,
            GuarantorConfig config,
            NetworkDirectory directory,
            LockStore store,
            ReplicaSet replicas) {
        this.environment = environment;
        this.budget = new UnsettledRecordBudget(
                store.getTable(), config.maxUnsettledRecords(), TableBudget.getSoftLimitBytes(config.maxTableBytes()));
        this.store = store;
        this.replicas = replicas;
        this.ledger = new LedgerClient(environment, directory);
        this.settler = new LockSettler(environment, config, directory, store, replicas);
        this.partitionCount = directory.ledgerPartitions().size();
        this.roundInterval = Duration.ofMillis(
                Math.max(MIN_ROUND_INTERVAL_MILLIS, directory.parameters().batchIntervalMillis()));
    }

    public void start() {
        // Every partition reports the same time, and none answers with a new one while any is down.
        runRound(partitionCount == 0 ? -1 : environment.getRandom().nextInt(partitionCount));
        settleBusyLocks();
        new LockAuditor(environment, store.getTable(), replicas, settler).runStep();
    }

    private void runRound(int partition) {
        replicas.deleteUnassignedRanges();
        if (partition >= 0) {
            ledger.getTimeMillis(partition, result -> {
                if (result instanceof CallResult.Success<Long> success) {
                    raiseFloor(success.value());
                }
            });
        }
        replicas.getReplicas().stream()
                .mapToLong(Replica::getCommittedFloorMillis)
                .min()
                .ifPresent(store.getTable()::removeExpiredClosedLocks);
        long nextRoundMillis = environment.getMonotonicMillis() + roundInterval.toMillis();
        Runnable scheduleNextRound = () -> environment.schedule(
                Duration.ofMillis(Math.max(0, nextRoundMillis - environment.getMonotonicMillis())),
                () -> runRound(partition));
        new TableSweep(environment, budget, store, replicas, settler, roundInterval, scheduleNextRound).runStep();
    }

    private void raiseFloor(long ledgerTimeMillis) {
        store.raiseFloor(ledgerTimeMillis);
        for (Replica replica : replicas.getReplicas()) {
            ShardPrimary primary = replica.getPrimary();
            if (primary != null) {
                primary.writeEmpty();
            }
        }
    }

    /** The timeout of a query bounds how many are outstanding. */
    private void settleBusyLocks() {
        List<LockKey> busyLocks = store.getTable().drainBusyLocks();
        for (ShardConfiguration shard : replicas.listServedShards()) {
            List<LockKey> locks = busyLocks.stream()
                    .filter(lock -> shard.range().contains(lock.partitionKey()))
                    .toList();
            if (!locks.isEmpty()) {
                settler.settleLocks(shard, locks, (_, _) -> {}, _ -> {});
            }
        }
        environment.schedule(BUSY_LOCK_INTERVAL, this::settleBusyLocks);
    }
}
