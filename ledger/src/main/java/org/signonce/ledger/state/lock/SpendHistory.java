package org.signonce.ledger.state.lock;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.HistorySource;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.Input;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.OverlapMethods;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * Finds, on disk, the settled spends that consumed a range of a lock. Memory holds only a fixed-size {@link Cursor} per
 * lock.
 *
 * <p>Each lock has a copy-on-write B+ tree of its spent ranges, keyed by offset. A leaf is a chain of blobs from newest
 * to oldest, so adding to it reads nothing. The rightmost leaf is in the cursor instead of the tree: a wallet that spends
 * from left to right touches the tree once per full leaf, and any other order costs logarithmic time.
 */
public final class SpendHistory {
    public static final int LEAF_CAPACITY = 16;
    private static final int NODE_CAPACITY = 16;

    /**
     * One input of a settled spend, and the certificate's location in the log.
     *
     * @param voters the members with a valid vote in the certificate, or none under rules version 1
     */
    public record SpentRange(
            Hash spendId,
            long offset,
            long amount,
            Decision decision,
            long logPosition,
            int bundleIndex,
            MemberSet voters)
            implements Encodable {
        /** The mask shares a varint with the index, so a record of the first release decodes with a mask of 0. */
        private static final int BUNDLE_INDEX_BITS = 16;

        /** Set in the index if the mask has more than 31 bits, and follows in a field of its own. */
        private static final int SEPARATE_MASK_FLAG = 1 << (BUNDLE_INDEX_BITS - 1);

        public static SpentRange readFrom(ByteReader reader) {
            Hash spendId = Hash.readFrom(reader);
            long offset = reader.readVarint();
            long amount = reader.readVarint();
            Decision decision = Decision.readFrom(reader);
            long logPosition = reader.readVarint();
            long indexAndMask = reader.readVarint();
            return new SpentRange(
                    spendId,
                    offset,
                    amount,
                    decision,
                    logPosition,
                    (int) (indexAndMask & (SEPARATE_MASK_FLAG - 1)),
                    (indexAndMask & SEPARATE_MASK_FLAG) == 0
                            ? new MemberSet(indexAndMask >>> BUNDLE_INDEX_BITS)
                            : MemberSet.readFrom(reader));
        }

        /** Returns whether the location is that of a release instead of a certificate. */
        public boolean isReleased() {
            return spendId.equals(Statement.RELEASED);
        }

        /** Settled ranges are disjoint, so no other overlaps {@code range} if this returns true. */
        public boolean isRecordOf(OverlapMethods.VotedRange range) {
            return spendId.equals(range.spendId())
                    && offset == range.input().offset()
                    && amount == range.input().amount();
        }

        public long end() {
            return offset + amount;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(spendId).writeVarint(offset).writeVarint(amount).write(decision);
            writer.writeVarint(logPosition);
            if ((voters.bits() & Integer.MAX_VALUE) == voters.bits()) {
                writer.writeVarint((voters.bits() << BUNDLE_INDEX_BITS) | bundleIndex);
            } else {
                writer.writeVarint(SEPARATE_MASK_FLAG | bundleIndex).write(voters);
            }
        }
    }

    /**
     * A leaf or an inner node.
     *
     * @param start the lowest offset in the subtree, or 0 for the leftmost subtree
     * @param rangeCount the ranges in a leaf; {@link #INNER} for an inner node
     */
    public record Subtree(long start, long pointer, int rangeCount) implements Encodable {
        private static final int INNER = 255;

        static Subtree readFrom(ByteReader reader) {
            return new Subtree(reader.readVarint(), reader.readVarint(), reader.readByte());
        }

        public static Subtree unpack(long start, long pointerAndCount) {
            return new Subtree(start, pointerAndCount >>> Byte.SIZE, (int) (pointerAndCount & 0xff));
        }

        public long packPointerAndCount() {
            return pointer << Byte.SIZE | rangeCount;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(start).writeVarint(pointer).writeByte(rangeCount);
        }
    }

    /** @param rootPointer the inner node above all leaves but {@code lastLeaf}, or the null pointer */
    public record Cursor(Subtree lastLeaf, long rootPointer) implements Encodable {
        static Cursor readFrom(ByteReader reader) {
            return new Cursor(Subtree.readFrom(reader), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(lastLeaf).writeVarint(rootPointer);
        }
    }

    private final NetworkId networkId;
    private final HistoryFile history;
    private final ByteWriter scratch = new ByteWriter();

