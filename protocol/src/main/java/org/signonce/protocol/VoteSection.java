package org.signonce.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;

/**
 * Encodes the votes of a list of spends: each signed root once, with its tree pruned to those spends. Operators that voted
 * for the same batch have equal trees, which are then walked and hashed once. The compact form also stores them once.
 */
final class VoteSection {
    static final int MAX_ROOTS = 1 << 16;

    private VoteSection() {}

    /** The spends that have a vote under each of {@code roots}. */
    private static final class Entry {
        static final int NO_SPEND = -1;

        final VoteTree tree;
        final List<SignedRoot> roots;
        final int[] spendIndexByLeaf;

        Entry(VoteTree tree, List<SignedRoot> roots) {
            this.tree = tree;
            this.roots = new ArrayList<>(roots);
            spendIndexByLeaf = new int[tree.getLeafCount()];
            Arrays.fill(spendIndexByLeaf, NO_SPEND);
        }

        boolean canAddLeaves(Entry other) {
            return tree.equals(other.tree)
                    && IntStream.range(0, spendIndexByLeaf.length)
                            .allMatch(leaf ->
                                    spendIndexByLeaf[leaf] == NO_SPEND || other.spendIndexByLeaf[leaf] == NO_SPEND);
        }

        void addLeaves(Entry other) {
            Arrays.setAll(spendIndexByLeaf, leaf -> Math.max(spendIndexByLeaf[leaf], other.spendIndexByLeaf[leaf]));
        }

        boolean hasSameTree(Entry other) {
            return tree.equals(other.tree) && Arrays.equals(spendIndexByLeaf, other.spendIndexByLeaf);
        }
    }

    /** Collects the entries of a message in the order of their first votes. */
    private static final class EntryCollector {
        final List<Entry> entries = new ArrayList<>();
        /** The key is a {@link SignedTree} or a {@link SignedRoot}. */
        final IdentityHashMap<Object, Entry> latestBySigners = new IdentityHashMap<>();

        void addVotes(List<Vote> votes, int spendIndex) {
            if (votes instanceof VoteList shared) {
                shared.forEachLeaf((signed, leaf) -> addLeaf(signed, signed.tree(), signed.roots(), leaf, spendIndex));
            } else {
                for (Vote vote : votes) {
                    addLeaf(vote.root(), vote.root().tree(), List.of(vote.root()), vote.leafIndex(), spendIndex);
                }
            }
        }

        private void addLeaf(Object signers, VoteTree tree, List<SignedRoot> roots, int leafIndex, int spendIndex) {
            Entry entry = latestBySigners.get(signers);
            // A leaf names one spend, so a spend that is listed twice repeats the root.
            if (entry == null || entry.spendIndexByLeaf[leafIndex] != Entry.NO_SPEND) {
                entry = new Entry(tree, roots);
                latestBySigners.put(signers, entry);
                entries.add(entry);
            }
            entry.spendIndexByLeaf[leafIndex] = spendIndex;
        }
    }

    /** Returns the entries of {@code votesBySpend}, of which adjacent ones with the same tree and spends are merged. */
    private static List<Entry> groupByTree(List<List<Vote>> votesBySpend) {
        var collector = new EntryCollector();
        for (int spendIndex = 0; spendIndex < votesBySpend.size(); spendIndex++) {
            collector.addVotes(votesBySpend.get(spendIndex), spendIndex);
        }
        List<Entry> merged = new ArrayList<>();
        for (Entry entry : mergeByRoot(collector.entries)) {
            if (!merged.isEmpty() && merged.getLast().hasSameTree(entry)) {
                merged.getLast().roots.addAll(entry.roots);
            } else {
                merged.add(entry);
            }
        }
        Arguments.requireInRange("signed root count", countRoots(merged), 0, MAX_ROOTS);
        return merged;
    }

    /** Joins the entries of each root that is in several {@link SignedTree}s, so that its signature is stored and verified once. */
    private static List<Entry> mergeByRoot(List<Entry> entries) {
        if (entries.size() < 2) {
            return entries;
        }
        Map<SignedRoot, List<Entry>> entriesByRoot = new LinkedHashMap<>();
        for (Entry entry : entries) {
            entry.roots.forEach(root ->
                    entriesByRoot.computeIfAbsent(root, _ -> new ArrayList<>()).add(entry));
        }
        Map<List<Entry>, List<SignedRoot>> rootsByEntries = new LinkedHashMap<>();
        entriesByRoot.forEach((root, parts) ->
                rootsByEntries.computeIfAbsent(parts, _ -> new ArrayList<>()).add(root));
        List<Entry> merged = new ArrayList<>();
        rootsByEntries.forEach((parts, roots) -> {
            Entry joined = null;
            for (Entry part : parts) {
                if (joined == null || !joined.canAddLeaves(part)) {
                    joined = new Entry(part.tree, roots);
                    merged.add(joined);
                }
                joined.addLeaves(part);
            }
        });
        return merged;
    }

    private static int countRoots(List<Entry> entries) {
        return entries.stream().mapToInt(entry -> entry.roots.size()).sum();
    }

