package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/** Asks one partition for the oldest paid spends of {@code owner}, taps included, from {@code start} on. */
public record TransferQuery(PublicKey owner, PaymentEvent.Position start) implements Encodable {
    /** The kinds of the certificates that pay their payee or open a hold. */
    public static final List<PaymentEvent.Kind> KINDS =
            List.of(PaymentEvent.Kind.RECEIVED, PaymentEvent.Kind.CLAIMED, PaymentEvent.Kind.HELD);

    public static TransferQuery readFrom(ByteReader reader) {
        return new TransferQuery(PublicKey.readFrom(reader), PaymentEvent.Position.readFrom(reader));
    }

    public static boolean isPaidTransfer(PaymentEvent event) {
        return KINDS.contains(event.kind());
    }

    public boolean matchesEvent(PaymentEvent event) {
        return isPaidTransfer(event)
                && event.spend().owner().equals(owner)
                && !event.position().isBefore(start);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(owner).write(start);
    }
}
