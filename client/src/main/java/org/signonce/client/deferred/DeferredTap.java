package org.signonce.client.deferred;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;

/** A deferred tap with the last answer to its collection, which is {@code PENDING} without a code before the first. */
public record DeferredTap(OfflinePayment payment, DeferredOutcome outcome) implements Encodable {
    static DeferredTap readFrom(ByteReader reader) {
        return new DeferredTap(OfflinePayment.readFrom(reader), DeferredOutcome.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(payment).write(outcome);
    }
}
