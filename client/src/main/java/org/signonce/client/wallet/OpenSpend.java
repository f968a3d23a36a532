package org.signonce.client.wallet;

import java.util.List;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * A spend that the wallet has signed and that it still tracks. Signatures are deterministic, so signing it again yields
 * the same bytes.
 *
 * @param releaseTimeMillis the estimated ledger time at which it was signed
 */
record OpenSpend(Spend spend, Kind kind, long releaseTimeMillis) implements Encodable {
    /** The encoding of a kind is its index here. */
    private static final List<Kind> KINDS = List.of(Kind.PAYMENT, Kind.TRANSFER, Kind.UNDECIDED_TRANSFER);

    enum Kind {
        /** A terminal submits it. */
        PAYMENT,
        /** The wallet submits it. */
        TRANSFER,
        /** No longer submitted, but an earlier attempt may still settle. Its coins are recovered like a payment's. */
        UNDECIDED_TRANSFER
    }

    static OpenSpend readFrom(ByteReader reader) {
        return new OpenSpend(
                Spend.readFrom(reader),
                KINDS.get(reader.readBoundedInt("spend kind", KINDS.size() - 1)),
                reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(spend).writeVarint(KINDS.indexOf(kind)).writeVarint(releaseTimeMillis);
    }

    boolean isActiveTransfer() {
        return kind == Kind.TRANSFER;
    }

    boolean isOverdue(LockSchedule schedule, long timeMillis) {
        return timeMillis - releaseTimeMillis >= schedule.getRecoveryDelayMillis();
    }

    boolean paysOwner() {
        return spend.payee().key().equals(spend.owner());
    }
}
