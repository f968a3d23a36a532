package org.signonce.guarantor.config;

import org.signonce.protocol.Arguments;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.runtime.rpc.Network;

/**
 * The tuning of one guarantor node. A configuration file overrides keys of {@link #DEFAULTS}. No value affects safety.
 *
 * @param maxQueuedSpends the number of spends awaiting validation, or one shard's replication, at which more are refused
 * @param maxQueueDelayMillis how long a request may await validation before it is refused
 * @param batchIntervalMicros the longest time for which a request waits for those of other connections, to share one commit
 * @param validationParallelism the largest number of batches that are validated at the same time
 * @param replicationTimeoutMillis how long a primary waits for a backup
 * @param pageBytes the size of one page of a copy
 * @param checkpointMinLogBytes the log size below which no checkpoint starts
 * @param checkpointBytesPerSecond the rate at which a checkpoint or a standby copy writes
 * @param maxUnsettledRecords how many old records of unsettled spends a node keeps before it coalesces by age alone
 * @param maxTableBytes the budget of the lock table: a node coalesces records as it nears this size, and refuses votes at it
 * @param standbyMinLockCount the size of a shard from which its spare node keeps a standby copy
 * @param standbyIntervalMillis the time between two passes of a standby copy
 */
public record GuarantorConfig(
        int maxQueuedSpends,
        int maxQueueDelayMillis,
        int batchIntervalMicros,
        int validationParallelism,
        int replicationTimeoutMillis,
        int pageBytes,
        long checkpointMinLogBytes,
        long checkpointBytesPerSecond,
        long maxUnsettledRecords,
        long maxTableBytes,
        long standbyMinLockCount,
        int standbyIntervalMillis) {
    /** A shard that no longer signs is copied in pages this much larger, because each round trip prolongs its pause. */
    public static final int SEALED_PAGE_FACTOR = 4;

    /** The part of the heap that a node needs whatever the size of its table. */
    private static final long RESERVED_HEAP_BYTES = 64L << 20;

    public static final GuarantorConfig DEFAULTS = new GuarantorConfig(
            16_384,
            2_000,
            4_000,
            4,
            3_000,
            256 << 10,
            256L << 20,
            16L << 20,
            4_000_000,
            computeMaxTableBytes(Runtime.getRuntime().maxMemory()),
            1_000_000,
            10_000);

    public GuarantorConfig {
        Arguments.requireInRange("max_queued_spends", maxQueuedSpends, 2L * VoteRequest.MAX_PAYMENTS, 1 << 20);
        Arguments.requirePositive("max_queue_delay_millis", maxQueueDelayMillis);
        Arguments.requireInRange("batch_interval_micros", batchIntervalMicros, 0, 1_000_000);
        Arguments.requirePositive("validation_parallelism", validationParallelism);
        Arguments.requirePositive("replication_timeout_millis", replicationTimeoutMillis);
        Arguments.requireInRange("page_bytes", pageBytes, 1, Network.MAX_MESSAGE_BYTES / 2 / SEALED_PAGE_FACTOR);
        Arguments.requirePositive("checkpoint_min_log_bytes", checkpointMinLogBytes);
        Arguments.requirePositive("checkpoint_bytes_per_second", checkpointBytesPerSecond);
        Arguments.requireNonNegative("max_unsettled_records", maxUnsettledRecords);
        Arguments.requirePositive("max_table_bytes", maxTableBytes);
        Arguments.requireInRange("standby_min_lock_count", standbyMinLockCount, 1, 1L << 40);
        Arguments.requirePositive("standby_interval_millis", standbyIntervalMillis);
    }

    private static long computeMaxTableBytes(long heapBytes) {
        return Math.max(heapBytes - RESERVED_HEAP_BYTES, heapBytes / 2) / 4 * 3;
    }
}
