package org.signonce.client.guarantor;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.signonce.protocol.Payment;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** The vote tree of some payments of a {@link VoteBatch}. Operators that vote for the same payments share one instance. */
public final class BatchTree {
    private final BitSet indexes;
    private final VoteTree tree;
    private final int[] leafIndexes;

    /** The {@link KnownLocks} bits of the operators that have voted for this tree. */
    long voterBits;

    BatchTree(NetworkId networkId, List<Payment> payments, BitSet indexes) {
        this.indexes = indexes;
        this.leafIndexes = new int[indexes.length()];
        List<Hash> spendIds = new ArrayList<>(indexes.cardinality());
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            leafIndexes[index] = spendIds.size();
            spendIds.add(payments.get(index).id());
        }
        this.tree = VoteTree.build(networkId, spendIds);
    }

    /** Returns the batch indexes of the leaves. The set must not be modified. */
    public BitSet getIndexes() {
        return indexes;
    }

    public VoteTree getTree() {
        return tree;
    }

    /** Returns the leaf of the payment at {@code batchIndex}, which must be in {@link #getIndexes}. */
    public int getLeafIndex(int batchIndex) {
        return leafIndexes[batchIndex];
    }
}
