package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.Committee;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The answer to a {@link SpendFeedQuery}.
 *
 * @param committeeIds all committees whose spends the operator follows
 * @param gapEndHeight 0, unless the feed no longer reaches back to the query's cursor; the omitted spends are then in the
 *     exports of the batches from the cursor's committed height to below this height
 * @param hasMore whether the feed continues after {@code cursor}
 */
public record SpendFeedPage(
        List<Integer> committeeIds,
        long gapEndHeight,
        List<SettledRange> ranges,
        SpendFeedCursor cursor,
        boolean hasMore)
        implements Encodable {
    /** Enough for 50,000 spends a second at a round trip of 100 ms. */
    public static final int MAX_RANGES = 8192;

    public static SpendFeedPage readFrom(ByteReader reader) {
        return new SpendFeedPage(
                reader.readList("committee count", Committee.MAX_ID, Committee::readId),
                reader.readVarint(),
                reader.readList("range count", MAX_RANGES, SettledRange::readFrom),
                SpendFeedCursor.readFrom(reader),
                reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(committeeIds, (output, committeeId) -> output.writeVarint(committeeId))
                .writeVarint(gapEndHeight)
                .writeList(ranges)
                .write(cursor)
                .writeBoolean(hasMore);
    }
}
