package org.signonce.protocol.api.gateway;

import org.signonce.protocol.Arguments;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Pays part or all of a settled payment back to its owner's account.
 *
 * @param credential the merchant's own credential
 * @param refundId chosen by the merchant; it takes effect once per spend, and is refused with another amount
 */
public record RefundRequest(GatewayCredential credential, Spend spend, long refundId, long amount)
        implements Encodable {
    public RefundRequest {
        Arguments.requirePositive("amount", amount);
    }

    public static RefundRequest readFrom(ByteReader reader) {
        return new RefundRequest(
                GatewayCredential.readFrom(reader), Spend.readFrom(reader), reader.readLong(), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(credential).write(spend).writeLong(refundId).writeVarint(amount);
    }
}
