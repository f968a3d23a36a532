package org.signonce.ledger.state.lock;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.ledger.store.LongTable;
import org.signonce.ledger.store.RowIndex;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The locks of one partition. A live lock takes one row of 17 words and a slot in each of two indexes; a lock that is
 * fully spent or reclaimed moves to the history index and frees them.
 */
public final class LockTable {
    // Columns of definitions, which change only when a row is reused. A snapshot rarely has to copy them.
    private static final int ID = 0;
    private static final int OWNER = 4;
    private static final int AMOUNT = 8;
    private static final int FALLBACK_TIME = 9;
    private static final int COMMITTEE_AND_LEAF = 10;
    private static final int DEFINITION_COLUMNS = 11;

    // Columns of states.
    private static final int SPENT_PREFIX = 0;
    private static final int LEAF_POINTER_AND_COUNT = 1;
    private static final int LEAF_START = 2;
    private static final int ROOT_POINTER = 3;
    private static final int HEIGHT_AND_FLAGS = 4;
    /** The previous and next lock of the same owner; in a free row, the next free row. */
    private static final int LINKS = 5;

    private static final int STATE_COLUMNS = 6;

    private static final int LIVE = 1;
    private static final int RECLAIM_QUEUED = 2;

    // See LockEntry.Annotations. Release 0.4.0 knows only the first of these.
    private static final int HAS_ANY_ANNOTATIONS = 4;
    private static final int HAS_LISTED_OR_CONSUMED_ANNOTATIONS = 128;

    private static final long FRAGMENTED = -1;

    public static final long UNKNOWN_END = FRAGMENTED;

    private final LongTable definitions = new LongTable(DEFINITION_COLUMNS);
    private final LongTable states = new LongTable(STATE_COLUMNS);
    private final RowIndex rowsById;
    private final RowIndex firstRowsByOwner;
    private final HistoryIndex historyIndex;
    private final Consumer<PublicKey> onFunded;

    /** The spent coins of the locks whose {@link #SPENT_PREFIX} is {@link #FRAGMENTED}. */
    private final Int2ObjectOpenHashMap<SpentCoins> fragmentedCoins = new Int2ObjectOpenHashMap<>();

    /**
     * For a row with annotations, an offset that exceeds those of the annotated spends. It is in no snapshot, so it
     * is absent if the row had one before this process started. It only saves lookups, and affects no decision.
     */
    private final Int2LongOpenHashMap annotationBounds = new Int2LongOpenHashMap();

    private IntConsumer onAdded = _ -> {};
    private int rowCount;
    private int firstFreeRow = RowIndex.NO_ROW;
    private int liveCount;
    private int queuedReclaimCount;
    private long unspentTotal;

    /** @param onFunded receives the owner of each new lock */
    public LockTable(HistoryIndex historyIndex, long hashSeed, Consumer<PublicKey> onFunded) {
        this.onFunded = onFunded;
        this.historyIndex = historyIndex;
        rowsById = new RowIndex(hashSeed);
        firstRowsByOwner = new RowIndex(hashSeed);
    }

    /** {@code listener} receives the row of each new lock. */
    void setAddListener(IntConsumer listener) {
        onAdded = listener;
    }

    public int getLiveCount() {
        return liveCount;
    }

    public int getQueuedReclaimCount() {
        return queuedReclaimCount;
    }

    public long getUnspentTotal() {
        return unspentTotal;
    }

    public void add(Hash lockId, Lock lock, long createdHeight, int indexInBatch) {
        int row = firstFreeRow;
        if (row == RowIndex.NO_ROW) {
            row = rowCount++;
        } else {
            firstFreeRow = getNextRow(row);
        }
        definitions.setHash(row, ID, lockId);
        definitions.setHash(row, OWNER, lock.owner().point());
        definitions.set(row, AMOUNT, lock.amount());
        definitions.set(row, FALLBACK_TIME, lock.fallbackTimeMillis());
        definitions.set(row, COMMITTEE_AND_LEAF, (long) lock.committeeId() << 32 | indexInBatch);
        states.set(row, HEIGHT_AND_FLAGS, createdHeight << 8 | LIVE);
        rowsById.add(lockId.word0(), row);
        linkToOwner(row, lock.owner());
        liveCount++;
        unspentTotal += lock.amount();
        onFunded.accept(lock.owner());
        onAdded.accept(row);
    }

