package org.signonce.guarantor.member;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.guarantor.store.ScanCursor;
import org.signonce.runtime.Environment;

/**
 * Asks the ledger about all locks of a node in turn. That finds the locks whose last spends only other operators saw, and
 * the closed ones that an old disk or a copy has brought back. It is slow unless it finds many, so they stay a bounded
 * share of the table at any rate of payments.
 */
final class LockAuditor {
    private static final int LOCKS_PER_STEP = 1_024;
    private static final Duration IDLE_DELAY = Duration.ofSeconds(4);
    private static final Duration BUSY_DELAY = Duration.ofMillis(20);
    /** The delay halves for each this many locks that a step closes, and is shortest when an eighth of them close. */
    private static final int CLOSED_LOCKS_PER_HALVING = 16;

    private final Environment environment;
    private final RecordTable table;
    private final ReplicaSet replicas;
    private final LockSettler settler;
    private int shardIndex;
    private ScanCursor cursor = ScanCursor.START;

    LockAuditor(Environment environment, RecordTable table, ReplicaSet replicas, LockSettler settler) {
        this.environment = environment;
        this.table = table;
        this.replicas = replicas;
        this.settler = settler;
    }

    void runStep() {
        List<ShardConfiguration> shards = replicas.listServedShards();
        if (shardIndex >= shards.size()) {
            shardIndex = 0;
            cursor = ScanCursor.START;
            environment.schedule(IDLE_DELAY, this::runStep);
            return;
        }
        ShardConfiguration shard = shards.get(shardIndex);
        List<LockKey> locks = new ArrayList<>();
        ScanCursor next = table.listLocks(shard.range(), cursor, LOCKS_PER_STEP, locks);
        cursor = next == null ? ScanCursor.START : next;
        shardIndex += next == null ? 1 : 0;
        settler.settleLocks(shard, locks, (_, _) -> {}, closedCount -> {
            int halvingCount = Math.min(closedCount.orElse(0) / CLOSED_LOCKS_PER_HALVING, Integer.SIZE);
            Duration delay = IDLE_DELAY.multipliedBy(locks.size()).dividedBy((long) LOCKS_PER_STEP << halvingCount);
            environment.schedule(BUSY_DELAY.plus(delay), this::runStep);
        });
    }
}
