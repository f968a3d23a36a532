package org.signonce.protocol.api.ledger;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * An account's newest durable state, which may include batches that are not yet confirmed.
 *
 * @param refundDebt refunds that the account owes and pays from later credits
 * @param reversalKey the key that may reverse and refund payments to this account
 */
public record AccountStatus(
        long balance, long refundDebt, @Nullable PublicKey reversalKey) implements Encodable {
    public static AccountStatus readFrom(ByteReader reader) {
        return new AccountStatus(reader.readVarint(), reader.readVarint(), reader.readOptional(PublicKey::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(balance).writeVarint(refundDebt).writeOptional(reversalKey);
    }
}
