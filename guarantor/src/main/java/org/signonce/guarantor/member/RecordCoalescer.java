package org.signonce.guarantor.member;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.CallResult;

/**
 * Coalesces old records once the ledger shows their coins as spent. Any other range may belong to a failed tap, whose
 * money returns only if this operator can still vote for it. A wrong answer of the ledger can only cause refusals.
 */
final class RecordCoalescer {
    /** Busy locks cannot wait for the next sweep, because they would reach their limit of records first. */
    private static final Duration BUSY_LOCK_INTERVAL = Duration.ofSeconds(1);

    private final Environment environment;
    private final GuarantorConfig config;
    private final RecordTable table;
    private final ReplicaSet replicas;
    private final LedgerClient ledger;
    private final boolean hasLedger;
    private final Counter forcedCounter;
    private final List<LockKey> sweptLocks = new ArrayList<>();
    private long unsettledRecordCount;
    private boolean hasQueryFailed;

    RecordCoalescer(
            Environment environment,
            GuarantorConfig config,
            NetworkDirectory directory,
            RecordTable table,
            ReplicaSet replicas) {
        this.environment = environment;
        this.config = config;
        this.table = table;
        this.replicas = replicas;
        this.ledger = new LedgerClient(environment, directory, Duration.ZERO);
        this.hasLedger = !directory.ledgerPartitions().isEmpty();
        this.forcedCounter = environment
                .getMetrics()
                .getCounter(
                        "signonce_guarantor_forced_coalescings_total",
                        "Locks whose old records were coalesced without waiting for their settlement.");
    }

    void pollBusyLocks() {
        List<LockKey> locks = table.drainBusyLocks();
        fetchSpentRanges(locks, false, spentRanges -> {
            for (int index = 0; index < locks.size(); index++) {
                coalesceLock(locks.get(index), spentRanges.get(index), false);
            }
            environment.schedule(BUSY_LOCK_INTERVAL, this::pollBusyLocks);
        });
    }

    void beginSweep() {
        unsettledRecordCount = 0;
        hasQueryFailed = false;
    }

    void addSweptLock(LockKey lock) {
        sweptLocks.add(lock);
    }

    /** Coalesces the swept locks if they fill a query or {@code isLastStep}, and then runs {@code onFinished}. */
    void finishSweepStep(boolean isLastStep, Runnable onFinished) {
        if (!isLastStep && sweptLocks.size() < LedgerMethods.MAX_LOCK_REFERENCES) {
            onFinished.run();
            return;
        }
        List<LockKey> locks = List.copyOf(sweptLocks);
        sweptLocks.clear();
        // After a failure the rest of the sweep does without the ledger, so that it waits for one timeout only.
        fetchSpentRanges(locks, hasQueryFailed, spentRanges -> {
            for (int index = 0; index < locks.size(); index++) {
                // Without this bound, a long outage of the ledger would exhaust the memory.
                boolean isForced = unsettledRecordCount >= config.maxUnsettledRecords();
                forcedCounter.add(isForced ? 1 : 0);
                unsettledRecordCount += coalesceLock(locks.get(index), spentRanges.get(index), isForced);
            }
            onFinished.run();
        });
    }

    /** Reports no coin as spent if the query is skipped or fails. */
    private void fetchSpentRanges(List<LockKey> locks, boolean isSkipped, Consumer<List<IntervalSet>> callback) {
        List<IntervalSet> noneSpent = Collections.nCopies(locks.size(), IntervalSet.EMPTY);
        if (locks.isEmpty() || isSkipped || !hasLedger) {
            callback.accept(noneSpent);
            return;
        }
        ledger.getSpentRanges(
                locks.stream()
                        .map(lock -> new LockReference(lock.partitionKey(), lock.idHigh(), lock.idLow()))
                        .toList(),
                result -> {
                    hasQueryFailed |= result instanceof CallResult.Failure;
                    callback.accept(
                            result instanceof CallResult.Success<List<IntervalSet>>(List<IntervalSet> spentRanges)
                                    ? spentRanges
                                    : noneSpent);
                });
    }

    /** Skips a sealed shard, because a copy of it is verified against totals that a closed gap would change. */
    private int coalesceLock(LockKey lock, IntervalSet spentRanges, boolean isForced) {
        boolean isServed = replicas.getReplicas().stream()
                .anyMatch(replica ->
                        !replica.isSealed() && replica.getShardId().range().contains(lock.partitionKey()));
        return isServed ? table.coalesceLock(lock, spentRanges, LockStore.getTimeSeconds(environment), isForced) : 0;
    }
}
