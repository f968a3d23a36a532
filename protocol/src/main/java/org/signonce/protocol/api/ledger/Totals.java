package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The value that one partition holds at the end of a batch: {@code issued = accounts + locks + bonds + netSent}.
 *
 * @param netSent the credits sent minus the credits received since genesis; it sums to 0 over all partitions
 */
public record Totals(long issued, long accounts, long locks, long bonds, long netSent) implements Encodable {
    public static final Totals ZERO = new Totals(0, 0, 0, 0, 0);

    public Totals {
        if (issued != accounts + locks + bonds + netSent) {
            throw new IllegalArgumentException("issued=%d differs from accounts=%d + locks=%d + bonds=%d + netSent=%d"
                    .formatted(issued, accounts, locks, bonds, netSent));
        }
    }

    public static Totals readFrom(ByteReader reader) {
        return new Totals(
                reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(issued)
                .writeLong(accounts)
                .writeLong(locks)
                .writeLong(bonds)
                .writeLong(netSent);
    }
}
