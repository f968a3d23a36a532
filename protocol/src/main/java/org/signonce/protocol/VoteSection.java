package org.signonce.protocol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;

/** Encodes the votes of a list of spends: each signed root once, with its tree pruned to those spends. */
final class VoteSection {
    private static final int MAX_ROOTS = 1 << 16;

    private VoteSection() {}

    /** The spends that have a vote under one signed root. */
    private static final class References {
        final BitSet leaves = new BitSet();
        final int[] spendIndexByLeaf;

        References(int leafCount) {
            spendIndexByLeaf = new int[leafCount];
        }
    }

    private record Entry(SignedRoot root, References references) {}

    static void write(ByteWriter writer, List<List<Vote>> votesBySpend) {
        List<Entry> entries = groupByRoot(votesBySpend);
        Arguments.requireInRange("signed root count", entries.size(), 0, MAX_ROOTS);
        writer.writeVarint(entries.size());
        for (Entry entry : entries) {
            int[] spendIndexByLeaf = entry.references.spendIndexByLeaf;
            writer.write(entry.root.operator()).write(entry.root.signature());
            entry.root
                    .tree()
                    .writePruned(writer, entry.references.leaves, leaf -> writer.writeVarint(spendIndexByLeaf[leaf]));
        }
    }

    private static List<Entry> groupByRoot(List<List<Vote>> votesBySpend) {
        List<Entry> entries = new ArrayList<>();
        Map<SignedRoot, References> latestByRoot = new HashMap<>();
        for (int spendIndex = 0; spendIndex < votesBySpend.size(); spendIndex++) {
            for (Vote vote : votesBySpend.get(spendIndex)) {
                References references = latestByRoot.get(vote.root());
                // A leaf names one spend, so a spend that is listed twice repeats the root.
                if (references == null || references.leaves.get(vote.leafIndex())) {
                    references = new References(vote.root().tree().getLeafCount());
                    latestByRoot.put(vote.root(), references);
                    entries.add(new Entry(vote.root(), references));
                }
                references.leaves.set(vote.leafIndex());
                references.spendIndexByLeaf[vote.leafIndex()] = spendIndex;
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
        for (int rootIndex = 0; rootIndex < rootCount; rootIndex++) {
            PublicKey operator = PublicKey.readFrom(reader);
            Signature signature = Signature.readFrom(reader);
            votesByLeaf.clear();
            VoteTree tree = VoteTree.readFrom(reader, () -> {
                int spendIndex = reader.readBoundedInt("spend index", spendIds.size() - 1);
                votesByLeaf.add(votesBySpend.get(spendIndex));
                return spendIds.get(spendIndex);
            });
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
