package org.signonce.protocol.api.ledger;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * A batch entry that concerns one spend: its certificate, its reversal, a refund or the end of its hold.
 *
 * @param amount what a reversal or refund pays back or a capture pays, and otherwise the spend's amount
 * @param voters empty unless the entry is a certificate
 * @param refundNonce identifies a refund among those of its spend; null if the ledger has not stored it
 * @param isAdvanced whether a repayment went to the owner's return balance, and so debited the payee in the same batch
 */
public record PaymentEvent(
        Position position,
        Kind kind,
        long amount,
        MemberSet voters,
        @Nullable Long refundNonce,
        boolean isAdvanced,
        Spend spend)
        implements Encodable {
    /** The order is the wire format. */
    public enum Kind implements Encodable {
        /** The certificate paid the payee. */
        RECEIVED,
        /** The certificate overlaps a settled spend. */
        CLAIMED,
        /** The certificate of a reversed spend returned the coins to the owner. */
        RETURNED,
        REVERSED,
        REFUNDED,
        /** The certificate opened a hold. */
        HELD,
        CAPTURED,
        CANCELED,
        EXPIRED;

        private static final List<Kind> BY_ID = List.of(values());

        public static Kind readFrom(ByteReader reader) {
            return BY_ID.get(reader.readBoundedInt("event kind", BY_ID.size() - 1));
        }

        public int getId() {
            return BY_ID.indexOf(this);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(getId());
        }
    }

    /** Identifies and orders the events of one partition. */
    public record Position(long height, int blockIndex, int eventIndex) implements Encodable, Comparable<Position> {
        private static final Comparator<Position> ORDER = Comparator.comparingLong(Position::height)
                .thenComparingInt(Position::blockIndex)
                .thenComparingInt(Position::eventIndex);

        public static Position createStartOfBatch(long height) {
            return new Position(height, 0, 0);
        }

        public static Position readFrom(ByteReader reader) {
            return new Position(
                    reader.readVarint(),
                    reader.readBoundedInt("blockIndex", Integer.MAX_VALUE),
                    reader.readBoundedInt("eventIndex", Integer.MAX_VALUE));
        }

        public boolean isBefore(Position other) {
            return compareTo(other) < 0;
        }

        @Override
        public int compareTo(Position other) {
            return ORDER.compare(this, other);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(height).writeVarint(blockIndex).writeVarint(eventIndex);
        }
    }

    public PaymentEvent withRefundNonce(@Nullable Long nonce) {
        return new PaymentEvent(position, kind, amount, voters, nonce, isAdvanced, spend);
    }

    public PaymentEvent markAdvanced() {
        return new PaymentEvent(position, kind, amount, voters, refundNonce, true, spend);
    }

    public static PaymentEvent readFrom(ByteReader reader) {
        var event = new PaymentEvent(
                Position.readFrom(reader),
                Kind.readFrom(reader),
                reader.readVarint(),
                MemberSet.readFrom(reader),
                reader.readOptional(ByteReader::readLong),
                reader.readBoolean(),
                Spend.readFrom(reader));
        return event.spend.isHold() ? event.fromWireForm() : event;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        toWireForm().writeFields(writer);
    }

    /**
     * Any owner can put a hold into a merchant's events, and a reader of release 0.4.0 fails on an unknown kind. So the events of a hold
     * are sent as the earlier kinds that move the same money, with a combination of fields that those never have.
     */
    private PaymentEvent toWireForm() {
        return switch (kind) {
            case HELD -> new PaymentEvent(position, Kind.RECEIVED, 0, voters, null, false, spend);
            case CAPTURED -> new PaymentEvent(position, Kind.RECEIVED, amount, voters, null, false, spend);
            case CANCELED -> new PaymentEvent(position, Kind.RETURNED, 0, voters, null, false, spend);
            case EXPIRED -> new PaymentEvent(position, Kind.RETURNED, 0, voters, null, true, spend);
            case RECEIVED, CLAIMED, RETURNED, REVERSED, REFUNDED -> this;
        };
    }

    private PaymentEvent fromWireForm() {
        if (amount == 0 && (kind == Kind.RECEIVED || kind == Kind.RETURNED)) {
            Kind holdKind = kind == Kind.RECEIVED ? Kind.HELD : isAdvanced ? Kind.EXPIRED : Kind.CANCELED;
            return new PaymentEvent(position, holdKind, spend.amount(), voters, null, false, spend);
        }
        return kind == Kind.RECEIVED && voters.isEmpty()
                ? new PaymentEvent(position, Kind.CAPTURED, amount, voters, null, false, spend)
                : this;
    }

    private void writeFields(ByteWriter writer) {
        writer.write(position).write(kind).writeVarint(amount).write(voters).writeBoolean(refundNonce != null);
        if (refundNonce != null) {
            writer.writeLong(refundNonce);
        }
        writer.writeBoolean(isAdvanced).write(spend);
    }
}
