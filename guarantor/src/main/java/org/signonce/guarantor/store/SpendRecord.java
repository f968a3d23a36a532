package org.signonce.guarantor.store;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/**
 * What a guarantor stores about a spend before it votes for it.
 *
 * @param isMarked whether the records also get the mark of a reversal
 */
public record SpendRecord(Hash spendId, List<Range> ranges, boolean isMarked) implements Encodable {
    /** Part of the encoded range count, so a decoder that lacks marks rejects the record. */
    private static final int MARK_FLAG = 1 << 6;

    /** The coins {@code [start, end)} of one lock. */
    public record Range(LockKey lock, long fallbackTimeMillis, long start, long end) implements Encodable {
        public Range {
            Arguments.requireInRange("range start", start, 0, end - 1);
        }

        static Range readFrom(ByteReader reader) {
            LockKey lock = LockKey.readFrom(reader);
            long fallbackTimeMillis = reader.readVarint();
            long start = reader.readVarint();
            return new Range(lock, fallbackTimeMillis, start, Math.addExact(start, reader.readVarint()));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            lock.writeTo(writer);
            writer.writeVarint(fallbackTimeMillis).writeVarint(start).writeVarint(end - start);
        }
    }

    public SpendRecord {
        Arguments.requireInRange("range count", ranges.size(), 1, Spend.MAX_INPUTS);
    }

    /** Creates a record without a mark. */
    public SpendRecord(Hash spendId, List<Range> ranges) {
        this(spendId, ranges, false);
    }

    public static SpendRecord of(Payment payment) {
        Spend spend = payment.spend();
        Range[] ranges = new Range[spend.inputs().size()];
        for (int index = 0; index < spend.inputs().size(); index++) {
            Input input = spend.inputs().get(index);
            long fallbackTimeMillis = payment.locks().get(index).lock().fallbackTimeMillis();
            ranges[index] = new Range(
                    LockKey.of(spend.partitionKey(), input.lockId()), fallbackTimeMillis, input.offset(), input.end());
        }
        return new SpendRecord(spend.id(), List.of(ranges));
    }

    static SpendRecord readFrom(ByteReader reader) {
        Hash spendId = Hash.readFrom(reader);
        int flaggedCount = reader.readBoundedInt("range count", MARK_FLAG | Spend.MAX_INPUTS);
        Range[] ranges = new Range[flaggedCount % MARK_FLAG];
        for (int index = 0; index < ranges.length; index++) {
            ranges[index] = Range.readFrom(reader);
        }
        return new SpendRecord(spendId, List.of(ranges), flaggedCount >= MARK_FLAG);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        // Direct calls, because those inside ByteWriter's generic methods are megamorphic.
        spendId.writeTo(writer);
        writer.writeVarint(ranges.size() | (isMarked ? MARK_FLAG : 0));
        for (Range range : ranges) {
            range.writeTo(writer);
        }
    }
}
