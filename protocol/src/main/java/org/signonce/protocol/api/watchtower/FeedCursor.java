package org.signonce.protocol.api.watchtower;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * A position in one watchtower's evidence feed.
 *
 * @param feedId identifies the watchtower's process; a cursor with another ID reads from the start, so a watchtower
 *     that returns with an old or empty disk cannot make a subscriber skip evidence
 * @param index the number of entries before this position
 */
public record FeedCursor(long feedId, long index) implements Encodable {
    public static final FeedCursor START = new FeedCursor(0, 0);

    public static FeedCursor readFrom(ByteReader reader) {
        return new FeedCursor(reader.readLong(), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(feedId).writeVarint(index);
    }
}
