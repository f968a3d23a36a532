package org.signonce.guarantor.store;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;

/**
 * The stored form of a lock: an encoded {@link LockState}, followed by the records that were appended since, each above
 * all earlier ranges. Wallets spend from left to right, so most records are stored without reading the others.
 */
final class LockValue {
    /** A spend ID and three varints, in the state and after it alike. */
    static final int MIN_RECORD_BYTES = Hash.BYTES + 3;

    private LockValue() {}

    /** Writes a record that starts {@code gap} coins above the lock's highest range. */
    static void writeAppendedRecord(ByteWriter writer, long gap, long amount, Hash spendId, long timeSeconds) {
        spendId.writeTo(writer.writeVarint(gap).writeVarint(amount).writeVarint(timeSeconds));
    }

    /** Replaces {@code state} by the value that fills {@code reader}. */
    static void readState(ByteReader reader, LockState state) {
        state.read(reader);
        long end = state.getNextOffset();
        while (reader.getRemaining() > 0) {
            long start = end + reader.readVarint();
            end = start + reader.readVarint();
            long timeSeconds = reader.readVarint();
            state.appendRecord(start, end, Hash.readFrom(reader), getNewestSeconds(state, timeSeconds));
        }
    }

    /** Adds a record that has just arrived, and returns whether {@code state} changed. */
    static boolean addNewestRecord(LockState state, long start, long end, Hash spendId, long timeSeconds) {
        return state.addRecord(start, end, spendId, getNewestSeconds(state, timeSeconds));
    }

    /** A clock that is behind must not make the newest record look like the oldest. */
    private static long getNewestSeconds(LockState state, long timeSeconds) {
        return Math.max(timeSeconds, state.getLastRecordSeconds());
    }
}
