package org.signonce.ledger.state.hold;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.signonce.ledger.store.LongTable;
import org.signonce.ledger.store.RowIndex;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;

/**
 * The open holds of one partition. The rows of one expiry height form a doubly linked list, so that a capture frees all memory of its
 * hold in constant time. The spend itself is in the history, and only an expiry reads it.
 */
final class HoldTable {
    private static final int SPEND_ID = 0;
    private static final int SPEND_POINTER = 4;

    /** 0 in a free row. */
    private static final int EXPIRY_HEIGHT = 5;

    /** The previous row in the upper half and the next one in the lower. The free rows are chained through the latter. */
    private static final int LINKS = 6;

    private final LongTable table = new LongTable(LINKS + 1);
    private final RowIndex rowsById;
    private final TreeMap<Long, Integer> firstRowsByExpiryHeight = new TreeMap<>();
    private int rowCount;
    private int firstFreeRow = RowIndex.NO_ROW;
    private int openCount;

    HoldTable(long hashSeed) {
        rowsById = new RowIndex(hashSeed);
    }

    int getOpenCount() {
        return openCount;
    }

    int findRow(Hash spendId) {
        return rowsById.find(
                rowsById.computeKeyHash(spendId),
                row -> table.getHash(row, SPEND_ID).equals(spendId));
    }

    long getSpendPointer(int row) {
        return table.get(row, SPEND_POINTER);
    }

    long getExpiryHeight(int row) {
        return table.get(row, EXPIRY_HEIGHT);
    }

    /** Returns up to {@code maxCount} rows that expire in batch {@code height}. */
    List<Integer> listDueRows(long height, int maxCount) {
        List<Integer> rows = new ArrayList<>();
        int row = firstRowsByExpiryHeight.getOrDefault(height, RowIndex.NO_ROW);
        for (; row != RowIndex.NO_ROW && rows.size() < maxCount; row = getNextRow(row)) {
            rows.add(row);
        }
        return rows;
    }

    void addHold(Hash spendId, long spendPointer, long expiryHeight) {
        int row = firstFreeRow;
        if (row == RowIndex.NO_ROW) {
            row = rowCount++;
        } else {
            firstFreeRow = getNextRow(row);
        }
        table.setHash(row, SPEND_ID, spendId);
        table.set(row, SPEND_POINTER, spendPointer);
        rowsById.add(rowsById.computeKeyHash(spendId), row);
        linkRow(row, expiryHeight);
        openCount++;
    }

    void postponeExpiry(int row, long expiryHeight) {
        unlinkRow(row);
        linkRow(row, expiryHeight);
    }

    void removeHold(int row) {
        rowsById.remove(rowsById.computeKeyHash(table.getHash(row, SPEND_ID)), row);
        unlinkRow(row);
        table.set(row, EXPIRY_HEIGHT, 0);
        setLinks(row, RowIndex.NO_ROW, firstFreeRow);
        firstFreeRow = row;
        openCount--;
    }

    LongTable getTable() {
        return table;
    }

    void save(ByteWriter writer) {
        writer.writeVarint(rowCount).writeInt(firstFreeRow);
    }

    /** Requires that the table is restored, and rebuilds the indexes from it. */
    void restore(ByteReader reader) {
        rowCount = SnapshotParts.readInt(reader);
        firstFreeRow = reader.readInt();
        for (int row = 0; row < rowCount; row++) {
            if (getExpiryHeight(row) != 0) {
                openCount++;
                if (getPreviousRow(row) == RowIndex.NO_ROW) {
                    firstRowsByExpiryHeight.put(getExpiryHeight(row), row);
                }
            }
        }
        rowsById.addAll(
                rowCount,
                row -> getExpiryHeight(row) != 0,
                row -> rowsById.computeKeyHash(table.getHash(row, SPEND_ID)));
    }

    private void linkRow(int row, long expiryHeight) {
        int nextRow = Objects.requireNonNullElse(firstRowsByExpiryHeight.put(expiryHeight, row), RowIndex.NO_ROW);
        table.set(row, EXPIRY_HEIGHT, expiryHeight);
        setLinks(row, RowIndex.NO_ROW, nextRow);
        if (nextRow != RowIndex.NO_ROW) {
            setLinks(nextRow, row, getNextRow(nextRow));
        }
    }

    private void unlinkRow(int row) {
        int previousRow = getPreviousRow(row);
        int nextRow = getNextRow(row);
        if (nextRow != RowIndex.NO_ROW) {
            setLinks(nextRow, previousRow, getNextRow(nextRow));
        }
        if (previousRow != RowIndex.NO_ROW) {
            setLinks(previousRow, getPreviousRow(previousRow), nextRow);
        } else if (nextRow != RowIndex.NO_ROW) {
            firstRowsByExpiryHeight.put(getExpiryHeight(row), nextRow);
        } else {
            firstRowsByExpiryHeight.remove(getExpiryHeight(row));
        }
    }

    private int getPreviousRow(int row) {
        return (int) (table.get(row, LINKS) >> Integer.SIZE);
    }

    private int getNextRow(int row) {
        return (int) table.get(row, LINKS);
    }

    private void setLinks(int row, int previousRow, int nextRow) {
        table.set(row, LINKS, (long) previousRow << Integer.SIZE | Integer.toUnsignedLong(nextRow));
    }
}
