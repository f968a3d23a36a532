package org.signonce.protocol.api.watchtower;

import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;

/**
 * A long poll of the evidence feed.
 *
 * @param convictionsOnly whether to read the feed that holds only the first evidence against each operator
 * @param waitMillis how long the watchtower holds the request while it has no entry at {@code cursor}
 */
public record FeedQuery(FeedCursor cursor, boolean convictionsOnly, int waitMillis) implements Encodable {
    public static final int MAX_WAIT_MILLIS = 30_000;
    public static final Codec<FeedQuery> CODEC = Codec.of(FeedQuery::readFrom);

    public FeedQuery {
        Arguments.requireInRange("waitMillis", waitMillis, 0, MAX_WAIT_MILLIS);
    }

    public static FeedQuery readFrom(ByteReader reader) {
        return new FeedQuery(
                FeedCursor.readFrom(reader),
                reader.readBoolean(),
                reader.readBoundedInt("waitMillis", MAX_WAIT_MILLIS));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(cursor).writeBoolean(convictionsOnly).writeVarint(waitMillis);
    }
}
