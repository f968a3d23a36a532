package org.signonce.client;

import org.signonce.protocol.Arguments;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/** What a terminal asks a wallet to pay in one tap. {@code amount} is in minor units. */
public record Invoice(PublicKey merchant, long amount, PaymentId paymentId) implements Encodable {
    public static final Codec<Invoice> CODEC = Codec.of(Invoice::readFrom);
    private static final int VERSION = 1;

    public Invoice {
        Arguments.requirePositive("amount", amount);
    }

    public static Invoice readFrom(ByteReader reader) {
        reader.expectVersion("invoice", VERSION);
        return new Invoice(PublicKey.readFrom(reader), reader.readVarint(), PaymentId.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION).write(merchant).writeVarint(amount).write(paymentId);
    }
}
