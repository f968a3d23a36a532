package org.signonce.ledger.state.lock;

import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.RowIndex;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/**
 * A copy of one lock's state.
 *
 * @param row the lock's row while it is live, otherwise {@link RowIndex#NO_ROW}
 * @param indexInBatch the index of its leaf, or for a certified lock {@link #FIRST_CERTIFIED_INDEX} plus its sequence number
 */
public record LockEntry(
        int row,
        LockTerms terms,
        long amount,
        long createdHeight,
        int indexInBatch,
        SpentCoins spentCoins,
        SpendHistory.Cursor historyCursor,
        LockStatus.State state,
        Annotations annotations)
        implements Encodable {
    public static final int FIRST_CERTIFIED_INDEX = 1 << 30;

    /** Which of the spends whose first input is in this lock may have a {@code SpendAnnotation}. It only saves lookups. */
    public enum Annotations {
        NONE,
        /** Those that are in the list of voided spends, and those whose first input overlaps {@code spentCoins}. */
        LISTED_OR_CONSUMED,
        ANY
    }

    /** Reads a closed lock. */
    public static LockEntry readFrom(ByteReader reader) {
        return new LockEntry(
                RowIndex.NO_ROW,
                LockTerms.readFrom(reader),
                reader.readVarint(),
                reader.readVarint(),
                SnapshotParts.readInt(reader),
                SpentCoins.readFrom(reader),
                SpendHistory.Cursor.readFrom(reader),
                LockStatus.State.fromId(reader.readByte()),
                Annotations.ANY);
    }

    public boolean isCertified() {
        return indexInBatch >= FIRST_CERTIFIED_INDEX;
    }

    public LockStatus toStatus(Hash fundingId, @Nullable LockProof proof) {
        return new LockStatus(
                new Lock(terms, amount, fundingId), proof, spentCoins.ranges(), state, spentCoins.amount());
    }

    public long getUnspentAmount() {
        return amount - spentCoins.amount();
    }

    public boolean isLive() {
        return row != RowIndex.NO_ROW;
    }

    LockEntry toClosed(LockStatus.State finalState) {
        return new LockEntry(
                RowIndex.NO_ROW,
                terms,
                amount,
                createdHeight,
                indexInBatch,
                spentCoins,
                historyCursor,
                finalState,
                Annotations.ANY);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(terms).writeVarint(amount).writeVarint(createdHeight).writeVarint(indexInBatch);
        writer.write(spentCoins).write(historyCursor).writeByte(state.getId());
    }
}
