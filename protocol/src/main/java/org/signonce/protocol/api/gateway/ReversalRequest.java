package org.signonce.protocol.api.gateway;

import org.signonce.protocol.Payment;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Asks a gateway to reverse {@code payment}. It carries the lock proofs so that the gateway can complete the spend. */
public record ReversalRequest(GatewayCredential credential, Payment payment) implements Encodable {
    public static ReversalRequest readFrom(ByteReader reader) {
        return new ReversalRequest(GatewayCredential.readFrom(reader), Payment.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(credential).write(payment);
    }
}
