package org.signonce.guarantor.store;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** What the ledger has reported about one lock. */
public sealed interface LockSettlement extends Encodable {
    LockKey lock();

    static LockSettlement readFrom(ByteReader reader) {
        LockKey lock = LockKey.readFrom(reader);
        return reader.readBoolean()
                ? new Closed(lock, reader.readVarint(), LockNumber.LIST_CODEC.read(reader))
                : new Spent(lock, IntervalSet.readFrom(reader));
    }

    /** The old records within {@code spentRanges} can be coalesced. */
    record Spent(LockKey lock, IntervalSet spentRanges) implements LockSettlement {
        @Override
        public void writeTo(ByteWriter writer) {
            lock.writeTo(writer);
            spentRanges.writeTo(writer.writeBoolean(false));
        }
    }

    /** No coin is left. The lock's records are replaced by {@code lockNumbers}, the numbers that its proofs can state. */
    record Closed(LockKey lock, long fallbackTimeMillis, List<Long> lockNumbers) implements LockSettlement {
        public Closed {
            Arguments.requirePositive("lock number count", lockNumbers.size());
            lockNumbers.forEach(lockNumber -> Arguments.requirePositive("lock number", lockNumber));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            lock.writeTo(writer);
            LockNumber.LIST_CODEC.write(writer.writeBoolean(true).writeVarint(fallbackTimeMillis), lockNumbers);
        }
    }
}