    /** Returns {@link #findRow} of each of {@code inputs}, and loads the rows into the CPU cache with overlapping misses. */
    public int[] findRows(List<Input> inputs) {
        long[] keyHashes = new long[inputs.size()];
        Arrays.setAll(keyHashes, index -> inputs.get(index).lockId().word0());
        int[] rows = prefetchRows(keyHashes);
        for (int index = 0; index < rows.length; index++) {
            Hash lockId = inputs.get(index).lockId();
            if (rows[index] != RowIndex.NO_ROW && !getId(rows[index]).equals(lockId)) {
                rows[index] = findRow(lockId);
            }
        }
        return rows;
    }

    /** Returns the live or closed lock with this ID, or null. */
    public @Nullable LockEntry find(Hash lockId) {
        int row = findRow(lockId);
        return row == RowIndex.NO_ROW
                ? historyIndex.find(HistoryIndex.Kind.CLOSED_LOCK, lockId, LockEntry::readFrom)
                : getEntry(row);
    }

    /** Returns null if {@code lock} also refers to another lock, because a guarantor would delete the records of both. */
    public @Nullable LockEntry findClosed(LockReference lock) {
        if (findSpentCoins(lock) != null
                || historyIndex.isPrefixAmbiguous(HistoryIndex.Kind.CLOSED_LOCK, lock.idWord0(), lock.idWord1())) {
            return null;
        }
        LockEntry entry = historyIndex.findByPrefix(
                HistoryIndex.Kind.CLOSED_LOCK, lock.idWord0(), lock.idWord1(), LockEntry::readFrom);
        return entry != null && isNamedCommittee(entry.terms().committeeId(), lock) ? entry : null;
    }

    public int findRow(Hash lockId) {
        return rowsById.find(lockId.word0(), row -> getId(row).equals(lockId));
    }

    /** Returns null unless {@code lock} is live. */
    public @Nullable SpentCoins findSpentCoins(LockReference lock) {
        int row = rowsById.find(
                lock.idWord0(),
                candidate -> definitions.get(candidate, ID) == lock.idWord0()
                        && definitions.get(candidate, ID + 1) == lock.idWord1());
        return row != RowIndex.NO_ROW && isNamedCommittee(getCommitteeId(row), lock) ? getSpentCoins(row) : null;
    }

    /** Loads the rows of the locks whose IDs start with {@code idWords} into the CPU cache, and returns the likely row of each. */
    public int[] prefetchRows(long[] idWords) {
        int[] rows = rowsById.findCandidates(idWords);
        definitions.prefetchRows(rows);
        states.prefetchRows(rows);
        return rows;
    }

    /** Saves a series of lookups of {@code lockIds} most of its time, which is cache misses. */
    public void prefetchLocks(Stream<Hash> lockIds) {
        prefetchRows(lockIds.mapToLong(Hash::word0).toArray());
    }

    private int getCommitteeId(int row) {
        return (int) (definitions.get(row, COMMITTEE_AND_LEAF) >>> 32);
    }

    /** See {@code PartitionView.getSpentPrefixEnd}. */
    public long getSpentPrefixEnd(Hash lockId) {
        int row = findRow(lockId);
        if (row == RowIndex.NO_ROW) {
            return Long.MAX_VALUE;
        }
        if (states.get(row, SPENT_PREFIX) != FRAGMENTED) {
            return states.get(row, SPENT_PREFIX);
        }
        SpentCoins coins = fragmentedCoins.get(row);
        return coins.isExact() && coins.ranges().getStart(0) == 0
                ? coins.ranges().getEnd(0)
                : 0;
    }

