package org.signonce.protocol.api.ledger;

import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Asks one partition for the newest movements of an account within inclusive bounds.
 *
 * @param maxIndex a partition numbers the movements of each account from 1
 */
public record MovementQuery(PublicKey account, long minHeight, long maxHeight, long maxIndex, int limit)
        implements Encodable {
    public static final int MAX_LIMIT = 256;

    public MovementQuery {
        Arguments.requireInRange("limit", limit, 1, MAX_LIMIT);
    }

    public static MovementQuery readFrom(ByteReader reader) {
        return new MovementQuery(
                PublicKey.readFrom(reader),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readBoundedInt("limit", MAX_LIMIT));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(account)
                .writeVarint(minHeight)
                .writeVarint(maxHeight)
                .writeVarint(maxIndex)
                .writeVarint(limit);
    }
}
