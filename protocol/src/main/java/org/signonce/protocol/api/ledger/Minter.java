package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * A minting key.
 *
 * @param cap the limit on {@code mintedAmount}; the issuer may have lowered it below that amount
 * @param mintedAmount the sum of all mints of this key. Redemptions do not reduce it
 */
public record Minter(PublicKey key, long cap, long mintedAmount, boolean isRevoked) implements Encodable {
    public static Minter readFrom(ByteReader reader) {
        return new Minter(PublicKey.readFrom(reader), reader.readVarint(), reader.readVarint(), reader.readBoolean());
    }

    /** Returns what the key can still mint. */
    public long getRemainingAmount() {
        return isRevoked ? 0 : Math.max(0, cap - mintedAmount);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(key).writeVarint(cap).writeVarint(mintedAmount).writeBoolean(isRevoked);
    }
}