    /** Access control checks only the committee that {@code lock} names. */
    private static boolean isNamedCommittee(int committeeId, LockReference lock) {
        return committeeId == PartitionKey.getCommitteeId(lock.partitionKey());
    }

    /** Returns the first of an owner's live locks; {@link #getNextRow} returns the others. */
    public int findFirstRow(PublicKey owner) {
        return firstRowsByOwner.find(
                firstRowsByOwner.computeKeyHash(owner.point()),
                row -> definitions.getHash(row, OWNER).equals(owner.point()));
    }

    public int getNextRow(int row) {
        return (int) states.get(row, LINKS);
    }

    public long getFallbackTimeMillis(int row) {
        return definitions.get(row, FALLBACK_TIME);
    }

    /** Returns the rows of all live locks of {@code owner}. */
    public IntStream streamRows(PublicKey owner) {
        return IntStream.iterate(findFirstRow(owner), row -> row != RowIndex.NO_ROW, this::getNextRow);
    }

    PublicKey getOwner(int row) {
        return new PublicKey(definitions.getHash(row, OWNER));
    }

    public Hash getId(int row) {
        return definitions.getHash(row, ID);
    }

    boolean isReclaimQueued(int row) {
        return hasFlag(row, RECLAIM_QUEUED);
    }

    public LockEntry getEntry(int row) {
        long committeeAndLeaf = definitions.get(row, COMMITTEE_AND_LEAF);
        return new LockEntry(
                row,
                new LockTerms(
                        new PublicKey(definitions.getHash(row, OWNER)),
                        (int) (committeeAndLeaf >>> 32),
                        definitions.get(row, FALLBACK_TIME)),
                definitions.get(row, AMOUNT),
                states.get(row, HEIGHT_AND_FLAGS) >>> 8,
                (int) committeeAndLeaf,
                getSpentCoins(row),
                readCursor(states, row),
                isReclaimQueued(row) ? LockStatus.State.RECLAIM_QUEUED : LockStatus.State.OPEN,
                getAnnotations(row));
    }

    /** Returns whether only the history can tell if a spend whose first input is {@code input}, and that is not listed, has an annotation. */
    public boolean mayHaveStoredAnnotation(int row, Input input) {
        return switch (row == RowIndex.NO_ROW ? null : getAnnotations(row)) {
            case null -> true;
            case NONE -> false;
            case LISTED_OR_CONSUMED -> overlapsSpentCoins(row, input) && input.offset() < getAnnotationBound(row);
            case ANY -> input.offset() < getAnnotationBound(row);
        };
    }

    /** Returns false only if no coin of {@code input} is consumed in the live lock at {@code row}. */
    public boolean overlapsSpentCoins(int row, Input input) {
        long spentPrefix = states.get(row, SPENT_PREFIX);
        return spentPrefix == FRAGMENTED
                ? fragmentedCoins.get(row).ranges().overlaps(input.offset(), input.end())
                : input.offset() < spentPrefix;
    }

    public LockEntry.Annotations getAnnotations(int row) {
        if (hasFlag(row, HAS_ANY_ANNOTATIONS)) {
            return LockEntry.Annotations.ANY;
        }
        return hasFlag(row, HAS_LISTED_OR_CONSUMED_ANNOTATIONS)
                ? LockEntry.Annotations.LISTED_OR_CONSUMED
                : LockEntry.Annotations.NONE;
    }

    private long getAnnotationBound(int row) {
        return getAnnotations(row) == LockEntry.Annotations.NONE
                ? 0
                : annotationBounds.getOrDefault(row, Long.MAX_VALUE);
    }

    /** Returns an offset from which all coins of the live lock at {@code row} are unspent. */
    public long getSpentEnd(int row) {
        long spentPrefix = states.get(row, SPENT_PREFIX);
        return spentPrefix == FRAGMENTED ? fragmentedCoins.get(row).ranges().getHighestEnd() : spentPrefix;
    }

