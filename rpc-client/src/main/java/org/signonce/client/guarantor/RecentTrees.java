package org.signonce.client.guarantor;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** The newest vote trees. Operators usually vote for the same list of spends, whose tree is then hashed once. Thread-safe. */
final class RecentTrees {
    private static final int CAPACITY = 16;

    private final NetworkId networkId;
    private final Deque<VoteTree> trees = new ArrayDeque<>();

    RecentTrees(NetworkId networkId) {
        this.networkId = networkId;
    }

    synchronized VoteTree getOrBuildTree(List<Hash> spendIds) {
        for (VoteTree tree : trees) {
            if (tree.hasLeaves(spendIds)) {
                return tree;
            }
        }
        if (trees.size() == CAPACITY) {
            trees.removeLast();
        }
        trees.addFirst(VoteTree.build(networkId, spendIds));
        return trees.getFirst();
    }
}
