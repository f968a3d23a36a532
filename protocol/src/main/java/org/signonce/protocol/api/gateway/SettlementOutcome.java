package org.signonce.protocol.api.gateway;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * A gateway's answer to a reversal, a refund or a status query: the spend's state on the ledger, or a refusal.
 *
 * @param refusal present exactly when the state is {@code REFUSED}
 * @param paidAmount what the ledger has credited to the payee for the spend, before refunds
 * @param refundedAmount the part of {@code paidAmount} that the owner has back or is certain to get back
 * @param owedAmount what the payee must pay back as well, and is not known to have funded
 */
public record SettlementOutcome(
        State state, @Nullable RefusalCode refusal, long paidAmount, long refundedAmount, long owedAmount)
        implements Encodable {
    /** The order is the wire format. */
    public enum State {
        /** The gateway refused the request; it says nothing about the spend. */
        REFUSED,
        /** The ledger holds neither a certificate nor a reversal of the spend. */
        UNKNOWN,
        /** The ledger holds the certificate, but its batch is not confirmed yet. */
        RECEIVED,
        /** The payee's credit is confirmed. */
        CONFIRMED,
        /** A conflicting certificate was paid. What the locks did not pay of this one is a claim against bonds. */
        CLAIMED,
        /** Reversed before the payee was credited. A certificate credits the owner. */
        VOIDED,
        /** Reversed after the payee was credited. The amounts tell what is paid back and what is owed. */
        REFUND_DUE,
        /** Answers a refund: the owner has the amount or is certain to get it. */
        REFUNDED,
        /** Answers a refund: the ledger has recorded it as the payee's debt, which is not known to be funded. */
        REFUND_OWED,
        /** An open hold. The payee has received nothing yet. */
        HELD,
        /** A hold of which the payee has received {@code paidAmount}, and the owner the rest. */
        CAPTURED,
        /** A hold that the payee has returned whole. */
        CANCELED,
        /** A hold that the ledger has returned whole. */
        EXPIRED
    }

    public SettlementOutcome {
        if ((refusal != null) != (state == State.REFUSED)) {
            throw new IllegalArgumentException("state %s does not match refusal %s".formatted(state, refusal));
        }
    }

    /** Creates an outcome whose paid and owed amounts are 0. */
    public SettlementOutcome(State state, @Nullable RefusalCode refusal, long refundedAmount) {
        this(state, refusal, 0, refundedAmount, 0);
    }

    public static SettlementOutcome ofState(State state) {
        return new SettlementOutcome(state, null, 0, 0, 0);
    }

    public static SettlementOutcome ofRefusal(RefusalCode refusal) {
        return new SettlementOutcome(State.REFUSED, refusal, 0, 0, 0);
    }

    public static SettlementOutcome readFrom(ByteReader reader) {
        State state = OrdinalCodec.read(reader, "settlement state", State.class);
        return state == State.REFUSED
                ? ofRefusal(RefusalCode.readFrom(reader))
                : new SettlementOutcome(state, null, reader.readVarint(), reader.readVarint(), reader.readVarint());
    }

    public SettlementOutcome withState(State newState) {
        return new SettlementOutcome(newState, null, paidAmount, refundedAmount, owedAmount);
    }

    /** Returns whether the ledger has given a receipt for a reversal of the spend. */
    public boolean isReversed() {
        return state == State.VOIDED || state == State.REFUND_DUE;
    }

    /** Returns whether the caller must send the same request again later. */
    public boolean isRetryable() {
        return refusal != null && refusal.isRetryable();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        OrdinalCodec.write(writer, state);
        if (refusal != null) {
            writer.write(refusal);
        } else {
            writer.writeVarint(paidAmount).writeVarint(refundedAmount).writeVarint(owedAmount);
        }
    }
}
