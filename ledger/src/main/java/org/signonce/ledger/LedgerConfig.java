package org.signonce.ledger;

import org.signonce.protocol.Arguments;
import org.signonce.protocol.NetworkParameters;

/**
 * The tuning of a ledger node. A missing key, or 0, selects its default.
 *
 * @param claimWindowMillis the ledger time from the first claim against a bond until it pays; by default the accept
 *     margin, within which every accepted certificate reaches the ledger. Only partition 0 uses it.
 * @param maxBacklogBytes submissions are refused as overloaded while this many bytes wait for a receipt
 * @param snapshotIntervalBytes the least log growth between snapshots; a larger state raises it to its own size
 * @param indexBucketCount the buckets, at 8 bytes each, of the on-disk index of operations and closed locks; a change
 *     takes effect when the state is rebuilt from the log
 */
public record LedgerConfig(
        long claimWindowMillis, long maxBacklogBytes, long snapshotIntervalBytes, int indexBucketCount) {
    public LedgerConfig {
        Arguments.requireNonNegative("claim_window_millis", claimWindowMillis);
        Arguments.requireNonNegative("max_backlog_bytes", maxBacklogBytes);
        Arguments.requireNonNegative("snapshot_interval_bytes", snapshotIntervalBytes);
        Arguments.requireNonNegative("index_bucket_count", indexBucketCount);
        maxBacklogBytes = maxBacklogBytes == 0 ? 16 << 20 : maxBacklogBytes;
        snapshotIntervalBytes = snapshotIntervalBytes == 0 ? 128 << 20 : snapshotIntervalBytes;
        indexBucketCount = indexBucketCount == 0 ? 1 << 22 : indexBucketCount;
    }

    public static LedgerConfig createDefault() {
        return new LedgerConfig(0, 0, 0, 0);
    }

    long resolveClaimWindowMillis(NetworkParameters parameters) {
        return claimWindowMillis == 0 ? parameters.acceptMarginMillis() : claimWindowMillis;
    }
}
