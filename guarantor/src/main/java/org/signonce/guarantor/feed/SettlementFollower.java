package org.signonce.guarantor.feed;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.member.LockSettler;
import org.signonce.guarantor.member.ReplicaSet;
import org.signonce.guarantor.member.ShardPrimary;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.guarantor.store.SpentPrefix;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.ledger.SettlementFeedMethods;
import org.signonce.protocol.api.ledger.SettlementFeedPage;
import org.signonce.protocol.api.ledger.SettlementFeedQuery;
import org.signonce.protocol.api.ledger.TreeReceipt;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.CallResult;

/**
 * Reads the ledger's settlement feed for each shard of which this process is the primary. A receipt tells the table which coins
 * are spent, so that a sweep coalesces their records without a lookup. No vote waits for the feed, and nothing in it can permit one.
 */
public final class SettlementFollower {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

    /** The work for a second of a busy shard, in one step, would delay its votes. */
    private static final int INPUTS_PER_STEP = 512;

    private static final Duration NEXT_PAGE_DELAY = Duration.ofMillis(2);

    /** With a heap of 5 GiB, the trees of two minutes at 20,000 votes a second fit in this fraction of the table's limit. */
    private static final int TABLE_SHARE_DIVISOR = 32;

    private final Environment environment;
    private final NetworkDirectory directory;
    private final PublicKey operator;
    private final RecordTable table;
    private final ReplicaSet replicas;
    private final LockSettler settler;
    private final UnsettledTrees trees;
    private final Counter inputCounter;

    public SettlementFollower(
            Environment environment,
            GuarantorConfig config,
            NetworkDirectory directory,
            PublicKey operator,
            LockStore store,
            ReplicaSet replicas) {
        this.environment = environment;
        this.directory = directory;
        this.operator = operator;
        this.table = store.getTable();
        this.replicas = replicas;
        this.settler = new LockSettler(environment, config, directory, store, replicas);
        this.trees = new UnsettledTrees(config.maxTableBytes() / TABLE_SHARE_DIVISOR);
        this.inputCounter = environment
                .getMetrics()
                .getCounter(
                        "signonce_guarantor_receipted_inputs_total",
                        "Inputs of voted spends that a receipt of the ledger has shown as spent.");
    }

    public void start() {
        replicas.addPrimaryListener(primary -> streamPartitions(
                        directory, primary.getConfiguration().range())
                .forEach(partition -> schedulePoll(primary, partition, 0, POLL_INTERVAL)));
        environment
                .getMetrics()
                .registerGauge(
                        "signonce_guarantor_unsettled_tree_bytes",
                        "Memory of the signed trees that await a receipt of the ledger.",
                        () -> (double) trees.getHeapBytes());
    }

    /** Remembers that this process has signed {@code root}, whose tree has {@code leaves} in this order. */
    public void addSignedTree(Hash root, List<SpendRecord> leaves) {
        trees.addTree(TreeReceipt.TreeId.of(root), leaves, environment.getMonotonicMillis());
    }

    /** Returns the ledger partitions that may hold locks of {@code keys}. */
    static IntStream streamPartitions(NetworkDirectory directory, KeyRange keys) {
        int partitionCount = directory.ledgerPartitions().size();
        return partitionCount > 0
                        && PartitionKey.getCommitteeId(keys.start()) == PartitionKey.getCommitteeId(keys.end() - 1)
                ? IntStream.rangeClosed(
                        directory.getLedgerPartitionIndex(keys.start()),
                        directory.getLedgerPartitionIndex(keys.end() - 1))
                : IntStream.range(0, partitionCount);
    }

    private void schedulePoll(ShardPrimary primary, int partition, long cursor, Duration delay) {
        environment.schedule(delay, () -> {
            trees.removeExpired(environment.getMonotonicMillis());
            if (!primary.isSealed()) {
                poll(primary, partition, cursor);
            }
        });
    }

    private void poll(ShardPrimary primary, int partition, long cursor) {
        environment
                .getNetwork()
                .call(
                        directory.ledgerPartitions().get(partition).primary(),
                        SettlementFeedMethods.READ_SETTLEMENT_FEED,
                        new SettlementFeedQuery(
                                operator, primary.getConfiguration().range(), cursor),
                        POLL_TIMEOUT,
                        result -> {
                            if (result instanceof CallResult.Success<SettlementFeedPage>(SettlementFeedPage page)) {
                                handlePage(primary, partition, page);
                            } else {
                                schedulePoll(primary, partition, cursor, POLL_INTERVAL);
                            }
                        });
    }

    private void handlePage(ShardPrimary primary, int partition, SettlementFeedPage page) {
        settler.closeLocks(primary.getConfiguration(), page.closedLocks());
        applyReceipts(
                page.receipts().iterator(),
                () -> schedulePoll(
                        primary, partition, page.cursor(), page.hasMore() ? NEXT_PAGE_DELAY : POLL_INTERVAL));
    }

    private void applyReceipts(Iterator<TreeReceipt> receipts, Runnable onApplied) {
        int inputCount = 0;
        while (receipts.hasNext() && inputCount < INPUTS_PER_STEP) {
            List<SpentPrefix> prefixes = trees.applyReceipt(receipts.next(), environment.getMonotonicMillis());
            table.addSpentPrefixes(prefixes);
            inputCount += prefixes.size();
        }
        inputCounter.add(inputCount);
        if (receipts.hasNext()) {
            environment.executeInBackground(() -> applyReceipts(receipts, onApplied));
        } else {
            onApplied.run();
        }
    }
}
