package org.signonce.guarantor.member;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.LockSettlement;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.runtime.Environment;

/**
 * One pass over the shards that a node serves. It deletes the expired locks and settles those with old records. Its steps
 * are spread over a round, so that it causes no burst of work here or of queries at the ledger.
 */
final class TableSweep {
    private static final int LOCKS_PER_STEP = 2_048;
    private static final long MIN_STEP_DELAY_MILLIS = 2;
    private static final long MAX_STEP_DELAY_MILLIS = 50;
    private static final int MAX_QUERIES_IN_FLIGHT = 32;
    private static final long FAILURE_PAUSE_MILLIS = 1_000;

    /** The result of a step that has stopped within its first segment. */
    private static final long INTERRUPTED = -1;

    /** Shares the cost of a message to the other members. */
    private static final int MIN_SHARED_LOCKS = 1_024;
    /** A backup leaves a lock to the primary for this many rounds, and then assumes that it has missed the result. */
    private static final int BACKUP_LAG_ROUNDS = 4;

    private final Environment environment;
    private final UnsettledRecordBudget budget;
    private final LockStore store;
    private final RecordTable table;
    private final ReplicaSet replicas;
    private final LockSettler settler;
    private final Duration roundInterval;
    private final Runnable onFinished;
    private final Deque<ShardConfiguration> pendingShards;
    private final long lockCount;

    private final List<LockSettlement> coalescedLocks = new ArrayList<>();
    private final List<LockKey> dueLocks = new ArrayList<>();
    private @Nullable KeyRange remainingKeys;
    private int queryCount;
    private boolean hasQueryFailed;
    private long retryMillis;

    TableSweep(
            Environment environment,
            UnsettledRecordBudget budget,
            LockStore store,
            ReplicaSet replicas,
            LockSettler settler,
            Duration roundInterval,
            Runnable onFinished) {
        this.environment = environment;
        this.budget = budget;
        budget.startSweep();
        this.store = store;
        this.table = store.getTable();
        this.replicas = replicas;
        this.settler = settler;
        this.roundInterval = roundInterval;
        this.onFinished = onFinished;
        this.pendingShards = new ArrayDeque<>(replicas.listServedShards());
        this.lockCount = Math.max(1, table.countLocks(KeyRange.ALL));
    }

    void runStep() {
        ShardConfiguration shard = pendingShards.peek();
        if (shard == null && queryCount == 0) {
            onFinished.run();
            return;
        }
        long sweptCount = shard == null || queryCount >= MAX_QUERIES_IN_FLIGHT ? 0 : sweepKeys(shard);
        if (sweptCount == INTERRUPTED) {
            environment.executeInBackground(this::runStep);
            return;
        }
        // Half of the round is left for the work of the steps.
        long delayMillis = Math.clamp(
                roundInterval.toMillis() * sweptCount / lockCount / 2, MIN_STEP_DELAY_MILLIS, MAX_STEP_DELAY_MILLIS);
        environment.schedule(Duration.ofMillis(delayMillis), () -> environment.executeInBackground(this::runStep));
    }

    /** Returns the number of locks in the swept keys, or {@link #INTERRUPTED}. */
    private long sweepKeys(ShardConfiguration shard) {
        KeyRange keys = remainingKeys == null ? shard.range() : remainingKeys;
        Replica replica = replicas.findReplica(shard.getId());
        remainingKeys = replica == null || replica.isSealed()
                ? null
                : table.sweep(
                        keys,
                        replica.getCommittedFloorMillis(),
                        LockStore.getTimeSeconds(environment)
                                - (replica.getPrimary() == null ? BACKUP_LAG_ROUNDS * roundInterval.toSeconds() : 0),
                        LOCKS_PER_STEP,
                        coalescedLocks::add,
                        dueLocks::add);
        // A seal that loses this list leaves the other members with more records, which is safe.
        if (coalescedLocks.size() >= MIN_SHARED_LOCKS || remainingKeys == null) {
            shareCoalescedLocks(shard);
        }
        while (dueLocks.size() >= (remainingKeys == null ? 1 : LedgerMethods.MAX_LOCK_REFERENCES)) {
            List<LockKey> batch =
                    dueLocks.subList(Math.max(0, dueLocks.size() - LedgerMethods.MAX_LOCK_REFERENCES), dueLocks.size());
            settleBatch(shard, List.copyOf(batch));
            batch.clear();
        }
        if (remainingKeys == null) {
            pendingShards.remove();
        }
        if (keys.equals(remainingKeys)) {
            return INTERRUPTED;
        }
        return table.countLocks(remainingKeys == null ? keys : new KeyRange(keys.start(), remainingKeys.start()));
    }

    private void shareCoalescedLocks(ShardConfiguration shard) {
        if (replicas.isServing(shard)) {
            settler.shareSettlements(
                    shard,
                    new LogEntry.Settlements(LockStore.getTimeSeconds(environment), List.copyOf(coalescedLocks)));
        }
        coalescedLocks.clear();
    }

    /** After a failure, one query at a time tests the ledger, so that the sweep neither waits for many timeouts nor adds to an overload. */
    private void settleBatch(ShardConfiguration shard, List<LockKey> locks) {
        if (hasQueryFailed && (queryCount > 0 || environment.getMonotonicMillis() < retryMillis)) {
            limitUnsettledRecords(shard, locks, Map.of());
            return;
        }
        queryCount++;
        Map<LockKey, IntervalSet> spentRanges = new HashMap<>();
        settler.settleLocks(shard, locks, spentRanges::put, closedCount -> {
            queryCount--;
            hasQueryFailed = closedCount.isEmpty();
            retryMillis = environment.getMonotonicMillis() + FAILURE_PAUSE_MILLIS;
            limitUnsettledRecords(shard, locks, spentRanges);
        });
    }

    /** Without these bounds, a long outage of the ledger would exhaust the memory. */
    private void limitUnsettledRecords(
            ShardConfiguration shard, List<LockKey> locks, Map<LockKey, IntervalSet> spentRanges) {
        if (!replicas.isServing(shard)) {
            return;
        }
        long nowSeconds = LockStore.getTimeSeconds(environment);
        List<LockKey> forcedLocks = new ArrayList<>();
        for (LockKey lock : locks) {
            if (budget.limitRecords(lock, spentRanges.get(lock), nowSeconds)) {
                forcedLocks.add(lock);
            }
        }
        store.appendForcedCoalescings(forcedLocks);
    }
}
