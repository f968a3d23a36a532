package org.signonce.runtime;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * One insert-only interval tree per key, in primitive arrays. The trees are treaps with secret priorities, so an owner
 * cannot slow down queries by the order in which it spends. A module that uses this class declares fastutil itself.
 *
 * <p>Wallets spend from left to right, so nearly every interval lies above all earlier ones of its key. Such an interval only joins
 * a list, and a query for one reads only the table of keys. The list enters the tree when another insertion or query needs it.
 */
public final class IntervalForest {
    /** The longs of a node that the caller may use. */
    public static final int PAYLOAD_LONGS = 3;

    private static final int START = PAYLOAD_LONGS;
    private static final int END = START + 1;
    private static final int SUBTREE_END = START + 2;
    private static final int CHILDREN = START + 3;
    private static final int NODE_LONGS = START + 4;

    /** A node and its share of the table of keys. */
    public static final int NODE_BYTES = NODE_LONGS * Long.BYTES + 32;

    private static final int CHUNK_NODES = 1024;
    private static final int NONE = 0;
    private static final long NODE_MASK = 0xffff_ffffL;

    /** The {@link #SUBTREE_END} of a node in a list. Its {@link #CHILDREN} is the previous node of the list, or the tree's root. */
    private static final long LISTED = -1;

    /** A query for one of the newest intervals, such as a repeated report, leaves the list as it is. */
    private static final int MAX_LIST_STEPS = 16;

    /** Stands for this end and all higher ones. */
    private static final long SATURATED_END = 0xffff_ffffL;

    private final long salt;
    /** The highest end, above the newest node of the list or else the root. */
    private final Long2LongOpenHashMap headsByKey;

    private final List<long[]> chunks = new ArrayList<>();
    private int nodeCount;

    public IntervalForest(long salt, int expectedKeyCount) {
        this.salt = salt;
        this.headsByKey = new Long2LongOpenHashMap(expectedKeyCount);
    }

    /** Adds {@code [start, end)} and returns its node. */
    public int insert(long key, long start, long end) {
        int node = ++nodeCount;
        if (node / CHUNK_NODES == chunks.size()) {
            chunks.add(new long[CHUNK_NODES * NODE_LONGS]);
        }
        set(node, START, start);
        set(node, END, end);
        long head = headsByKey.get(key);
        long highestEnd = Math.max(head >>> 32, Math.min(end, SATURATED_END));
        if (isAboveAll(head, start)) {
            set(node, SUBTREE_END, LISTED);
            set(node, CHILDREN, head & NODE_MASK);
            headsByKey.put(key, highestEnd << 32 | node);
        } else {
            headsByKey.put(key, highestEnd << 32 | insertBelow(buildTree((int) head), link(node, NONE, NONE)));
        }
        return node;
    }

    /** Visits the nodes of {@code key} that overlap {@code [start, end)}. Like an insertion, it may change the forest. */
    public void forEachOverlap(long key, long start, long end, IntConsumer visitor) {
        hasOverlap(key, start, end, node -> {
            visitor.accept(node);
            return false;
        });
    }

    /** Like {@link #forEachOverlap}, but it stops and returns true at the first node that satisfies {@code predicate}. */
    public boolean hasOverlap(long key, long start, long end, IntPredicate predicate) {
        long head = headsByKey.get(key);
        if (isAboveAll(head, start)) {
            return false;
        }
        int node = (int) head;
        for (int stepCount = 0; stepCount < MAX_LIST_STEPS && isListedAbove(node, start); stepCount++) {
            node = (int) get(node, CHILDREN);
        }
        if (isListedAbove(node, start)) {
            head = (head & ~NODE_MASK) | buildTree((int) head);
            headsByKey.put(key, head);
        }
        return visitList((int) head, start, end, predicate);
    }

    private boolean isListedAbove(int node, long offset) {
        return get(node, SUBTREE_END) == LISTED && get(node, END) > offset;
    }

    /** Visits the overlaps in the list that ends with {@code node}, and in the tree below it. */
    private boolean visitList(int node, long start, long end, IntPredicate predicate) {
        if (get(node, SUBTREE_END) != LISTED) {
            return visitOverlaps(node, start, end, predicate);
        }
        return get(node, END) > start
                && (visitList((int) get(node, CHILDREN), start, end, predicate)
                        || (get(node, START) < end && predicate.test(node)));
    }

    private static boolean isAboveAll(long head, long start) {
        return head >>> 32 <= Math.min(start, SATURATED_END - 1);
    }

    /** Moves the list that ends with {@code head} into its tree, and returns the root. */
    private int buildTree(int head) {
        int root = head;
        while (get(root, SUBTREE_END) == LISTED) {
            root = (int) get(root, CHILDREN);
        }
        int firstRoot = root;
        for (int node = head; node != firstRoot; ) {
            int previous = (int) get(node, CHILDREN);
            root = insertBelow(root, link(node, NONE, NONE));
            node = previous;
        }
        return root;
    }

    public int getKeyCount() {
        return headsByKey.size();
    }

    public int getNodeCount() {
        return nodeCount;
    }

    public long get(int node, int field) {
        return chunks.get(node / CHUNK_NODES)[node % CHUNK_NODES * NODE_LONGS + field];
    }

    public void set(int node, int field, long value) {
        chunks.get(node / CHUNK_NODES)[node % CHUNK_NODES * NODE_LONGS + field] = value;
    }

    private boolean visitOverlaps(int root, long start, long end, IntPredicate predicate) {
        for (int node = root; node != NONE && get(node, SUBTREE_END) > start; node = getRight(node)) {
            if (visitOverlaps(getLeft(node), start, end, predicate)) {
                return true;
            }
            if (get(node, START) >= end) {
                return false;
            }
            if (get(node, END) > start && predicate.test(node)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the root of the subtree after the insertion. */
    private int insertBelow(int root, int node) {
        if (root == NONE) {
            return node;
        }
        if (get(node, START) < get(root, START)) {
            int left = insertBelow(getLeft(root), node);
            return getPriority(left) > getPriority(root)
                    ? link(left, getLeft(left), link(root, getRight(left), getRight(root)))
                    : link(root, left, getRight(root));
        }
        int right = insertBelow(getRight(root), node);
        return getPriority(right) > getPriority(root)
                ? link(right, link(root, getLeft(root), getLeft(right)), getRight(right))
                : link(root, getLeft(root), right);
    }

    /** Node 0 is never written, so an absent child's subtree ends at 0. */
    private int link(int node, int left, int right) {
        set(node, CHILDREN, (long) left << 32 | right);
        set(node, SUBTREE_END, Math.max(get(node, END), Math.max(get(left, SUBTREE_END), get(right, SUBTREE_END))));
        return node;
    }

    private int getLeft(int node) {
        return (int) (get(node, CHILDREN) >>> 32);
    }

    private int getRight(int node) {
        return (int) get(node, CHILDREN);
    }

    private long getPriority(int node) {
        return HashCommon.murmurHash3(node + salt);
    }
}
