package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** A lock without a coin left, and what {@link LedgerMethods#GET_CLOSED_LOCK_NUMBERS} returns for it. */
public record ClosedLock(LockReference lock, List<Long> lockNumbers) implements Encodable {
    public static ClosedLock readFrom(ByteReader reader) {
        return new ClosedLock(LockReference.readFrom(reader), LockNumber.LIST_CODEC.read(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        LockNumber.LIST_CODEC.write(writer.write(lock), lockNumbers);
    }
}
