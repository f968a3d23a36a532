package org.signonce.protocol.api.gateway;

import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Asks the payee's gateway what the ledger has recorded about {@code spend}. */
public record StatusRequest(GatewayCredential credential, Spend spend) implements Encodable {
    public static StatusRequest readFrom(ByteReader reader) {
        return new StatusRequest(GatewayCredential.readFrom(reader), Spend.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(credential).write(spend);
    }
}
