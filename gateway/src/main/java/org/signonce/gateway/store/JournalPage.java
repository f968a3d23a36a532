package org.signonce.gateway.store;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Consecutive entries of a {@link PaymentIdJournal}.
 *
 * @param isLast whether a reader that has merged them has everything that the table held when this page was read
 */
public record JournalPage(PaymentIdEntries entries, JournalCursor endCursor, boolean isLast) implements Encodable {
    public static JournalPage readFrom(ByteReader reader) {
        return new JournalPage(PaymentIdEntries.readFrom(reader), JournalCursor.readFrom(reader), reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(entries).write(endCursor).writeBoolean(isLast);
    }
}
