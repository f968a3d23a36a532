package org.signonce.protocol.deferred;

import org.signonce.protocol.Arguments;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/**
 * What a wallet hands to an offline terminal: a payment, and its owner's signed consent to a late collection.
 *
 * @param consentEndMillis the ledger time before which the wallet does not release the payment's coins
 */
public record OfflinePayment(Payment payment, long consentEndMillis, Signature consentSignature) implements Encodable {
    public static final Codec<OfflinePayment> CODEC = Codec.of(OfflinePayment::readFrom);

    /** The first byte, which no {@link Payment} starts with. */
    public static final int TAG = 5;

    private static final Domain DOMAIN = new Domain("deferred/consent");

    public OfflinePayment {
        Arguments.requirePositive("consentEndMillis", consentEndMillis);
    }

    public static OfflinePayment sign(Payment payment, long consentEndMillis, SigningKey ownerKey) {
        return new OfflinePayment(
                payment, consentEndMillis, ownerKey.sign(computeDigest(payment.spend(), consentEndMillis)));
    }

    public static OfflinePayment readFrom(ByteReader reader) {
        reader.expectVersion("offline payment", TAG);
        return new OfflinePayment(Payment.readFrom(reader), reader.readVarint(), Signature.readFrom(reader));
    }

    private static Hash computeDigest(Spend spend, long consentEndMillis) {
        return spend.getNetworkId()
                .hash(DOMAIN, new ByteWriter().write(spend.id()).writeVarint(consentEndMillis));
    }

    public Spend spend() {
        return payment.spend();
    }

    /** Verifies only the consent, not the payment. */
    public boolean verifyConsent() {
        return spend().owner().verify(computeDigest(spend(), consentEndMillis), consentSignature);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(TAG).write(payment).writeVarint(consentEndMillis).write(consentSignature);
    }
}
