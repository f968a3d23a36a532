package org.signonce.gateway.lane;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The calls from a gateway to the gateway of another lane. The callee serves each request itself, whatever its key. */
public final class LaneMethods {
    /** An empty list is a probe, which is answered at once. */
    public static final Method<List<ForwardedPayment>, ForwardReply> FORWARD_PAYMENTS = new Method<>(
            494,
            "gateway.forward_payments",
            Access.SAME_ORGANIZATION,
            Codec.of(ForwardedPayment::readFrom).toListCodec("batch size", GatewayMethods.MAX_BATCH_SIZE),
            Codec.of(ForwardReply::readFrom));

    public static final Method<List<NamedReversal>, List<SettlementOutcome>> FORWARD_REVERSALS = new Method<>(
            486,
            "gateway.forward_reversals",
            Access.SAME_ORGANIZATION,
            GatewayMethods.REVERSE_PAYMENTS.requestCodec(),
            GatewayMethods.REVERSE_PAYMENTS.responseCodec());

    private LaneMethods() {}

    /**
     * @param request has the timeout that remains
     * @param connectionId the client's connection at the forwarding gateway
     * @param followedPercent as in the client's request
     */
    public record ForwardedPayment(PaymentRequest request, long connectionId, int followedPercent)
            implements Encodable {
        static ForwardedPayment readFrom(ByteReader reader) {
            return new ForwardedPayment(
                    PaymentRequest.readFrom(reader),
                    reader.readLong(),
                    reader.readBoundedInt("followedPercent", AdvisedOutcomes.ADMIT_ALL));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(request).writeLong(connectionId).writeVarint(followedPercent);
        }
    }

    /** From best to worst. */
    public enum GatewayState {
        READY,
        /** The gateway is warming up, or has just refused a payment for overload. */
        DEGRADED,
        /** The gateway refuses every payment. */
        UNAVAILABLE
    }

    /**
     * Unlike the replies to clients, it encodes the {@linkplain PaymentOutcome#reason reasons} of pending outcomes.
     *
     * @param serverTiming the stages of the last admitted payment to end, or an empty string
     */
    @SuppressWarnings("EnumOrdinal")
    public record ForwardReply(List<PaymentOutcome> outcomes, int admitPercent, GatewayState state, String serverTiming)
            implements Encodable {
        private static final int MAX_TIMING_BYTES = 1024;

        public ForwardReply {
            outcomes = List.copyOf(outcomes);
            Arguments.requireInRange("admitPercent", admitPercent, 1, AdvisedOutcomes.ADMIT_ALL);
        }

        static ForwardReply readFrom(ByteReader reader) {
            return new ForwardReply(
                    reader.readList("batch size", GatewayMethods.MAX_BATCH_SIZE, ForwardReply::readOutcome),
                    reader.readBoundedInt("admitPercent", AdvisedOutcomes.ADMIT_ALL),
                    GatewayState.values()[reader.readBoundedInt("gateway state", GatewayState.values().length - 1)],
                    reader.readString("server timing", MAX_TIMING_BYTES));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeList(outcomes, ForwardReply::writeOutcome);
            writer.writeVarint(admitPercent).writeVarint(state.ordinal()).writeString(serverTiming);
        }

        private static PaymentOutcome readOutcome(ByteReader reader) {
            PaymentOutcome outcome = PaymentOutcome.readFrom(reader);
            return outcome.status() == PaymentOutcome.Status.PENDING && reader.readBoolean()
                    ? PaymentOutcome.ofPending(RefusalCode.readFrom(reader))
                    : outcome;
        }

        private static void writeOutcome(ByteWriter writer, PaymentOutcome outcome) {
            writer.write(outcome);
            if (outcome.status() == PaymentOutcome.Status.PENDING) {
                writer.writeOptional(outcome.reason());
            }
        }
    }
}
