package org.signonce.client.wallet;

import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * A spend that the wallet has signed and that it still tracks. Signatures are deterministic, so signing it again yields
 * the same bytes.
 *
 * @param transfer whether the wallet submits it; otherwise a terminal does
 * @param releaseTimeMillis the estimated ledger time at which it was signed
 */
record OpenSpend(Spend spend, boolean transfer, long releaseTimeMillis) implements Encodable {
    static OpenSpend readFrom(ByteReader reader) {
        return new OpenSpend(Spend.readFrom(reader), reader.readBoolean(), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(spend).writeBoolean(transfer).writeVarint(releaseTimeMillis);
    }

    boolean paysOwner() {
        return spend.payee().key().equals(spend.owner());
    }
}
