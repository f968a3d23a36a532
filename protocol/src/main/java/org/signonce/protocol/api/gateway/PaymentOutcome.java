package org.signonce.protocol.api.gateway;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * A gateway's answer to one {@link PaymentRequest}.
 *
 * @param code the {@link #refusal} or the {@link #reason}. The encoding omits a reason: see {@link GatewayMethods#GET_PENDING_REASONS}.
 * @param certificate present only when the status is {@code ACCEPTED} and the request asked for it
 */
public record PaymentOutcome(
        Status status, @Nullable RefusalCode code, @Nullable Certificate certificate) implements Encodable {
    public static final PaymentOutcome ACCEPTED = new PaymentOutcome(Status.ACCEPTED, null, null);
    public static final PaymentOutcome TIMED_OUT = new PaymentOutcome(Status.TIMED_OUT, null, null);
    public static final PaymentOutcome PENDING = new PaymentOutcome(Status.PENDING, null, null);
    public static final PaymentOutcome IN_PROGRESS = new PaymentOutcome(Status.IN_PROGRESS, null, null);

    /** The order is the wire format. */
    public enum Status {
        /** The certificate is durable and will be settled. */
        ACCEPTED,
        /** This attempt will not be settled. */
        REFUSED,
        /** No quorum arrived in time, and this attempt will not be settled. */
        TIMED_OUT,
        /** Not accepted, but it may still be settled. A terminal reverses it; a wallet sends the same bytes again. */
        PENDING,
        /** Undecided when the rest of its batch was answered. Send the request again at once to await the outcome. */
        IN_PROGRESS
    }

    public PaymentOutcome {
        boolean isCodeValid = status == Status.PENDING || (code != null) == (status == Status.REFUSED);
        if (!isCodeValid || (certificate != null && status != Status.ACCEPTED)) {
            throw new IllegalArgumentException(
                    "status %s does not match code %s or the certificate".formatted(status, code));
        }
    }

    public static PaymentOutcome ofRefusal(RefusalCode refusal) {
        return new PaymentOutcome(Status.REFUSED, refusal, null);
    }

    public static PaymentOutcome ofPending(RefusalCode reason) {
        return new PaymentOutcome(Status.PENDING, reason, null);
    }

    public static PaymentOutcome ofCertificate(Certificate certificate) {
        return new PaymentOutcome(Status.ACCEPTED, null, certificate);
    }

    public static PaymentOutcome readFrom(ByteReader reader) {
        return switch (OrdinalCodec.read(reader, "payment status", Status.class)) {
            case ACCEPTED -> reader.readBoolean() ? ofCertificate(Certificate.readFrom(reader)) : ACCEPTED;
            case REFUSED -> ofRefusal(RefusalCode.readFrom(reader));
            case TIMED_OUT -> TIMED_OUT;
            case PENDING -> PENDING;
            case IN_PROGRESS -> IN_PROGRESS;
        };
    }

    /** Returns the code exactly when the status is {@code REFUSED}. */
    public @Nullable RefusalCode refusal() {
        return status == Status.REFUSED ? code : null;
    }

    /** Returns the code that ended a {@code PENDING} attempt, although nothing proves that the spend is never paid. */
    public @Nullable RefusalCode reason() {
        return status == Status.PENDING ? code : null;
    }

    public boolean isAccepted() {
        return status == Status.ACCEPTED;
    }

    /** Returns whether the payment failed for lack of time, capacity or operators, so that the next one may fail too. */
    public boolean indicatesOverload() {
        return status == Status.TIMED_OUT
                || (status == Status.PENDING && code == null)
                || code == RefusalCode.OVERLOADED
                || code == RefusalCode.QUORUM_UNAVAILABLE;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        OrdinalCodec.write(writer, status);
        RefusalCode refusal = refusal();
        if (refusal != null) {
            writer.write(refusal);
        } else if (isAccepted()) {
            writer.writeOptional(certificate);
        }
    }
}
