package org.signonce.gateway.store;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;

/**
 * A list of payment IDs, each with its spend.
 *
 * @param keysAndValues each {@linkplain Fingerprints#computeKey key}, followed by its value
 * @param slots for each key, its {@linkplain HomeSlots slot}
 */
@SuppressWarnings("ArrayRecordComponent")
public record PaymentIdEntries(long[] keysAndValues, char[] slots) implements Encodable {
    /** The value of a payment ID without a spend. */
    public static final long ABSENT = 0;

    /** The value of a payment ID for which copies have differed. It is never decided. */
    public static final long CONTESTED = 3;

    public static final int MAX_COUNT = 1 << 16;
    public static final PaymentIdEntries NONE = allocate(0);
    public static final Codec<PaymentIdEntries> CODEC = Codec.of(PaymentIdEntries::readFrom);

    /** Creates entries whose slots are unknown. */
    public PaymentIdEntries(long[] keysAndValues) {
        this(keysAndValues, new char[keysAndValues.length / 2]);
    }

    public static PaymentIdEntries allocate(int count) {
        return new PaymentIdEntries(new long[2 * count]);
    }

    public static PaymentIdEntries readFrom(ByteReader reader) {
        PaymentIdEntries entries = readWithoutSlots(reader);
        if (reader.readBoolean()) {
            for (int index = 0; index < entries.getCount(); index++) {
                entries.slots[index] = (char) (reader.readByte() << 8 | reader.readByte());
            }
            if (!entries.hasSlots()) {
                throw new DecodeException("payment ID entries list only unknown slots");
            }
        }
        return entries;
    }

    public static PaymentIdEntries readWithoutSlots(ByteReader reader) {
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

    public void setEntry(int index, long key, long value, char slot) {
        setEntry(index, key, value);
        slots[index] = slot;
    }

    public PaymentIdEntries select(IntPredicate indexCondition) {
        int[] indexes = IntStream.range(0, getCount()).filter(indexCondition).toArray();
        PaymentIdEntries selected = allocate(indexes.length);
        for (int index = 0; index < indexes.length; index++) {
            selected.setEntry(index, getKey(indexes[index]), getValue(indexes[index]), slots[indexes[index]]);
        }
        return selected;
    }

    /** Returns the entries that the group {@code groupIndex} of {@code layout} may be the home of. */
    public PaymentIdEntries selectForHome(int layout, int groupIndex) {
        return select(index -> HomeSlots.mayHaveHome(slots[index], layout, groupIndex));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writeWithoutSlots(writer);
        writer.writeBoolean(hasSlots());
        if (hasSlots()) {
            for (char slot : slots) {
                writer.writeByte(slot >> 8).writeByte(slot & 0xff);
            }
        }
    }

    public void writeWithoutSlots(ByteWriter writer) {
        writer.writeVarint(getCount());
        for (long word : keysAndValues) {
            writer.writeLong(word);
        }
    }

    private boolean hasSlots() {
        return IntStream.range(0, slots.length).anyMatch(index -> slots[index] != HomeSlots.UNKNOWN);
    }
}
