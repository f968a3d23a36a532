package org.signonce.protocol.api.ledger;

import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Asks for a part of one of a partition's two lists of {@link SupplyChange}s, which are numbered from 0. The answer starts at the
 * first change that meets both lower bounds.
 *
 * @param readsRedemptions selects the redemptions instead of all other kinds
 */
public record SupplyQuery(boolean readsRedemptions, long minHeight, long minIndex, int limit) implements Encodable {
    public static final int MAX_LIMIT = 1024;

    public SupplyQuery {
        Arguments.requireNonNegative("minHeight", minHeight);
        Arguments.requireNonNegative("minIndex", minIndex);
        Arguments.requireInRange("limit", limit, 1, MAX_LIMIT);
    }

    public static SupplyQuery readFrom(ByteReader reader) {
        return new SupplyQuery(
                reader.readBoolean(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readBoundedInt("limit", MAX_LIMIT));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBoolean(readsRedemptions)
                .writeVarint(minHeight)
                .writeVarint(minIndex)
                .writeVarint(limit);
    }
}
