package org.signonce.protocol.api.gateway;

import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Names a spend to its payee's gateway, for a refund or a status query. */
public record SpendRequest(GatewayCredential credential, SignedSpend signedSpend) implements Encodable {
    public static SpendRequest readFrom(ByteReader reader) {
        return new SpendRequest(GatewayCredential.readFrom(reader), SignedSpend.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(credential).write(signedSpend);
    }
}
