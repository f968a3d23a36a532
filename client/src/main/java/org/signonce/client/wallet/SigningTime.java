package org.signonce.client.wallet;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * When coins were signed, or first seen to be signed.
 *
 * @param ledgerTimeMillis an estimate, and the only part that is stored
 * @param monotonicMillis null if it was in an earlier process
 */
record SigningTime(long ledgerTimeMillis, @Nullable Long monotonicMillis) implements Encodable {
    static SigningTime readFrom(ByteReader reader) {
        return new SigningTime(reader.readVarint(), null);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(ledgerTimeMillis);
    }
}
