package org.signonce.protocol.api.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Asks one partition for the events of the spends with one of the given IDs.
 *
 * @param payee restricts the answer to the payments to this account; only an auditor may omit it
 * @param includesCertificates false selects only reversals and refunds, which are cheaper to read
 */
public record PaymentQuery(
        @Nullable PublicKey payee, List<Hash> spendIds, List<PaymentId> paymentIds, boolean includesCertificates)
        implements Encodable {
    public static final int MAX_IDS = 64;

    /** An answer with more events is cut to the oldest. */
    public static final int MAX_EVENTS = 4096;

    public PaymentQuery {
        spendIds = List.copyOf(spendIds);
        paymentIds = List.copyOf(paymentIds);
        Arguments.requireInRange("ID count", (long) spendIds.size() + paymentIds.size(), 0, MAX_IDS);
    }

    /** Returns the query for a spend ID or a payment ID in its text form. */
    public static PaymentQuery parseId(@Nullable PublicKey payee, String id) {
        if (id.matches("\\p{XDigit}{64}")) {
            return new PaymentQuery(payee, List.of(Hash.fromHex(id)), List.of(), true);
        }
        if (id.matches("[0-9]{1,19}-\\p{XDigit}{32}")) {
            return new PaymentQuery(payee, List.of(), List.of(PaymentId.parse(id)), true);
        }
        throw new IllegalArgumentException("expected a spend ID of 64 hexadecimal digits, or a payment ID:"
                + " the terminal's number, a hyphen and 32 hexadecimal digits");
    }

    public static PaymentQuery readFrom(ByteReader reader) {
        return new PaymentQuery(
                reader.readOptional(PublicKey::readFrom),
                reader.readList("spend ID count", MAX_IDS, Hash::readFrom),
                reader.readList("payment ID count", MAX_IDS, PaymentId::readFrom),
                reader.readBoolean());
    }

    public boolean matchesSpend(Spend spend) {
        return (spendIds.contains(spend.id()) || (spend.isMerchantPayment() && paymentIds.contains(spend.paymentId())))
                && (payee == null
                        || (spend.isMerchantPayment() && spend.payee().key().equals(payee)));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeOptional(payee).writeList(spendIds).writeList(paymentIds).writeBoolean(includesCertificates);
    }
}
