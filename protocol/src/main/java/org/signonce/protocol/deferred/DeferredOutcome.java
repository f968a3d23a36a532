package org.signonce.protocol.deferred;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * A gateway's answer to the collection of one deferred tap.
 *
 * @param code why the tap is not collected; null for {@code COLLECTED}, and after a timeout
 * @param proof present only with the code {@code CONFLICT}. A tap that is lost to a conflict without one was released, renewed or swept by its owner
 */
public record DeferredOutcome(
        Status status, @Nullable RefusalCode code, @Nullable DoubleSpendProof proof) implements Encodable {
    public static final DeferredOutcome COLLECTED = new DeferredOutcome(Status.COLLECTED, null, null);

    /**
     * The consent has ended, and the operators' answers allow neither a certificate nor a release. The terminal reverses the tap, which
     * returns its coins and makes its loss final. No other outcome has this code, because no hold is collected.
     */
    public static final DeferredOutcome NEEDS_REVERSAL = ofPending(RefusalCode.HOLD_EXPIRED);

    private static final List<Status> STATUSES = List.of(Status.values());

    /** The order is the wire format. */
    public enum Status {
        /** A gateway has accepted the payment, so it is as safe as an online tap. */
        COLLECTED,
        /** Not collected yet. The terminal keeps the tap and sends it again. */
        PENDING,
        /** The payment can never be accepted. */
        LOST
    }

    public DeferredOutcome {
        if ((status == Status.COLLECTED && code != null)
                || (status == Status.LOST && code == null)
                || (proof != null && code != RefusalCode.CONFLICT)) {
            throw new IllegalArgumentException("status %s does not match code %s or the proof".formatted(status, code));
        }
    }

    public static DeferredOutcome ofPending(@Nullable RefusalCode code) {
        return new DeferredOutcome(Status.PENDING, code, null);
    }

    public static DeferredOutcome readFrom(ByteReader reader) {
        return new DeferredOutcome(
                STATUSES.get(reader.readBoundedInt("deferred status", STATUSES.size() - 1)),
                reader.readOptional(RefusalCode::readFrom),
                reader.readOptional(DoubleSpendProof::readFrom));
    }

    /** Returns whether the tap is pending because of its own coins or committee, so that an early repetition would not help. */
    public boolean isBlocked() {
        return status == Status.PENDING && code != null && !code.isRetryable() && code != RefusalCode.UNAUTHENTICATED;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(STATUSES.indexOf(status)).writeOptional(code).writeOptional(proof);
    }
}