    public SpendHistory.Cursor getCursor(int row) {
        return readCursor(states, row);
    }

    public static Hash readId(LongTable definitions, int row) {
        return definitions.getHash(row, ID);
    }

    public static boolean isLive(LongTable states, int row) {
        return (states.get(row, HEIGHT_AND_FLAGS) & LIVE) != 0;
    }

    /** Returns the end of the consumed coins if they are a prefix of the lock, and otherwise {@link #UNKNOWN_END}. */
    public static long readConsumedEnd(LongTable states, int row) {
        return states.get(row, SPENT_PREFIX);
    }

    /** That of a free row has no ranges. */
    public static SpendHistory.Cursor readCursor(LongTable states, int row) {
        return new SpendHistory.Cursor(
                SpendHistory.Subtree.unpack(states.get(row, LEAF_START), states.get(row, LEAF_POINTER_AND_COUNT)),
                states.get(row, ROOT_POINTER));
    }

    /** Marks the coins of {@code input} as spent in the live lock {@code entry}, and closes it if none remain. */
    public void spend(LockEntry entry, Input input, SpendHistory.Cursor cursor) {
        int row = entry.row();
        SpentCoins spentCoins = entry.spentCoins().add(input);
        if (spentCoins.isPrefix()) {
            if (states.get(row, SPENT_PREFIX) == FRAGMENTED) {
                fragmentedCoins.remove(row);
            }
            states.set(row, SPENT_PREFIX, spentCoins.amount());
        } else {
            fragmentedCoins.put(row, spentCoins);
            states.set(row, SPENT_PREFIX, FRAGMENTED);
        }
        SpendHistory.Subtree lastLeaf = cursor.lastLeaf();
        states.set(row, LEAF_POINTER_AND_COUNT, lastLeaf.packPointerAndCount());
        states.set(row, LEAF_START, lastLeaf.start());
        states.set(row, ROOT_POINTER, cursor.rootPointer());
        unspentTotal -= input.amount();
        if (states.get(row, SPENT_PREFIX) == entry.amount()) {
            close(getEntry(row), LockStatus.State.FULLY_SPENT);
        }
    }

    void markReclaimQueued(int row) {
        setFlag(row, RECLAIM_QUEUED);
        queuedReclaimCount++;
    }

    /** Notes that a spend whose first input starts at {@code offset} of the lock at {@code row} has an annotation. */
    public void markSpendAnnotation(int row, long offset, boolean isListedOrConsumed) {
        annotationBounds.put(row, Math.max(getAnnotationBound(row), offset + 1));
        setFlag(row, isListedOrConsumed ? HAS_LISTED_OR_CONSUMED_ANNOTATIONS : HAS_ANY_ANNOTATIONS);
    }

    /** Moves a live lock to the history index and returns its unspent amount. */
    long close(LockEntry entry, LockStatus.State finalState) {
        int row = entry.row();
        historyIndex.put(HistoryIndex.Kind.CLOSED_LOCK, getId(row), entry.toClosed(finalState));
        rowsById.remove(definitions.get(row, ID), row);
        unlinkFromOwner(row);
        fragmentedCoins.remove(row);
        annotationBounds.remove(row);
        queuedReclaimCount -= isReclaimQueued(row) ? 1 : 0;
        for (int column = 0; column < STATE_COLUMNS; column++) {
            states.set(row, column, 0);
        }
        setLinks(row, RowIndex.NO_ROW, firstFreeRow);
        firstFreeRow = row;
        liveCount--;
        long unspentAmount = entry.getUnspentAmount();
        unspentTotal -= unspentAmount;
        return unspentAmount;
    }

    public List<LongTable> getTables() {
        return List.of(definitions, states);
    }

