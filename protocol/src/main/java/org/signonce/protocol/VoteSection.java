package org.signonce.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;

/** Encodes the votes of a list of spends: each signed root once, with its tree pruned to those spends.
 * Operators that voted for the same batch have equal trees, which are then walked and hashed once. */
final class VoteSection {
    private static final int MAX_ROOTS = 1 << 16;

    private VoteSection() {}

    /** The spends that have a vote under one signed root. */
    private static final class Entry {
        static final int NO_SPEND = -1;

        final SignedRoot root;
        final int[] spendIndexByLeaf;

        Entry(SignedRoot root) {
            this.root = root;
            spendIndexByLeaf = new int[root.tree().getLeafCount()];
            Arrays.fill(spendIndexByLeaf, NO_SPEND);
        }

        boolean hasSameTree(Entry other) {
            return root.tree().equals(other.root.tree()) && Arrays.equals(spendIndexByLeaf, other.spendIndexByLeaf);
        }

        BitSet findLeaves() {
            BitSet leaves = new BitSet(spendIndexByLeaf.length);
            for (int leaf = 0; leaf < spendIndexByLeaf.length; leaf++) {
                leaves.set(leaf, spendIndexByLeaf[leaf] != NO_SPEND);
            }
            return leaves;
        }
    }

    static void write(ByteWriter writer, List<List<Vote>> votesBySpend) {
        List<Entry> entries = groupByRoot(votesBySpend);
        Arguments.requireInRange("signed root count", entries.size(), 0, MAX_ROOTS);
        writer.writeVarint(entries.size());
        Entry previous = null;
        int treeStart = 0;
        int treeLength = 0;
        for (Entry entry : entries) {
            writer.write(entry.root.operator()).write(entry.root.signature());
            if (previous != null && entry.hasSameTree(previous)) {
                writer.writeRaw(writer.getBuffer(), treeStart, treeLength);
            } else {
                treeStart = writer.size();
                entry.root
                        .tree()
                        .writePruned(
                                writer, entry.findLeaves(), leaf -> writer.writeVarint(entry.spendIndexByLeaf[leaf]));
                treeLength = writer.size() - treeStart;
            }
            previous = entry;
        }
    }

    private static List<Entry> groupByRoot(List<List<Vote>> votesBySpend) {
        List<Entry> entries = new ArrayList<>();
        Map<SignedRoot, Entry> latestByRoot = new HashMap<>();
        for (int spendIndex = 0; spendIndex < votesBySpend.size(); spendIndex++) {
            for (Vote vote : votesBySpend.get(spendIndex)) {
                Entry entry = latestByRoot.get(vote.root());
                // A leaf names one spend, so a spend that is listed twice repeats the root.
                if (entry == null || entry.spendIndexByLeaf[vote.leafIndex()] != Entry.NO_SPEND) {
                    entry = new Entry(vote.root());
                    latestByRoot.put(vote.root(), entry);
                    entries.add(entry);
                }
                entry.spendIndexByLeaf[vote.leafIndex()] = spendIndex;
            }
        }
        return entries;
    }

    /** Returns the votes of each spend in {@code spendIds}. */
    static List<List<Vote>> read(ByteReader reader, List<Hash> spendIds) {
        List<List<Vote>> votesBySpend = new ArrayList<>(spendIds.size());
        for (int index = 0; index < spendIds.size(); index++) {
            votesBySpend.add(new ArrayList<>(5));
        }
        List<List<Vote>> votesByLeaf = new ArrayList<>();
        int rootCount = reader.readCount("signed root count", MAX_ROOTS);
        VoteTree tree = null;
        int treeStart = 0;
        int treeLength = 0;
        for (int rootIndex = 0; rootIndex < rootCount; rootIndex++) {
            PublicKey operator = PublicKey.readFrom(reader);
            Signature signature = Signature.readFrom(reader);
            if (tree == null || !reader.skipIfRepeated(treeStart, treeLength)) {
                treeStart = reader.getPosition();
                votesByLeaf.clear();
                tree = VoteTree.readFrom(reader, () -> {
                    int spendIndex = reader.readBoundedInt("spend index", spendIds.size() - 1);
                    votesByLeaf.add(votesBySpend.get(spendIndex));
                    return spendIds.get(spendIndex);
                });
                treeLength = reader.getPosition() - treeStart;
            }
            SignedRoot root = new SignedRoot(operator, tree, signature);
            for (int leafIndex = 0; leafIndex < votesByLeaf.size(); leafIndex++) {
                List<Vote> votes = votesByLeaf.get(leafIndex);
                votes.add(root.getVote(leafIndex));
                Arguments.requireInRange("vote count", votes.size(), 1, Certificate.MAX_VOTES);
            }
        }
        return votesBySpend;
    }
}