    public SpendHistory(NetworkId networkId, HistoryFile history) {
        this.networkId = networkId;
        this.history = history;
    }

    /**
     * Adds a range that overlaps no earlier one.
     *
     * @param isRightmost whether the range lies above all earlier ones
     */
    public Cursor add(Cursor cursor, SpentRange range, boolean isRightmost) {
        Subtree lastLeaf = cursor.lastLeaf();
        if (range.offset() < lastLeaf.start()) {
            return new Cursor(
                    lastLeaf, replaceLeaf(cursor.rootPointer(), range.offset(), leaf -> addToLeaf(leaf, range)));
        }
        List<Subtree> leaves = isRightmost && lastLeaf.rangeCount() == LEAF_CAPACITY
                ? List.of(lastLeaf, writeLeaf(range.offset(), List.of(range)))
                : addToLeaf(lastLeaf, range);
        return new Cursor(
                leaves.getLast(),
                leaves.size() == 1 ? cursor.rootPointer() : appendLeaf(cursor.rootPointer(), leaves.getFirst()));
    }

    /** Returns up to {@code maxCount} ranges that overlap {@code input}, from the rightmost leaves. */
    public List<SpentRange> findOverlaps(Cursor cursor, Input input, int maxCount) {
        return history.lookUp(source -> {
            List<SpentRange> found = new ArrayList<>();
            searchSubtrees(
                    source,
                    List.of(new Subtree(0, cursor.rootPointer(), Subtree.INNER), cursor.lastLeaf()),
                    input,
                    maxCount,
                    found);
            return found;
        });
    }

    /** Returns the end of the highest range, or 0. */
    public long findHighestEnd(Cursor cursor) {
        return history.lookUp(source -> {
            List<SpentRange> ranges = new ArrayList<>();
            visitLeaf(source::readBlob, cursor.lastLeaf(), ranges::add);
            return ranges.stream().mapToLong(SpentRange::end).max().orElse(0);
        });
    }

    /** Loads what {@link #add} reads for {@code rangeCount} ranges in a row, of which each is rightmost. */
    public void prefetchAppends(Cursor cursor, int rangeCount) {
        if (cursor.lastLeaf().rangeCount() + rangeCount > LEAF_CAPACITY
                && cursor.rootPointer() != HistoryFile.NULL_POINTER) {
            history.lookUp(source -> findLeaf(source, cursor.rootPointer(), Long.MAX_VALUE));
        }
    }

    /** Returns whether {@link #add} of {@code rangeCount} ranges from {@code offset} on reads nothing. That holds for most taps and their returns. */
    public static boolean fitsLastLeaf(Cursor cursor, long offset, int rangeCount) {
        return offset >= cursor.lastLeaf().start() && cursor.lastLeaf().rangeCount() + rangeCount <= LEAF_CAPACITY;
    }

    /** Loads what {@link #add} reads for a range at {@code offset}, which is one of at most {@code rangeCount} that are added in any order. */
    public void prefetchInsertion(Cursor cursor, long offset, int rangeCount) {
        history.lookUp(source -> {
            // Only the split of a leaf reads its ranges, and only that of the last one the path to its predecessor.
            if (cursor.rootPointer() != HistoryFile.NULL_POINTER
                    && cursor.lastLeaf().rangeCount() + rangeCount > LEAF_CAPACITY) {
                findLeaf(source, cursor.rootPointer(), Long.MAX_VALUE);
            }
            Subtree leaf = offset < cursor.lastLeaf().start()
                    ? findLeaf(source, cursor.rootPointer(), offset)
                    : cursor.lastLeaf();
            if (leaf.rangeCount() + rangeCount > LEAF_CAPACITY) {
                visitLeaf(source::readBlob, leaf, _ -> true);
            }
            return leaf;
        });
    }

    private Subtree findLeaf(HistorySource source, long rootPointer, long offset) {
        Subtree subtree = new Subtree(0, rootPointer, Subtree.INNER);
        while (subtree.rangeCount() == Subtree.INNER) {
            List<Subtree> children = decodeChildren(source.readBlob(subtree.pointer()));
            subtree = children.get(findChildIndex(children, offset));
        }
        return subtree;
    }

