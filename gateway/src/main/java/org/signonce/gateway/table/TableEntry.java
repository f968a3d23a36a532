package org.signonce.gateway.table;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * One value of the {@link VersionedTable}. Of two entries with one key, the one with the higher {@code revision} wins. The other
 * fields only order concurrent changes.
 */
public record TableEntry(String key, long revision, long wallMillis, String value) implements Encodable {
    private static final int MAX_TEXT_BYTES = 1 << 16;
    private static final Comparator<TableEntry> ORDER = Comparator.comparingLong(TableEntry::revision)
            .thenComparingLong(TableEntry::wallMillis)
            .thenComparing(TableEntry::value);

    public static TableEntry readFrom(ByteReader reader) {
        return new TableEntry(
                reader.readString("key", MAX_TEXT_BYTES),
                reader.readVarint(),
                reader.readLong(),
                reader.readString("value", MAX_TEXT_BYTES));
    }

    public boolean supersedes(@Nullable TableEntry other) {
        return other == null || ORDER.compare(this, other) > 0;
    }

    /** Returns about the size of the encoding. */
    int estimateBytes() {
        return key.length() + value.length() + 2 * Long.BYTES;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(key).writeVarint(revision).writeLong(wallMillis).writeString(value);
    }
}
