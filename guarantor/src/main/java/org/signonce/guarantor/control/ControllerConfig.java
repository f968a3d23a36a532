package org.signonce.guarantor.control;

import java.util.List;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.protocol.Arguments;

/**
 * The tuning of an operator's controller. A configuration file overrides keys of {@link #DEFAULTS}.
 *
 * @param replicationFactor members of each shard; a value below 3 applies only until three nodes are up
 * @param pollIntervalMillis time between two status requests to a node
 * @param failureTimeoutMillis a node that leaves a status request unanswered for this long is replaced in its shards
 * @param slowMemberDelayMillis a node whose mean delay stays above this, and far above its peers', is replaced in its shards
 * @param copyBytesPerSecond the rate at which a new member copies a shard that still signs
 * @param rebalanceDelayMillis how long all nodes must be stable before shards are rebalanced or split
 * @param splitVotesPerSecond the least rate at which a shard counts as hot
 * @param splitLockCount the least number of locks at which a shard is split for its size
 * @param maxShardsPerNode automatic splits stop at this many shards for each node
 * @param failOverToSurvivors resumes a failed shard on its two surviving members and adds the third afterwards, which
 *     takes the copy (1 to 2 s for a million locks) out of the failover. Off, because until then a lost disk and a
 *     restart close the shard for good, and the other operators already hide a failover. Turn it on where they cannot,
 *     as in an n-of-n committee. See journal/decisions/shard-controller.md
 * @param committeeIds the operator's committees that were registered after genesis, so that splits divide their keys
 */
public record ControllerConfig(
        int replicationFactor,
        int pollIntervalMillis,
        int failureTimeoutMillis,
        int slowMemberDelayMillis,
        long copyBytesPerSecond,
        int rebalanceDelayMillis,
        int splitVotesPerSecond,
        long splitLockCount,
        int maxShardsPerNode,
        boolean failOverToSurvivors,
        List<Integer> committeeIds) {
    /**
     * A split divides every gateway batch and so doubles the shard's messages and fsyncs. It pays only near the limit
     * of a primary, which grows with the cores until the event loop is saturated.
     */
    private static final int DEFAULT_SPLIT_VOTES_PER_SECOND =
            15_000 * Math.min(4, Runtime.getRuntime().availableProcessors());

    /** A few seconds of copying in a failover, or a fifth of the heap at 100 bytes for each lock. */
    private static final long DEFAULT_SPLIT_LOCK_COUNT =
            Math.min(4_000_000, Runtime.getRuntime().maxMemory() / 500);

    public static final ControllerConfig DEFAULTS = new ControllerConfig(
            3,
            250,
            1_500,
            10,
            16L << 20,
            15_000,
            DEFAULT_SPLIT_VOTES_PER_SECOND,
            DEFAULT_SPLIT_LOCK_COUNT,
            8,
            false,
            List.of());

    public ControllerConfig {
        Arguments.requireInRange("replication_factor", replicationFactor, 1, ShardConfiguration.MAX_MEMBERS);
        Arguments.requirePositive("poll_interval_millis", pollIntervalMillis);
        Arguments.requirePositive("failure_timeout_millis", failureTimeoutMillis);
        Arguments.requirePositive("slow_member_delay_millis", slowMemberDelayMillis);
        Arguments.requirePositive("copy_bytes_per_second", copyBytesPerSecond);
        Arguments.requirePositive("rebalance_delay_millis", rebalanceDelayMillis);
        Arguments.requirePositive("split_votes_per_second", splitVotesPerSecond);
        Arguments.requirePositive("split_lock_count", splitLockCount);
        Arguments.requirePositive("max_shards_per_node", maxShardsPerNode);
        committeeIds = List.copyOf(committeeIds);
    }
}
