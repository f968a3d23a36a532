package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Consecutive movements of an account in one partition, newest first.
 *
 * @param newestIndex the index of the newest movement within the query's upper bounds, or 0
 * @param netAmount the signed sum of the movements up to {@code newestIndex}, modulo 2^64
 */
public record MovementPage(PublicKey account, long newestIndex, long netAmount, List<Entry> entries)
        implements Encodable {
    /** A movement and the batch that holds it. */
    public record Entry(long height, AccountMovement movement) implements Encodable {
        public static Entry readFrom(ByteReader reader, PublicKey account) {
            return new Entry(reader.readVarint(), AccountMovement.readFrom(reader, account));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            movement.writeTo(writer.writeVarint(height));
        }
    }

    public MovementPage {
        entries = List.copyOf(entries);
    }

    public static MovementPage readFrom(ByteReader reader) {
        PublicKey account = PublicKey.readFrom(reader);
        return new MovementPage(
                account,
                reader.readVarint(),
                reader.readLong(),
                reader.readList("movement count", MovementQuery.MAX_LIMIT, input -> Entry.readFrom(input, account)));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(account).writeVarint(newestIndex).writeLong(netAmount).writeList(entries);
    }
}