    static void write(ByteWriter writer, List<List<Vote>> votesBySpend) {
        List<Entry> entries = groupByTree(votesBySpend);
        writer.writeVarint(countRoots(entries));
        for (Entry entry : entries) {
            int treeStart = 0;
            int treeLength = 0;
            for (SignedRoot root : entry.roots) {
                writer.write(root.operator()).write(root.signature());
                if (treeLength > 0) {
                    writer.writeRaw(writer.getBuffer(), treeStart, treeLength);
                } else {
                    treeStart = writer.size();
                    entry.tree.writePruned(writer, entry.spendIndexByLeaf, /* hasRuns= */ false);
                    treeLength = writer.size() - treeStart;
                }
            }
        }
    }

    static void writeCompact(ByteWriter writer, List<List<Vote>> votesBySpend) {
        List<Entry> entries = groupByTree(votesBySpend);
        Map<PublicKey, Integer> operatorIndexes = new LinkedHashMap<>();
        for (Entry entry : entries) {
            entry.roots.forEach(root -> operatorIndexes.putIfAbsent(root.operator(), operatorIndexes.size()));
        }
        writer.writeList(List.copyOf(operatorIndexes.keySet())).writeVarint(entries.size());
        for (Entry entry : entries) {
            writer.writeVarint(entry.roots.size());
            for (SignedRoot root : entry.roots) {
                writer.writeVarint(operatorIndexes.getOrDefault(root.operator(), -1))
                        .write(root.signature());
            }
            entry.tree.writePruned(writer, entry.spendIndexByLeaf, /* hasRuns= */ true);
        }
    }

    /** Returns the votes of each spend in {@code spendIds}. */
    static List<List<Vote>> read(ByteReader reader, List<Hash> spendIds) {
        var decoder = new VoteDecoder(spendIds, /* hasRuns= */ false);
        int rootCount = reader.readCount("signed root count", MAX_ROOTS);
        List<Signer> signers = new ArrayList<>();
        int treeStart = 0;
        int treeLength = 0;
        VoteTree tree = null;
        for (int rootIndex = 0; rootIndex < rootCount; rootIndex++) {
            var signer = new Signer(PublicKey.readFrom(reader), Signature.readFrom(reader));
            if (tree == null || !reader.skipIfRepeated(treeStart, treeLength)) {
                if (tree != null) {
                    decoder.addVotes(tree, signers);
                    signers.clear();
                }
                treeStart = reader.getPosition();
                tree = decoder.readTree(reader);
                treeLength = reader.getPosition() - treeStart;
            }
            signers.add(signer);
        }
        if (tree != null) {
            decoder.addVotes(tree, signers);
        }
        return decoder.votesBySpend;
    }

    /** Like {@link #read}, for the output of {@link #writeCompact}. */
    static List<List<Vote>> readCompact(ByteReader reader, List<Hash> spendIds) {
        var decoder = new VoteDecoder(spendIds, /* hasRuns= */ true);
        List<PublicKey> operators = reader.readList("operator count", MAX_ROOTS, PublicKey::readFrom);
        int treeCount = reader.readCount("tree count", MAX_ROOTS);
        int rootCount = 0;
        for (int treeIndex = 0; treeIndex < treeCount; treeIndex++) {
            List<Signer> signers = reader.readList(
                    "signer count",
                    MAX_ROOTS - rootCount,
                    _ -> new Signer(
                            operators.get(reader.readBoundedInt("operator index", operators.size() - 1)),
                            Signature.readFrom(reader)));
            rootCount += signers.size();
            decoder.addVotes(decoder.readTree(reader), signers);
        }
        return decoder.votesBySpend;
    }

    private record Signer(PublicKey operator, Signature signature) {}

    private static final class VoteDecoder {
        final List<Hash> spendIds;
        final boolean hasRuns;
        final List<List<Vote>> votesBySpend;
        /** The spend of each leaf of the tree that was read last. */
        int[] spendIndexes = new int[16];

        int leafCount;

        VoteDecoder(List<Hash> spendIds, boolean hasRuns) {
            this.spendIds = spendIds;
            this.hasRuns = hasRuns;
            votesBySpend = new ArrayList<>(Collections.nCopies(spendIds.size(), List.of()));
        }

        VoteTree readTree(ByteReader reader) {
            leafCount = 0;
            return VoteTree.readFrom(reader, spendIds, hasRuns, spendIndex -> {
                if (leafCount == spendIndexes.length) {
                    spendIndexes = Arrays.copyOf(spendIndexes, 4 * leafCount);
                }
                spendIndexes[leafCount++] = spendIndex;
            });
        }

        /** Requires that {@code tree} was read last. */
        void addVotes(VoteTree tree, List<Signer> signers) {
            var signedTree = new SignedTree(
                    tree,
                    signers.stream()
                            .map(signer -> new SignedRoot(signer.operator, tree, signer.signature))
                            .toList());
            for (int leaf = 0; leaf < leafCount; leaf++) {
                votesBySpend.set(
                        spendIndexes[leaf], VoteList.append(votesBySpend.get(spendIndexes[leaf]), signedTree, leaf));
            }
        }
    }
}
