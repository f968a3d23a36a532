package org.signonce.protocol.api.ledger;

import org.signonce.protocol.KeyRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Asks for the entries within {@code keys} that belong to the committees of {@code operator}.
 *
 * @param cursor that of the previous page. Any other value, such as 0, selects the oldest entries that the feed holds
 */
public record SettlementFeedQuery(PublicKey operator, KeyRange keys, long cursor) implements Encodable {
    public static SettlementFeedQuery readFrom(ByteReader reader) {
        return new SettlementFeedQuery(PublicKey.readFrom(reader), KeyRange.readFrom(reader), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(operator).write(keys).writeVarint(cursor);
    }
}
