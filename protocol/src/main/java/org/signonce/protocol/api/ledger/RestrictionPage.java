package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The restrictions that the primary of a shard has not read yet.
 *
 * @param cursor for the next query
 */
public record RestrictionPage(List<Entry> entries, long cursor, boolean hasMore) implements Encodable {
    /** A page ends with the owner that reaches this many entries. */
    public static final int FULL_ENTRY_COUNT = 1_024;

    /** A restriction for the shard that holds its owner's locks in one committee. */
    public record Entry(int committeeId, LockRestriction restriction) implements Encodable {
        static Entry readFrom(ByteReader reader) {
            return new Entry(Committee.readId(reader), LockRestriction.readFrom(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(committeeId).write(restriction);
        }
    }

    public static RestrictionPage readFrom(ByteReader reader) {
        return new RestrictionPage(
                reader.readList("restriction count", FULL_ENTRY_COUNT + Committee.MAX_ID, Entry::readFrom),
                reader.readVarint(),
                reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(entries).writeVarint(cursor).writeBoolean(hasMore);
    }
}
