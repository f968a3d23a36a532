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

/** What a guarantor stores about a spend before it votes for it. */
public record SpendRecord(Hash spendId, List<Range> ranges) implements Encodable {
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
        Arguments.requirePositive("range count", ranges.size());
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
        Range[] ranges = new Range[reader.readCount("range count", Spend.MAX_INPUTS)];
        for (int index = 0; index < ranges.length; index++) {
            ranges[index] = Range.readFrom(reader);
        }
        return new SpendRecord(spendId, List.of(ranges));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        // Direct calls, because those inside ByteWriter's generic methods are megamorphic.
        spendId.writeTo(writer);
        writer.writeVarint(ranges.size());
        for (Range range : ranges) {
            range.writeTo(writer);
        }
    }
}
