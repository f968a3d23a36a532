package org.signonce.guarantor.member;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.store.LockStore;
import org.signonce.protocol.KeyRange;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;

/**
 * Raises the floor to the signed time of the ledger's newest batch, replicates it, and then deletes the locks below the
 * floor that all members hold. While the ledger is unreachable nothing is deleted and votes continue. The same
 * sweep finds the locks whose old records can be coalesced.
 */
public final class ExpiryService {
    private static final long MIN_ROUND_INTERVAL_MILLIS = 1_000;
    private static final int LOCKS_PER_STEP = 2_048;
    private static final long MIN_STEP_DELAY_MILLIS = 2;
    private static final long MAX_STEP_DELAY_MILLIS = 50;

    private final Environment environment;
    private final LockStore store;
    private final ReplicaSet replicas;
    private final LedgerClient ledger;
    private final RecordCoalescer coalescer;
    private final int partitionCount;
    private final Duration roundInterval;

    private long stepDelayMillis = MIN_STEP_DELAY_MILLIS;
    private int stepCount;

    public ExpiryService(
            Environment environment,
            GuarantorConfig config,
            NetworkDirectory directory,
            LockStore store,
            ReplicaSet replicas) {
        this.environment = environment;
        this.store = store;
        this.replicas = replicas;
        this.ledger = new LedgerClient(environment, directory);
        this.coalescer = new RecordCoalescer(environment, config, directory, store.getTable(), replicas);
        this.partitionCount = directory.ledgerPartitions().size();
        this.roundInterval = Duration.ofMillis(
                Math.max(MIN_ROUND_INTERVAL_MILLIS, directory.parameters().batchIntervalMillis()));
    }

    public void start() {
        int partition = partitionCount == 0 ? -1 : environment.getRandom().nextInt(partitionCount);
        runRound(partition);
        coalescer.pollBusyLocks();
    }

    private void runRound(int partition) {
        replicas.deleteUnassignedRanges();
        coalescer.beginSweep();
        if (partition >= 0) {
            ledger.getTimeMillis(partition, result -> {
                if (result instanceof CallResult.Success<Long> success) {
                    raiseFloor(success.value());
                }
            });
        }
        // Spreads the sweep over the interval, so that it causes no burst of work here or of queries at the ledger.
        stepDelayMillis = Math.clamp(
                roundInterval.toMillis()
                        * LOCKS_PER_STEP
                        / Math.max(1, store.getTable().countLocks(KeyRange.ALL)),
                MIN_STEP_DELAY_MILLIS,
                MAX_STEP_DELAY_MILLIS);
        stepCount = 0;
        // Every partition reports the same time, and none answers with a new one while any is down.
        sweepReplicas(
                new ArrayDeque<>(replicas.getReplicas()),
                null,
                () -> environment.schedule(getRoundDelay(), () -> runRound(partition)));
    }

    /** The step delays above the minimum count toward the interval. */
    private Duration getRoundDelay() {
        long spentMillis = stepCount * (stepDelayMillis - MIN_STEP_DELAY_MILLIS);
        return Duration.ofMillis(Math.max(0, roundInterval.toMillis() - spentMillis));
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

    private void sweepReplicas(Deque<Replica> pending, @Nullable KeyRange remainingKeys, Runnable onFinished) {
        Replica replica = pending.peek();
        if (replica == null) {
            coalescer.finishSweepStep(true, onFinished);
            return;
        }
        KeyRange nextKeys = store.getTable()
                .sweep(
                        remainingKeys == null ? replica.getShardId().range() : remainingKeys,
                        replica.getCommittedFloorMillis(),
                        LockStore.getTimeSeconds(environment),
                        LOCKS_PER_STEP,
                        coalescer::addSweptLock);
        if (nextKeys == null) {
            pending.remove();
        }
        stepCount++;
        coalescer.finishSweepStep(
                false,
                () -> environment.schedule(
                        Duration.ofMillis(stepDelayMillis), () -> sweepReplicas(pending, nextKeys, onFinished)));
    }
}
