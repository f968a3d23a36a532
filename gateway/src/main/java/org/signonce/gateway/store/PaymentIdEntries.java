package org.signonce.gateway.store;

import java.util.Arrays;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;

/**
 * A list of payment IDs, each with its spend.
 *
 * @param keysAndValues each {@linkplain Fingerprints#computeKey key}, followed by its value
 */
@SuppressWarnings("ArrayRecordComponent")
public record PaymentIdEntries(long[] keysAndValues) implements Encodable {
    /** The value of a payment ID without a spend. */
    public static final long ABSENT = 0;

    /** The value of a payment ID for which copies have differed. It is never decided. */
    public static final long CONTESTED = 3;

    public static final int MAX_COUNT = 1 << 16;
    public static final PaymentIdEntries NONE = allocate(0);
    public static final Codec<PaymentIdEntries> CODEC = Codec.of(PaymentIdEntries::readFrom);

    public static PaymentIdEntries allocate(int count) {
        return new PaymentIdEntries(new long[2 * count]);
    }

    public static PaymentIdEntries readFrom(ByteReader reader) {
        PaymentIdEntries entries = allocate(
                reader.readBoundedInt("entry count", Math.min(MAX_COUNT, reader.getRemaining() / (2 * Long.BYTES))));
        Arrays.setAll(entries.keysAndValues, _ -> reader.readLong());
        return entries;
    }

    public int getCount() {
        return keysAndValues.length / 2;
    }

    public long getKey(int index) {
        return keysAndValues[2 * index];
    }

    public long getValue(int index) {
        return keysAndValues[2 * index + 1];
    }

    public void setEntry(int index, long key, long value) {
        keysAndValues[2 * index] = key;
        keysAndValues[2 * index + 1] = value;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(getCount());
        for (long word : keysAndValues) {
            writer.writeLong(word);
        }
    }
}
