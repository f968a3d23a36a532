package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * How far a reader has read a partition's spend feed. The feed includes spends that are not committed, whose positions a
 * restarted ledger may reuse.
 *
 * @param incarnation the ledger process for which {@code next} is valid
 * @param committed at most {@code next}, and valid for every process
 */
public record SpendFeedCursor(long incarnation, SpendFeedPosition next, SpendFeedPosition committed)
        implements Encodable {
    public static SpendFeedCursor of(SpendFeedPosition committed) {
        return new SpendFeedCursor(0, committed, committed);
    }

    public static SpendFeedCursor readFrom(ByteReader reader) {
        return new SpendFeedCursor(
                reader.readLong(), SpendFeedPosition.readFrom(reader), SpendFeedPosition.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(incarnation).write(next).write(committed);
    }
}
