package org.signonce.protocol.api.gateway;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.SettlementOutcome.State;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** A {@link SettlementOutcome} as methods 401 to 403 encode it. It has one amount, and fewer states and refusals. */
public record SettlementOutcomeV1(State state, @Nullable RefusalCode refusal, long refundedAmount)
        implements Encodable {
    /** Returns the nearest true answer that a caller of a version 1 method can decode. */
    public static SettlementOutcomeV1 fromOutcome(SettlementOutcome outcome) {
        RefusalCode refusal = outcome.refusal();
        return new SettlementOutcomeV1(
                outcome.state() == State.REFUND_OWED ? State.REFUND_DUE : outcome.state(),
                refusal == null ? null : refusal.toVersion1(),
                outcome.refundedAmount());
    }

    public static SettlementOutcomeV1 readFrom(ByteReader reader) {
        State state = OrdinalCodec.read(reader, "settlement state", State.class);
        return state == State.REFUSED
                ? new SettlementOutcomeV1(state, RefusalCode.readFrom(reader), 0)
                : new SettlementOutcomeV1(state, null, reader.readVarint());
    }

    /**
     * Converts the answer of a gateway that has only version 1 methods. Such a gateway reports a refund whether or not
     * the merchant can fund it, so the refund counts as owed.
     *
     * @param spendAmount the amount of the spend that the request named
     */
    public SettlementOutcome toOutcome(long spendAmount) {
        return switch (state) {
            case REFUSED, UNKNOWN, CLAIMED, VOIDED -> new SettlementOutcome(state, refusal, 0, 0, 0);
            case RECEIVED, CONFIRMED -> new SettlementOutcome(state, null, spendAmount, 0, refundedAmount);
            case REFUND_DUE -> new SettlementOutcome(state, null, spendAmount, 0, spendAmount);
            case REFUNDED, REFUND_OWED -> SettlementOutcome.ofState(State.REFUND_OWED);
        };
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
