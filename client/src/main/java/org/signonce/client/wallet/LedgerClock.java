package org.signonce.client.wallet;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The newest ledger time that a wallet has seen, and its own wall clock at that moment. An estimate only ranks locks
 * for a payment: the receiver applies its own bound, so a wrong wall clock cannot cost funds.
 */
record LedgerClock(long ledgerTimeMillis, long wallMillis) implements Encodable {
    static LedgerClock readFrom(ByteReader reader) {
        return new LedgerClock(reader.readVarint(), reader.readLong());
    }

    long estimateTimeMillis(long currentWallMillis) {
        return ledgerTimeMillis + Math.max(0, currentWallMillis - wallMillis);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(ledgerTimeMillis).writeLong(wallMillis);
    }
}
