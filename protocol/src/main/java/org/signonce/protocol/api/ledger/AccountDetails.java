package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * An account with the part of its balance that it cannot move yet.
 *
 * @param reservedAmount the part of the balance that funds reversals and refunds
 * @param nextReleaseHeight the batch at whose end a part of {@code reservedAmount} next becomes available, or 0
 * @param creditedHeight the newest batch all of whose credits the balance includes, or 0 if the ledger does not report
 *     it. While the next batch is ending, the balance may include some of that batch's credits too.
 */
public record AccountDetails(AccountStatus status, long reservedAmount, long nextReleaseHeight, long creditedHeight)
        implements Encodable {

    public static AccountDetails readFrom(ByteReader reader) {
        return new AccountDetails(
                AccountStatus.readFrom(reader), reader.readVarint(), reader.readVarint(), reader.readVarint());
    }

    /** Returns what a transfer, a funding, a bond or a late refund can debit. */
    public long getAvailableAmount() {
        return status.balance() - reservedAmount;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(status)
                .writeVarint(reservedAmount)
                .writeVarint(nextReleaseHeight)
                .writeVarint(creditedHeight);
    }
}
