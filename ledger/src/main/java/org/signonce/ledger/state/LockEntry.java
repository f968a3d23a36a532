package org.signonce.ledger.state;

import org.signonce.ledger.store.RowIndex;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * A copy of one lock's state.
 *
 * @param row the lock's row while it is live, otherwise {@link RowIndex#NO_ROW}
 * @param hasSpendAnnotations whether a spend whose first input is this lock may have a {@link SpendAnnotation}
 */
record LockEntry(
        int row,
        LockTerms terms,
        long amount,
        long createdHeight,
        int leafIndex,
        SpentCoins spentCoins,
        SpendHistory.Cursor historyCursor,
        LockStatus.State state,
        boolean hasSpendAnnotations)
        implements Encodable {
    /** Reads a closed lock. */
    static LockEntry readFrom(ByteReader reader) {
        return new LockEntry(
                RowIndex.NO_ROW,
                LockTerms.readFrom(reader),
                reader.readVarint(),
                reader.readVarint(),
                SnapshotParts.readInt(reader),
                SpentCoins.readFrom(reader),
                SpendHistory.Cursor.readFrom(reader),
                LockStatus.State.fromId(reader.readByte()),
                true);
    }

    boolean isLive() {
        return row != RowIndex.NO_ROW;
    }

    LockEntry toClosed(LockStatus.State finalState) {
        return new LockEntry(
                RowIndex.NO_ROW, terms, amount, createdHeight, leafIndex, spentCoins, historyCursor, finalState, true);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(terms).writeVarint(amount).writeVarint(createdHeight).writeVarint(leafIndex);
        writer.write(spentCoins).write(historyCursor).writeByte(state.getId());
    }
}
