package org.signonce.protocol.api.guarantor;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The records that overlap one range of a {@link RecordQuery}. It is not signed and proves nothing.
 *
 * @param records whole records, so the first and the last may reach beyond the range; disjoint and sorted by offset
 * @param hasMore whether the range overlaps further records, above the end of the last one
 */
public record RecordPage(List<RecordedRange> records, boolean hasMore) implements Encodable {
    /** The most records in all pages of one answer together. The ranges of a query share them equally. */
    public static final int MAX_RECORDS = 1024;

    public RecordPage {
        records = List.copyOf(records);
        Arguments.requireInRange("record count", records.size(), hasMore ? 1 : 0, MAX_RECORDS);
        for (int index = 1; index < records.size(); index++) {
            Arguments.requireInRange(
                    "record start",
                    records.get(index).start(),
                    records.get(index - 1).end(),
                    Long.MAX_VALUE);
        }
    }

    public static RecordPage readFrom(ByteReader reader) {
        return new RecordPage(
                reader.readList("record count", MAX_RECORDS, RecordedRange::readFrom), reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(records).writeBoolean(hasMore);
    }
}
