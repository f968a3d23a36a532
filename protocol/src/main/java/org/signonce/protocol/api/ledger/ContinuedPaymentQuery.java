package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Asks for the events of {@code query} that follow {@code after}, the last one of a full answer. */
public record ContinuedPaymentQuery(PaymentQuery query, PaymentEvent.Position after) implements Encodable {
    public static ContinuedPaymentQuery readFrom(ByteReader reader) {
        return new ContinuedPaymentQuery(PaymentQuery.readFrom(reader), PaymentEvent.Position.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(query).write(after);
    }
}
