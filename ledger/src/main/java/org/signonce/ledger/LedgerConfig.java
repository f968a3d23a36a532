package org.signonce.ledger;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.BlockFile;
import org.signonce.ledger.state.query.PartitionView;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.Operation;

/**
 * The tuning of a ledger node. A missing key, or 0, selects its default.
 *
 * @param claimWindowMillis the ledger time from the first claim against a bond until it pays; by default slightly
 *     more than the accept margin, within which every accepted certificate reaches the ledger. Only partition 0 uses it.
 * @param maxBacklogBytes submissions are refused as overloaded while this many bytes wait for a receipt
 * @param snapshotIntervalBytes the least log growth between snapshots; a larger state raises it to its own size
 * @param indexBucketCount has no effect; configurations of earlier releases may contain it
 * @param reversalWindowMillis the least ledger time for which a payment stays reserved in its payee's account; by
 *     default the accept margin. A change applies to the payments of later batches.
 * @param genesisMinBond the minimum bond of a new network, which the issuer stakes for each genesis operator; 0 is valid.
 *     Only partition 0 uses it, at its first start.
 * @param genesisAcquirers the acquirers that a new network registers. Only partition 0 uses them, at its first start.
 * @param archiveDirectory an existing directory for old history; a relative path starts at the data directory
 * @param localHistoryBytes how much of the log, and of each derived stream, stays out of the archive
 * @param archiveFileBytes the size of the files of history on a new disk
 * @param maxMerchantAccounts registrations of further accounts are refused; by default, as many as fit a quarter of the heap
 */
public record LedgerConfig(
        long claimWindowMillis,
        long maxBacklogBytes,
        long snapshotIntervalBytes,
        int indexBucketCount,
        long reversalWindowMillis,
        @Nullable Long genesisMinBond,
        @Nullable List<Operation.RegisterAcquirer> genesisAcquirers,
        @Nullable String archiveDirectory,
        long localHistoryBytes,
        long archiveFileBytes,
        long maxMerchantAccounts) {
    public static final long DEFAULT_GENESIS_MIN_BOND = 1_000_000;

    /** Keeps the stakes of all genesis operators far below the limit of the money supply. */
    private static final long MAX_GENESIS_MIN_BOND = 1_000_000_000_000L;

    public LedgerConfig {
        Arguments.requireNonNegative("max_merchant_accounts", maxMerchantAccounts);
        if (maxMerchantAccounts == 0) {
            maxMerchantAccounts = Runtime.getRuntime().maxMemory() / 4 / PartitionView.MERCHANT_ACCOUNT_BYTES;
        }
        genesisAcquirers = genesisAcquirers == null ? List.of() : List.copyOf(genesisAcquirers);
        genesisMinBond = Objects.requireNonNullElse(genesisMinBond, DEFAULT_GENESIS_MIN_BOND);
        Arguments.requireInRange("genesis_min_bond", genesisMinBond, 0, MAX_GENESIS_MIN_BOND);
        Arguments.requireInRange("reversal_window_millis", reversalWindowMillis, 0, Long.MAX_VALUE / 4);
        Arguments.requireNonNegative("claim_window_millis", claimWindowMillis);
        Arguments.requireNonNegative("max_backlog_bytes", maxBacklogBytes);
        Arguments.requireNonNegative("snapshot_interval_bytes", snapshotIntervalBytes);
        Arguments.requireNonNegative("local_history_bytes", localHistoryBytes);
        Arguments.requireInRange("archive_file_bytes", archiveFileBytes, 0, 1 << 30);
        if (archiveFileBytes % BlockFile.BLOCK_BYTES != 0) {
            throw new IllegalArgumentException("archive_file_bytes must be a multiple of %d, got %d"
                    .formatted(BlockFile.BLOCK_BYTES, archiveFileBytes));
        }
        maxBacklogBytes = maxBacklogBytes == 0 ? 16 << 20 : maxBacklogBytes;
        snapshotIntervalBytes = snapshotIntervalBytes == 0 ? 128 << 20 : snapshotIntervalBytes;
        localHistoryBytes = localHistoryBytes == 0 ? 4L << 30 : localHistoryBytes;
        archiveFileBytes = archiveFileBytes == 0 ? 128 << 20 : archiveFileBytes;
    }

    /** Selects the default reversal window and minimum bond. */
    public LedgerConfig(
            long claimWindowMillis, long maxBacklogBytes, long snapshotIntervalBytes, int indexBucketCount) {
        this(claimWindowMillis, maxBacklogBytes, snapshotIntervalBytes, indexBucketCount, 0, null, null, null, 0, 0, 0);
    }

    public static LedgerConfig createDefault() {
        return new LedgerConfig(0, 0, 0, 0);
    }

    /**
     * The default lets no early claim drain a bond before a timely certificate arrives. Ledger time can run 5% fast, the
     * first claim can arrive at the end of its batch, and a bond pays before it receives the claims of the closing batch.
     */
    long resolveClaimWindowMillis(NetworkParameters parameters) {
        long marginMillis = parameters.acceptMarginMillis();
        return claimWindowMillis == 0
                ? marginMillis + Math.ceilDiv(marginMillis, 20) + 2 * parameters.batchIntervalMillis()
                : claimWindowMillis;
    }

    long resolveReversalWindowMillis(NetworkParameters parameters) {
        return reversalWindowMillis == 0 ? parameters.acceptMarginMillis() : reversalWindowMillis;
    }
}
