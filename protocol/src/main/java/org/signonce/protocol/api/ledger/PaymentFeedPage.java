package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * All events that match a {@link PaymentFeedQuery} and precede {@code next}, oldest first.
 *
 * @param hasMore false if {@code next} is the end of the partition's entries
 */
public record PaymentFeedPage(List<PaymentEvent> events, PaymentEvent.Position next, boolean hasMore)
        implements Encodable {
    public PaymentFeedPage {
        events = List.copyOf(events);
    }

    public static PaymentFeedPage readFrom(ByteReader reader) {
        return readFrom(reader, PaymentFeedQuery.MAX_LIMIT);
    }

    static PaymentFeedPage readFrom(ByteReader reader, int maxEventCount) {
        return new PaymentFeedPage(
                reader.readList("event count", maxEventCount, PaymentEvent::readFrom),
                PaymentEvent.Position.readFrom(reader),
                reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(events).write(next).writeBoolean(hasMore);
    }
}
