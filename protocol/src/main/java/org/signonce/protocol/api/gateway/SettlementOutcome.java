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
 * @param refundedAmount in the answer to a status query, the sum that the payee was ordered to pay back; otherwise 0
 */
public record SettlementOutcome(State state, @Nullable RefusalCode refusal, long refundedAmount) implements Encodable {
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
        /** A conflicting certificate was paid; this one is a claim against the equivocators' bonds. */
        CLAIMED,
        /** Reversed before the payee was credited. A certificate credits the owner. */
        VOIDED,
        /** Reversed after the payee was credited. The ledger moves the amount from the payee to the owner. */
        REFUND_DUE,
        /** Answers a refund: the ledger has recorded it. */
        REFUNDED
    }

    public SettlementOutcome {
        if ((refusal != null) != (state == State.REFUSED)) {
            throw new IllegalArgumentException("state %s does not match refusal %s".formatted(state, refusal));
        }
    }

    public static SettlementOutcome ofState(State state) {
        return new SettlementOutcome(state, null, 0);
    }

    public static SettlementOutcome ofRefusal(RefusalCode refusal) {
        return new SettlementOutcome(State.REFUSED, refusal, 0);
    }

    public static SettlementOutcome readFrom(ByteReader reader) {
        State state = OrdinalCodec.read(reader, "settlement state", State.class);
        return state == State.REFUSED
                ? ofRefusal(RefusalCode.readFrom(reader))
                : new SettlementOutcome(state, null, reader.readVarint());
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
            writer.writeVarint(refundedAmount);
        }
    }
}
