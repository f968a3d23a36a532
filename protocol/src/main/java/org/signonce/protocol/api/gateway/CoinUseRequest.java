package org.signonce.protocol.api.gateway;

import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Asks the payee's gateway why {@code signedSpend} met a conflict. */
public record CoinUseRequest(GatewayCredential credential, SignedSpend signedSpend) implements Encodable {
    public static CoinUseRequest readFrom(ByteReader reader) {
        return new CoinUseRequest(GatewayCredential.readFrom(reader), SignedSpend.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(credential).write(signedSpend);
    }
}