    private void searchSubtrees(
            HistorySource source, List<Subtree> subtrees, Input input, int maxCount, List<SpentRange> found) {
        for (int index = findChildIndex(subtrees, input.end() - 1); index >= 0 && found.size() < maxCount; index--) {
            Subtree subtree = subtrees.get(index);
            if (subtree.rangeCount() == Subtree.INNER) {
                searchSubtrees(source, decodeChildren(source.readBlob(subtree.pointer())), input, maxCount, found);
            } else {
                visitLeaf(source::readBlob, subtree, range -> {
                    if (range.offset() < input.end() && input.offset() < range.end()) {
                        found.add(range);
                    }
                    return found.size() < maxCount;
                });
            }
            if (subtree.start() <= input.offset()) {
                return;
            }
        }
    }

    /** Returns the leaf with {@code range} added, or its two halves if it was full. */
    private List<Subtree> addToLeaf(Subtree leaf, SpentRange range) {
        if (leaf.rangeCount() < LEAF_CAPACITY) {
            long pointer =
                    history.append(scratch.reset().writeVarint(leaf.pointer()).write(range));
            return List.of(new Subtree(leaf.start(), pointer, leaf.rangeCount() + 1));
        }
        List<SpentRange> ranges = new ArrayList<>(List.of(range));
        visitLeaf(history::read, leaf, ranges::add);
        ranges.sort(Comparator.comparingLong(SpentRange::offset));
        List<SpentRange> upperHalf = ranges.subList(ranges.size() / 2, ranges.size());
        return List.of(
                writeLeaf(leaf.start(), ranges.subList(0, ranges.size() / 2)),
                writeLeaf(upperHalf.getFirst().offset(), upperHalf));
    }

    private long appendLeaf(long rootPointer, Subtree leaf) {
        return rootPointer == HistoryFile.NULL_POINTER
                ? writeNode(List.of(leaf)).pointer()
                : replaceLeaf(rootPointer, leaf.start(), predecessor -> List.of(predecessor, leaf));
    }

    /** Replaces the leaf that covers {@code offset} by one or two leaves, and returns the new root. */
    private long replaceLeaf(long rootPointer, long offset, Function<Subtree, List<Subtree>> replacement) {
        List<Subtree> roots = copyPath(new Subtree(0, rootPointer, Subtree.INNER), offset, replacement);
        return (roots.size() == 1 ? roots.getFirst() : writeNode(roots)).pointer();
    }

    private List<Subtree> copyPath(Subtree subtree, long offset, Function<Subtree, List<Subtree>> replacement) {
        if (subtree.rangeCount() != Subtree.INNER) {
            return replacement.apply(subtree);
        }
        List<Subtree> children = new ArrayList<>(decodeChildren(history.read(subtree.pointer())));
        int index = findChildIndex(children, offset);
        children.addAll(index, copyPath(children.remove(index), offset, replacement));
        int middle = children.size() / 2;
        return children.size() <= NODE_CAPACITY
                ? List.of(writeNode(children))
                : List.of(writeNode(children.subList(0, middle)), writeNode(children.subList(middle, children.size())));
    }

    /** Returns the index of the last subtree that starts at or below {@code offset}, or -1. */
    private static int findChildIndex(List<Subtree> subtrees, long offset) {
        int index = subtrees.size() - 1;
        while (index >= 0 && subtrees.get(index).start() > offset) {
            index--;
        }
        return index;
    }

    /** Passes the leaf's ranges to {@code visitor}, newest blob first, until it returns false. */
    private void visitLeaf(LongFunction<byte[]> blobReader, Subtree leaf, Predicate<SpentRange> visitor) {
        long pointer = leaf.pointer();
        while (pointer != HistoryFile.NULL_POINTER) {
            ByteReader reader = new ByteReader(networkId, blobReader.apply(pointer));
            pointer = reader.readVarint();
            while (reader.getRemaining() > 0) {
                if (!visitor.test(SpentRange.readFrom(reader))) {
                    return;
                }
            }
        }
    }

    private List<Subtree> decodeChildren(byte[] blob) {
        return SnapshotParts.readAll(new ByteReader(networkId, blob), Subtree::readFrom);
    }

    private Subtree writeLeaf(long start, List<SpentRange> ranges) {
        scratch.reset().writeVarint(HistoryFile.NULL_POINTER);
        ranges.forEach(scratch::write);
        return new Subtree(start, history.append(scratch), ranges.size());
    }

    private Subtree writeNode(List<Subtree> children) {
        return new Subtree(
                children.getFirst().start(), history.append(scratch.reset().writeList(children)), Subtree.INNER);
    }
}
