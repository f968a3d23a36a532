package org.signonce.protocol.api.ledger;

import org.signonce.protocol.KeyRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/** Asks for the coins spent after {@code cursor} in the locks within {@code keys} whose spends {@code operator} follows. */
public record SpendFeedQuery(PublicKey operator, KeyRange keys, SpendFeedCursor cursor) implements Encodable {
    public static SpendFeedQuery readFrom(ByteReader reader) {
        return new SpendFeedQuery(
                PublicKey.readFrom(reader), KeyRange.readFrom(reader), SpendFeedCursor.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(operator).write(keys).write(cursor);
    }
}
