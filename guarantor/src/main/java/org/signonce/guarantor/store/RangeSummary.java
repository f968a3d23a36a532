package org.signonce.guarantor.store;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Totals over the locks of a key range whose fallback time is at least {@code floorMillis}. They are maintained apart
 * from the export path, so they detect a copy that omits a lock or a record.
 *
 * @param coveredAmount the sum of the recorded amounts, modulo 2^64
 */
public record RangeSummary(long floorMillis, long lockCount, long coveredAmount) implements Encodable {
    public static RangeSummary readFrom(ByteReader reader) {
        return new RangeSummary(reader.readVarint(), reader.readVarint(), reader.readLong());
    }

    /** Returns whether these totals are those of a table that may contain all of {@code source}. */
    public boolean covers(RangeSummary source) {
        return lockCount >= source.lockCount && coveredAmount - source.coveredAmount >= 0;
    }

    RangeSummary plus(long addedLockCount, long addedAmount) {
        return new RangeSummary(floorMillis, lockCount + addedLockCount, coveredAmount + addedAmount);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(floorMillis).writeVarint(lockCount).writeLong(coveredAmount);
    }
}
