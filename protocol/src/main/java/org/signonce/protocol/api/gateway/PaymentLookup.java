package org.signonce.protocol.api.gateway;

import org.signonce.protocol.PaymentId;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Asks the payee's gateway for the spend of one tap. */
public record PaymentLookup(GatewayCredential credential, PaymentId paymentId) implements Encodable {
    public static PaymentLookup readFrom(ByteReader reader) {
        return new PaymentLookup(GatewayCredential.readFrom(reader), PaymentId.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(credential).write(paymentId);
    }
}