    public void save(ByteWriter writer) {
        writer.writeVarint(rowCount)
                .writeInt(firstFreeRow)
                .writeVarint(unspentTotal)
                .writeVarint(fragmentedCoins.size());
        fragmentedCoins
                .int2ObjectEntrySet()
                .fastForEach(entry -> writer.writeVarint(entry.getIntKey()).write(entry.getValue()));
    }

    /** Requires that the tables are restored, and rebuilds the indexes from them. */
    public void restore(ByteReader reader) {
        rowCount = SnapshotParts.readInt(reader);
        firstFreeRow = reader.readInt();
        unspentTotal = reader.readVarint();
        int fragmentedCount = SnapshotParts.readInt(reader);
        // Without its final capacity, the map would receive its keys in hash order and degrade to quadratic time.
        fragmentedCoins.ensureCapacity(fragmentedCount);
        for (int index = 0; index < fragmentedCount; index++) {
            fragmentedCoins.put(SnapshotParts.readInt(reader), SpentCoins.readFrom(reader));
        }
        for (int row = 0; row < rowCount; row++) {
            if (hasFlag(row, LIVE)) {
                liveCount++;
                queuedReclaimCount += isReclaimQueued(row) ? 1 : 0;
            }
        }
        rowsById.addAll(rowCount, row -> hasFlag(row, LIVE), row -> definitions.get(row, ID));
        firstRowsByOwner.addAll(
                rowCount, row -> hasFlag(row, LIVE) && getPreviousRow(row) == RowIndex.NO_ROW, this::computeOwnerHash);
    }

    private SpentCoins getSpentCoins(int row) {
        long spentPrefix = states.get(row, SPENT_PREFIX);
        return spentPrefix == FRAGMENTED ? fragmentedCoins.get(row) : SpentCoins.ofPrefix(spentPrefix);
    }

    /** Inserts the row in second position, which leaves the owner index unchanged. */
    private void linkToOwner(int row, PublicKey owner) {
        int firstRow = findFirstRow(owner);
        if (firstRow == RowIndex.NO_ROW) {
            setLinks(row, RowIndex.NO_ROW, RowIndex.NO_ROW);
            firstRowsByOwner.add(firstRowsByOwner.computeKeyHash(owner.point()), row);
            return;
        }
        int nextRow = getNextRow(firstRow);
        setLinks(row, firstRow, nextRow);
        setLinks(firstRow, RowIndex.NO_ROW, row);
        if (nextRow != RowIndex.NO_ROW) {
            setLinks(nextRow, row, getNextRow(nextRow));
        }
    }

    private void unlinkFromOwner(int row) {
        int previousRow = getPreviousRow(row);
        int nextRow = getNextRow(row);
        if (nextRow != RowIndex.NO_ROW) {
            setLinks(nextRow, previousRow, getNextRow(nextRow));
        }
        if (previousRow != RowIndex.NO_ROW) {
            setLinks(previousRow, getPreviousRow(previousRow), nextRow);
            return;
        }
        firstRowsByOwner.remove(computeOwnerHash(row), row);
        if (nextRow != RowIndex.NO_ROW) {
            firstRowsByOwner.add(computeOwnerHash(row), nextRow);
        }
    }

    private long computeOwnerHash(int row) {
        return firstRowsByOwner.computeKeyHash(definitions.getHash(row, OWNER));
    }

    private int getPreviousRow(int row) {
        return (int) (states.get(row, LINKS) >> 32);
    }

    private void setLinks(int row, int previousRow, int nextRow) {
        states.set(row, LINKS, (long) previousRow << 32 | Integer.toUnsignedLong(nextRow));
    }

    private boolean hasFlag(int row, int flag) {
        return (states.get(row, HEIGHT_AND_FLAGS) & flag) != 0;
    }

    private void setFlag(int row, int flag) {
        states.set(row, HEIGHT_AND_FLAGS, states.get(row, HEIGHT_AND_FLAGS) | flag);
    }
}
