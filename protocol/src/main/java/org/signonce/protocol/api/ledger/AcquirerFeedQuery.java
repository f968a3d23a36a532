package org.signonce.protocol.api.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.api.ledger.PaymentEvent.Kind;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Asks one partition for the oldest events of the payments to an acquirer's merchants, from {@code start} on.
 *
 * @param reversalKey a current or earlier key of the acquirer
 * @param merchants empty selects all merchants
 * @param kind null selects all kinds
 */
public record AcquirerFeedQuery(
        PublicKey reversalKey,
        List<PublicKey> merchants,
        @Nullable Kind kind,
        PaymentEvent.Position start,
        int limit) implements Encodable {
    public static final int MAX_LIMIT = 10_000;
    public static final int MAX_MERCHANTS = 4096;

    public AcquirerFeedQuery {
        merchants = List.copyOf(merchants);
        Arguments.requireInRange("limit", limit, 1, MAX_LIMIT);
    }

    public static AcquirerFeedQuery readFrom(ByteReader reader) {
        return new AcquirerFeedQuery(
                PublicKey.readFrom(reader),
                reader.readList("merchant count", MAX_MERCHANTS, PublicKey::readFrom),
                reader.readOptional(Kind::readFrom),
                PaymentEvent.Position.readFrom(reader),
                reader.readBoundedInt("limit", MAX_LIMIT));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(reversalKey)
                .writeList(merchants)
                .writeOptional(kind)
                .write(start)
                .writeVarint(limit);
    }
}
