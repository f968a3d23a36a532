package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/** Names a redemption. Each account has its own references, so nobody can occupy another's. */
public record RedemptionQuery(PublicKey account, BankReference reference) implements Encodable {
    public static RedemptionQuery readFrom(ByteReader reader) {
        return new RedemptionQuery(PublicKey.readFrom(reader), BankReference.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(account).write(reference);
    }
}
