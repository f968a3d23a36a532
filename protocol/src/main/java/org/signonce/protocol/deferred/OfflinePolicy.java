package org.signonce.protocol.deferred;

import java.util.List;
import org.signonce.protocol.Committee;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * What a terminal must know before it goes offline, with one page of its acquirer's deny list.
 *
 * @param timeBoundMillis an upper bound on ledger time
 * @param committeeIds the committees whose payments the acquirer accepts
 * @param cursor continues the deny list. Another gateway or process starts it again
 */
public record OfflinePolicy(
        long timeBoundMillis, List<Integer> committeeIds, List<Denial> denials, Cursor cursor, boolean hasMore)
        implements Encodable {
    public static final int MAX_PAGE_SIZE = 1_024;

    /** The most entries of a deny list. */
    public static final int MAX_DENIALS = 16_384;

    private static final int MAX_COMMITTEES = 65_536;

    /** No terminal defers a tap of {@code owner} before the ledger time {@code endMillis}. */
    public record Denial(PublicKey owner, long endMillis) implements Encodable {
        static Denial readFrom(ByteReader reader) {
            return new Denial(PublicKey.readFrom(reader), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(owner).writeVarint(endMillis);
        }
    }

    /** The number of entries that the gateway process {@code epoch} had added to its list. */
    public record Cursor(long epoch, long sequence) implements Encodable {
        public static final Cursor START = new Cursor(0, 0);

        public static Cursor readFrom(ByteReader reader) {
            return new Cursor(reader.readLong(), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeLong(epoch).writeVarint(sequence);
        }
    }

    public OfflinePolicy {
        committeeIds = List.copyOf(committeeIds);
        denials = List.copyOf(denials);
    }

    public static OfflinePolicy readFrom(ByteReader reader) {
        return new OfflinePolicy(
                reader.readVarint(),
                reader.readList("committee count", MAX_COMMITTEES, Committee::readId),
                reader.readList("denial count", MAX_PAGE_SIZE, Denial::readFrom),
                Cursor.readFrom(reader),
                reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(timeBoundMillis).writeList(committeeIds, (output, id) -> output.writeVarint(id));
        writer.writeList(denials).write(cursor).writeBoolean(hasMore);
    }
}
