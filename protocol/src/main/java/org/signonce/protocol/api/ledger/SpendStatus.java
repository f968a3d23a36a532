package org.signonce.protocol.api.ledger;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * What the ledger has recorded about one spend.
 *
 * @param certificate the decision on its certificate, or null if none has taken effect
 * @param reversal {@code VOIDED} or {@code REFUND_DUE}, or null if it is not reversed
 * @param refundedAmount the sum that refunds and the reversal have paid back or funded; it excludes the payee's debt, and includes what a closed hold has returned
 * @param confirmedHeight the newest confirmed batch at the time of the answer
 */
public record SpendStatus(
        @Nullable Decision certificate, @Nullable Decision reversal, long refundedAmount, long confirmedHeight)
        implements Encodable {
    public static SpendStatus readFrom(ByteReader reader) {
        return new SpendStatus(
                reader.readOptional(Decision::readFrom),
                reader.readOptional(Decision::readFrom),
                reader.readVarint(),
                reader.readVarint());
    }

    /** Returns whether the decision on the certificate is in a confirmed batch. */
    public boolean isConfirmed() {
        return certificate != null && certificate.height() <= confirmedHeight;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeOptional(certificate)
                .writeOptional(reversal)
                .writeVarint(refundedAmount)
                .writeVarint(confirmedHeight);
    }
}
