package org.signonce.ledger.service;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Input;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Spend;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.api.ledger.TreeReceipt;
import org.signonce.runtime.Environment;

/**
 * Adds the receipts of settled certificates to the {@link SettlementFeed}. A receipt states that its locks are spent from coin 0, so
 * the leaves of a tree that lie above a gap get a second receipt when all their gaps have closed. The retry of a failed tap is such
 * a leaf, and every operator would otherwise look up its lock.
 */
final class ReceiptPublisher {
    private static final long RECHECK_MILLIS = 4_000;

    /** After a minute, the guarantors look the locks up. */
    private static final int MAX_RECHECKS = 14;

    /** About 30 MB. */
    private static final int MAX_WAITING_INPUTS = 1 << 18;

    private static final int INPUTS_PER_STEP = 2_048;
    private static final Duration STEP_INTERVAL = Duration.ofMillis(50);

    /** @param inputs from the first one on whose lock is not yet spent up to its end */
    private record WaitingReceipt(
            long dueMillis, int recheckCount, KeyRange keys, TreeReceipt receipt, List<Input> inputs) {}

    private final Environment environment;
    private final Partition partition;
    private final SettlementFeed feed;
    private final ArrayDeque<WaitingReceipt> waitingReceipts = new ArrayDeque<>();
    private int waitingInputCount;
    private boolean isScheduled;

    ReceiptPublisher(Environment environment, Partition partition, SettlementFeed feed) {
        this.environment = environment;
        this.partition = partition;
        this.feed = feed;
    }

    /** Takes applied {@code certificates} whose locks are spent from coin 0 to the ends of their inputs. */
    void publishReceipts(List<Certificate> certificates) {
        groupLeaves(certificates)
                .forEach(
                        (tree, leaves) -> publishWhenCommitted(leaves.getKeys(), TreeReceipt.of(tree, leaves.indexes)));
    }

    /** Takes applied {@code certificates} that have an input above an unspent coin. */
    void deferReceipts(List<Certificate> certificates) {
        long dueMillis = environment.getMonotonicMillis() + RECHECK_MILLIS;
        groupLeaves(certificates).forEach((tree, leaves) -> {
            if (waitingInputCount < MAX_WAITING_INPUTS) {
                List<Input> inputs = leaves.spends.stream()
                        .flatMap(spend -> spend.inputs().stream())
                        .toList();
                addWaiting(new WaitingReceipt(
                        dueMillis, 1, leaves.getKeys(), TreeReceipt.of(tree, leaves.indexes), inputs));
            }
        });
        scheduleStep();
    }

    private void addWaiting(WaitingReceipt waiting) {
        waitingReceipts.add(waiting);
        waitingInputCount += waiting.inputs.size();
    }

    private void scheduleStep() {
        if (!isScheduled && !waitingReceipts.isEmpty()) {
            isScheduled = true;
            long delayMillis = waitingReceipts.element().dueMillis - environment.getMonotonicMillis();
            environment.schedule(Duration.ofMillis(Math.max(0, delayMillis)).plus(STEP_INTERVAL), this::runStep);
        }
    }

    private void runStep() {
        long nowMillis = environment.getMonotonicMillis();
        int inputCount = 0;
        while (inputCount < INPUTS_PER_STEP
                && !waitingReceipts.isEmpty()
                && waitingReceipts.element().dueMillis <= nowMillis) {
            WaitingReceipt waiting = waitingReceipts.remove();
            inputCount += waiting.inputs.size();
            waitingInputCount -= waiting.inputs.size();
            List<Input> remaining = waiting.inputs.stream()
                    .dropWhile(input -> partition.getView().getSpentPrefixEnd(input.lockId()) >= input.end())
                    .toList();
            if (remaining.isEmpty()) {
                publishWhenCommitted(waiting.keys, waiting.receipt);
            } else if (waiting.recheckCount < MAX_RECHECKS) {
                addWaiting(new WaitingReceipt(
                        nowMillis + RECHECK_MILLIS,
                        waiting.recheckCount + 1,
                        waiting.keys,
                        waiting.receipt,
                        remaining));
            }
        }
        isScheduled = false;
        scheduleStep();
    }

    private void publishWhenCommitted(KeyRange keys, TreeReceipt receipt) {
        partition.getLog().awaitCommitted(() -> feed.addReceipt(environment.getMonotonicMillis(), keys, receipt));
    }

    private static Map<VoteTree, SettledLeaves> groupLeaves(List<Certificate> certificates) {
        Map<VoteTree, SettledLeaves> leavesByTree = new LinkedHashMap<>();
        for (Certificate certificate : certificates) {
            Spend spend = certificate.spend();
            certificate.forEachLeaf((tree, leafIndex) -> leavesByTree
                    .computeIfAbsent(tree, _ -> new SettledLeaves(spend.partitionKey()))
                    .addLeaf(leafIndex, spend));
        }
        return leavesByTree;
    }

    /** Holds only leaves of the first one's committee, because only that committee's operators may read the receipt. */
    private static final class SettledLeaves {
        final BitSet indexes = new BitSet();
        final List<Spend> spends = new ArrayList<>();
        long minKey;
        long maxKey;

        SettledLeaves(long firstKey) {
            minKey = firstKey;
            maxKey = firstKey;
        }

        void addLeaf(int leafIndex, Spend spend) {
            long partitionKey = spend.partitionKey();
            if (!indexes.get(leafIndex)
                    && PartitionKey.getCommitteeId(partitionKey) == PartitionKey.getCommitteeId(minKey)) {
                indexes.set(leafIndex);
                spends.add(spend);
                minKey = Math.min(minKey, partitionKey);
                maxKey = Math.max(maxKey, partitionKey);
            }
        }

        KeyRange getKeys() {
            return new KeyRange(minKey, maxKey + 1);
        }
    }
}
