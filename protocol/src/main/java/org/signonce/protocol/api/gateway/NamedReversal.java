package org.signonce.protocol.api.gateway;

import org.signonce.protocol.PaymentId;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * A reversal and the tap that it cancels. The shopper chooses the spend, which may be that of a finished purchase, so a
 * gateway refuses a spend of any other tap with {@code WRONG_PAYMENT_ID}.
 *
 * @param paymentId the ID that the terminal issued for the tap, never a copy of the one in the spend
 * @param awaitsFinality whether success must also mean that no gateway accepts a later submission of the spend. A
 *     terminal that never submits a spend again does not need this.
 */
public record NamedReversal(PaymentId paymentId, ReversalRequest request, boolean awaitsFinality) implements Encodable {
    /** Names the spend's own payment ID. Requires that the caller has compared it with the ID that it issued. */
    public static NamedReversal ofCheckedSpend(ReversalRequest request, boolean awaitsFinality) {
        return new NamedReversal(request.signedSpend().spend().paymentId(), request, awaitsFinality);
    }

    public static NamedReversal readFrom(ByteReader reader) {
        return new NamedReversal(PaymentId.readFrom(reader), ReversalRequest.readFrom(reader), reader.readBoolean());
    }

    /** Returns whether the spend was signed for the named tap. */
    public boolean matchesSpend() {
        return paymentId.equals(request.signedSpend().spend().paymentId());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(paymentId).write(request).writeBoolean(awaitsFinality);
    }
}
