package org.signonce.protocol.api.watchtower;

import java.util.List;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;

/** Consecutive entries of an evidence feed. A subscriber verifies each entry before it acts on it. */
public record FeedPage(List<Evidence> evidence, FeedCursor nextCursor) implements Encodable {
    public static final int MAX_ENTRIES = 128;
    public static final Codec<FeedPage> CODEC = Codec.of(FeedPage::readFrom);

    public FeedPage {
        evidence = List.copyOf(evidence);
    }

    public static FeedPage readFrom(ByteReader reader) {
        return new FeedPage(
                reader.readList("evidence count", MAX_ENTRIES, Evidence::readFrom), FeedCursor.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(evidence).write(nextCursor);
    }
}
