package org.signonce.guarantor.feed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.guarantor.store.SpentPrefix;
import org.signonce.protocol.api.ledger.TreeReceipt;

/**
 * The inputs of the vote trees that this process has signed, until their receipts arrive. A forgotten tree costs only a lookup
 * of its locks.
 */
final class UnsettledTrees {
    /** Covers an outage of the ledger and the backlog after it. */
    static final long MAX_AGE_MILLIS = 1_800_000;

    /** A later receipt may name further leaves for this long, such as those above a gap. The rest have failed. */
    static final long MAX_PARTLY_SETTLED_MILLIS = 60_000;

    /** The map's entry, its key and the object headers. */
    private static final int TREE_OVERHEAD_BYTES = 160;

    private static final int LEAF_INDEX = 0;
    private static final int PARTITION_KEY = 1;
    private static final int ID_HIGH = 2;
    private static final int ID_LOW = 3;
    private static final int END = 4;
    private static final int STRIDE = 5;

    /** @param inputs {@link #STRIDE} words for each input of a leaf without a receipt */
    @SuppressWarnings("ArrayRecordComponent")
    private record Tree(int leafCount, long[] inputs, long expiryMillis) {
        long countBytes() {
            return TREE_OVERHEAD_BYTES + (long) inputs.length * Long.BYTES;
        }
    }

    // Both are in the order of expiry.
    private final SequencedMap<TreeReceipt.TreeId, Tree> withoutReceipt = new LinkedHashMap<>();
    private final SequencedMap<TreeReceipt.TreeId, Tree> partlySettled = new LinkedHashMap<>();
    private final long maxBytes;
    private long heapBytes;

    UnsettledTrees(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** {@code leaves} has the spends of the tree in its order. */
    void addTree(TreeReceipt.TreeId treeId, List<SpendRecord> leaves, long nowMillis) {
        int inputCount = 0;
        for (SpendRecord leaf : leaves) {
            inputCount += leaf.ranges().size();
        }
        long[] inputs = new long[inputCount * STRIDE];
        int base = 0;
        for (int leafIndex = 0; leafIndex < leaves.size(); leafIndex++) {
            List<SpendRecord.Range> ranges = leaves.get(leafIndex).ranges();
            for (int index = 0; index < ranges.size(); index++, base += STRIDE) {
                SpendRecord.Range range = ranges.get(index);
                inputs[base + LEAF_INDEX] = leafIndex;
                inputs[base + PARTITION_KEY] = range.lock().partitionKey();
                inputs[base + ID_HIGH] = range.lock().idHigh();
                inputs[base + ID_LOW] = range.lock().idLow();
                inputs[base + END] = range.end();
            }
        }
        removeTree(treeId);
        putTree(withoutReceipt, treeId, new Tree(leaves.size(), inputs, nowMillis + MAX_AGE_MILLIS));
        removeExpired(nowMillis);
    }

    /** Returns what {@code receipt} states about the locks of its tree, which is nothing if the tree is unknown. */
    List<SpentPrefix> applyReceipt(TreeReceipt receipt, long nowMillis) {
        Tree tree = removeTree(receipt.treeId());
        if (tree == null) {
            return List.of();
        }
        BitSet settledLeaves = receipt.listLeaves(tree.leafCount);
        long[] inputs = tree.inputs;
        List<SpentPrefix> prefixes = new ArrayList<>(inputs.length / STRIDE);
        int keptLength = 0;
        for (int base = 0; base < inputs.length; base += STRIDE) {
            if (settledLeaves.get((int) inputs[base + LEAF_INDEX])) {
                prefixes.add(new SpentPrefix(
                        new LockKey(inputs[base + PARTITION_KEY], inputs[base + ID_HIGH], inputs[base + ID_LOW]),
                        inputs[base + END]));
            } else {
                System.arraycopy(inputs, base, inputs, keptLength, STRIDE);
                keptLength += STRIDE;
            }
        }
        if (keptLength > 0) {
            putTree(
                    partlySettled,
                    receipt.treeId(),
                    new Tree(tree.leafCount, Arrays.copyOf(inputs, keptLength), nowMillis + MAX_PARTLY_SETTLED_MILLIS));
        }
        return prefixes;
    }

    void removeExpired(long nowMillis) {
        for (SequencedMap<TreeReceipt.TreeId, Tree> trees : List.of(partlySettled, withoutReceipt)) {
            while (!trees.isEmpty()
                    && (heapBytes > maxBytes || trees.firstEntry().getValue().expiryMillis <= nowMillis)) {
                heapBytes -= trees.pollFirstEntry().getValue().countBytes();
            }
        }
    }

    long getHeapBytes() {
        return heapBytes;
    }

    private void putTree(SequencedMap<TreeReceipt.TreeId, Tree> trees, TreeReceipt.TreeId treeId, Tree tree) {
        trees.put(treeId, tree);
        heapBytes += tree.countBytes();
    }

    private @Nullable Tree removeTree(TreeReceipt.TreeId treeId) {
        Tree tree = withoutReceipt.remove(treeId);
        tree = tree == null ? partlySettled.remove(treeId) : tree;
        heapBytes -= tree == null ? 0 : tree.countBytes();
        return tree;
    }
}
