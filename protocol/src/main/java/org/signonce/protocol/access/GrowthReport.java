package org.signonce.protocol.access;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * States whether the shard map of the operator {@code organization} has more than one voter, as far as the sender knows.
 *
 * @param lineageId 0, or the ID of the map that a recovery from a total loss has created
 */
public record GrowthReport(String organization, long lineageId, boolean hasGrown) implements Encodable {
    private static final int MAX_ORGANIZATION_BYTES = 255;

    public static GrowthReport readFrom(ByteReader reader) {
        return new GrowthReport(
                reader.readString("organization", MAX_ORGANIZATION_BYTES), reader.readLong(), reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(organization).writeLong(lineageId).writeBoolean(hasGrown);
    }
}
