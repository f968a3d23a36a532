package org.signonce.guarantor.feed;

import java.util.List;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.api.ledger.SpendFeedPosition;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;

/**
 * How far an operator has followed one ledger partition for {@code keys}. The claim stays true through every
 * reconfiguration, so any node may pass it on, and losing it costs only time.
 *
 * @param position every spend before it is durable on all members of an activated configuration
 * @param pollTimeMillis the wall time of the last poll that left no backlog
 */
public record FeedProgress(int partition, KeyRange keys, SpendFeedPosition position, long pollTimeMillis)
        implements Encodable {
    public static final Codec<List<FeedProgress>> LIST_CODEC =
            Codec.of(FeedProgress::readFrom).toListCodec("progress count", Integer.MAX_VALUE);

    static FeedProgress readFrom(ByteReader reader) {
        return new FeedProgress(
                reader.readBoundedInt("partition", SealedBatch.MAX_PARTITIONS - 1),
                KeyRange.readFrom(reader),
                SpendFeedPosition.readFrom(reader),
                reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(partition).write(keys).write(position).writeVarint(pollTimeMillis);
    }
}
