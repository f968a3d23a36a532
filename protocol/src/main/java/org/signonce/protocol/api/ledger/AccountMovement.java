package org.signonce.protocol.api.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * One credit or debit of an account.
 *
 * @param amount positive, or 0 for a claim that the locks paid nothing of; {@code kind} gives the direction
 * @param reference the ID of the spend, operation or lock that caused it
 * @param spend present exactly for a {@code PAYMENT}, a {@code CLAIMED_PAYMENT} and a {@code CAPTURE}
 */
public record AccountMovement(
        Kind kind, long amount, Hash reference, @Nullable Spend spend) {
    /** The order is the wire and disk format. */
    public enum Kind {
        PAYMENT(true),
        REFUND_PAID(false),
        REFUND_RECEIVED(true),
        CLAIM_PAID(true),
        RETURNED_SPEND(true),
        SPEND_TO_INVALID_LOCK(true),
        RECLAIM(true),
        ISSUE(true),
        TRANSFER_SENT(false),
        TRANSFER_RECEIVED(true),
        LOCKS_FUNDED(false),
        BOND_POSTED(false),
        BOND_RELEASED(true),
        /** A payment that overlaps settled coins. The amount is what its locks paid; the rest is a claim. */
        CLAIMED_PAYMENT(true),
        /** The captured part of a hold. */
        CAPTURE(true),
        REDEMPTION(false);

        private static final List<Kind> BY_ID = List.of(values());

        private final boolean isCredit;

        Kind(boolean isCredit) {
            this.isCredit = isCredit;
        }

        private boolean hasSpend() {
            return this == PAYMENT || this == CLAIMED_PAYMENT || this == CAPTURE;
        }
    }

    public AccountMovement {
        if ((spend != null) != kind.hasSpend()) {
            throw new IllegalArgumentException("kind %s does not match spend %s".formatted(kind, spend));
        }
    }

    public static AccountMovement ofPayment(Spend spend) {
        return new AccountMovement(Kind.PAYMENT, spend.amount(), spend.id(), spend);
    }

    public static AccountMovement ofClaimedPayment(Spend spend, long lockPaidAmount) {
        return new AccountMovement(Kind.CLAIMED_PAYMENT, lockPaidAmount, spend.id(), spend);
    }

    public static AccountMovement of(Kind kind, long amount, Hash reference) {
        return new AccountMovement(kind, amount, reference, null);
    }

    /** Reads a movement of {@code account}, which the encoding omits. */
    public static AccountMovement readFrom(ByteReader reader, PublicKey account) {
        Kind kind = Kind.BY_ID.get(reader.readBoundedInt("movement kind", Kind.BY_ID.size() - 1));
        if (!kind.hasSpend()) {
            return of(kind, reader.readVarint(), Hash.readFrom(reader));
        }
        Spend spend = new Spend(
                reader.getNetworkId(),
                PublicKey.readFrom(reader),
                Committee.readId(reader),
                reader.readList("input count", Spend.MAX_INPUTS, Input::readFrom),
                new Payee.Account(account),
                PaymentId.readFrom(reader));
        return kind == Kind.PAYMENT
                ? ofPayment(spend)
                : new AccountMovement(kind, reader.readVarint(), spend.id(), spend);
    }

    /** Returns the change of the account's balance. */
    public long getSignedAmount() {
        return kind.isCredit ? amount : -amount;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(Kind.BY_ID.indexOf(kind));
        if (spend == null) {
            writer.writeVarint(amount).write(reference);
        } else {
            writer.write(spend.owner()).writeVarint(spend.committeeId());
            writer.writeList(spend.inputs()).write(spend.paymentId());
            if (kind != Kind.PAYMENT) {
                writer.writeVarint(amount);
            }
        }
    }
}
