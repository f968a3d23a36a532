package org.signonce.client;

import org.signonce.protocol.Arguments;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * What a terminal asks a wallet to pay in one tap. {@code amount} is in minor units.
 *
 * @param consentEndMillis 0 for an online tap. An offline terminal asks the wallet to keep the coins until this ledger time
 */
public record Invoice(PublicKey merchant, long amount, PaymentId paymentId, long consentEndMillis)
        implements Encodable {
    public static final Codec<Invoice> CODEC = Codec.of(Invoice::readFrom);
    private static final int VERSION = 1;

    /** The first byte of an offline invoice, which a wallet that cannot give a consent fails to decode. */
    private static final int OFFLINE_TAG = 5;

    public Invoice {
        Arguments.requirePositive("amount", amount);
        Arguments.requireNonNegative("consentEndMillis", consentEndMillis);
    }

    public Invoice(PublicKey merchant, long amount, PaymentId paymentId) {
        this(merchant, amount, paymentId, 0);
    }

    public static Invoice readFrom(ByteReader reader) {
        boolean isOffline = reader.peekByte() == OFFLINE_TAG;
        reader.expectVersion("invoice", isOffline ? OFFLINE_TAG : VERSION);
        var invoice = new Invoice(
                PublicKey.readFrom(reader),
                reader.readVarint(),
                PaymentId.readFrom(reader),
                isOffline ? reader.readVarint() : 0);
        if (isOffline) {
            Arguments.requirePositive("consentEndMillis", invoice.consentEndMillis);
        }
        return invoice;
    }

    /** Returns whether the wallet must answer with {@code payOffline}, and the terminal decide with {@code defer}. */
    public boolean isOffline() {
        return consentEndMillis > 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(isOffline() ? OFFLINE_TAG : VERSION);
        writer.write(merchant).writeVarint(amount).write(paymentId);
        if (isOffline()) {
            writer.writeVarint(consentEndMillis);
        }
    }
}
