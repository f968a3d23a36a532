package org.signonce.protocol.api.ledger;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.api.ledger.PaymentEvent.Kind;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Asks one partition for the oldest events of the payments to {@code payee}, from {@code start} on.
 *
 * @param kind null selects all kinds
 */
public record PaymentFeedQuery(PublicKey payee, @Nullable Kind kind, PaymentEvent.Position start, int limit)
        implements Encodable {
    public static final int MAX_LIMIT = 1000;

    public PaymentFeedQuery {
        Arguments.requireInRange("limit", limit, 1, MAX_LIMIT);
    }

    public static PaymentFeedQuery readFrom(ByteReader reader) {
        return new PaymentFeedQuery(
                PublicKey.readFrom(reader),
                reader.readOptional(Kind::readFrom),
                PaymentEvent.Position.readFrom(reader),
                reader.readBoundedInt("limit", MAX_LIMIT));
    }

    public boolean matchesEvent(PaymentEvent event) {
        return event.spend().payee().key().equals(payee)
                && event.spend().isMerchantPayment()
                && (kind == null || kind == event.kind())
                && !event.position().isBefore(start);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(payee).writeOptional(kind).write(start).writeVarint(limit);
    }
}
