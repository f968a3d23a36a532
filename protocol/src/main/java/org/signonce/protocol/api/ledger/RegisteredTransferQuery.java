package org.signonce.protocol.api.ledger;

import org.signonce.protocol.PaymentId;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/** Asks the partition of the account of {@code owner} for its {@link Operation.RegisterTransfer registered transfer}. */
public record RegisteredTransferQuery(PublicKey owner, PaymentId paymentId) implements Encodable {
    public static RegisteredTransferQuery readFrom(ByteReader reader) {
        return new RegisteredTransferQuery(PublicKey.readFrom(reader), PaymentId.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(owner).write(paymentId);
    }
}
