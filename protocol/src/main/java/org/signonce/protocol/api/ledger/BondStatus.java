package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * An operator's bond.
 *
 * @param pendingClaimAmount the unpaid part of the claims whose window is still open
 * @param paidClaimAmount what claims have received from this bond so far
 */
public record BondStatus(long amount, boolean isFrozen, long pendingClaimAmount, long paidClaimAmount)
        implements Encodable {
    public static BondStatus readFrom(ByteReader reader) {
        return new BondStatus(reader.readVarint(), reader.readBoolean(), reader.readVarint(), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(amount)
                .writeBoolean(isFrozen)
                .writeVarint(pendingClaimAmount)
                .writeVarint(paidClaimAmount);
    }
}
