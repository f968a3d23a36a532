package org.signonce.protocol;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;

/** Why a guarantor, gateway, terminal or the ledger refused one spend. IDs and names are stable. */
public enum RefusalCode implements Encodable {
    INVALID_SIGNATURE(1, false, "the owner's signature is invalid"),
    INVALID_LOCK_PROOF(2, false, "a lock proof is invalid"),
    LOCK_MISMATCH(3, false, "a lock does not match its input, or the spend's owner or committee"),
    RANGE_OUT_OF_BOUNDS(4, false, "an input range exceeds its lock's amount"),
    UNKNOWN_COMMITTEE(5, false, "the committee is not registered, or does not include this operator"),
    INSUFFICIENT_VOTES(6, false, "the certificate lacks, or its committee cannot give, the required valid votes"),
    CONFLICT(7, false, "an input overlaps that of another spend"),
    LOCK_EXPIRED(8, false, "a lock is too close to its fallback time, or past it"),
    UNKNOWN_LOCK(9, false, "the ledger holds no such lock"),
    WRONG_PAYEE(10, false, "the payee is not the receiver's account"),
    WRONG_AMOUNT(11, false, "the amount is not the requested price"),
    WRONG_PAYMENT_ID(12, false, "the paymentId was not issued by this terminal, or is already used"),
    REVERSED(13, false, "the payment has been reversed"),
    UNAUTHENTICATED(14, false, "the terminal's credential is missing or invalid"),
    WRONG_SHARD(15, true, "this node does not serve the spend's partition key"),
    PROOF_REQUIRED(16, true, "the guarantor does not know a lock and needs its proof"),
    NO_TIME_BOUND(17, true, "the receiver has no bound on ledger time"),
    QUORUM_UNAVAILABLE(18, true, "too few guarantors are available for a quorum"),
    OVERLOADED(19, true, "the node is overloaded"),
    UNAVAILABLE(20, true, "the node cannot serve the request now"),
    NOT_SETTLED(21, true, "the payment has not reached the ledger, or the hold to refund is not captured"),
    REFUND_LIMIT_EXCEEDED(22, false, "the refunds would exceed what the payment has paid"),
    REVERSAL_KEY_UNREGISTERED(23, true, "the merchant has not registered its acquirer's reversal key"),
    REFUND_ID_REUSED(24, false, "an earlier refund of this payment has the same ID and another amount"),
    INSUFFICIENT_FUNDS(
            25, false, "the merchant's available balance did not cover the refund; add funds, and use a new refund ID"),
    REVERSAL_NOT_FINAL(26, true, "the ledger has recorded the reversal, but too few guarantors have"),
    /** Only ever the reason of a pending outcome, so no client of release 0.4.0 receives it. */
    AMOUNT_LIMIT_EXCEEDED(27, false, "the amount exceeds the merchant's max_amount"),
    HOLD_CAPTURED(28, false, "the hold is already captured, under another capture ID"),
    HOLD_CANCELED(29, false, "the hold is canceled or reversed"),
    HOLD_EXPIRED(30, false, "the hold has expired"),
    NOT_HELD(31, false, "the ledger has booked this payment as a purchase or a claim; refund what is not due"),
    CAPTURE_ID_REUSED(
            32,
            false,
            "the hold is already captured, under this capture ID and with another amount or other increments"),
    CAPTURE_LIMIT_EXCEEDED(33, false, "the amount exceeds the hold and its open increments"),
    WRONG_WALLET(34, false, "the increment is from another wallet or committee than its hold");

    private static final @Nullable RefusalCode[] BY_ID = new RefusalCode[256];

    static {
        for (RefusalCode code : values()) {
            BY_ID[code.id] = code;
        }
    }

    private final int id;
    private final boolean retryable;
    private final String description;

    RefusalCode(int id, boolean retryable, String description) {
        this.id = id;
        this.retryable = retryable;
        this.description = description;
    }

    public static RefusalCode readFrom(ByteReader reader) {
        return fromId(reader.readByte());
    }

    /** IDs start at 1, so a message may use 0 for success. */
    public static RefusalCode fromId(int id) {
        RefusalCode code = id >= 0 && id < BY_ID.length ? BY_ID[id] : null;
        if (code == null) {
            throw new DecodeException("unknown refusal code " + id);
        }
        return code;
    }

    public int getId() {
        return id;
    }

    /** Returns whether the same bytes may succeed later. */
    public boolean isRetryable() {
        return retryable;
    }

    public String getDescription() {
        return description;
    }

    /** Returns the name used in JSON and metrics, such as {@code lock_expired}. */
    public String getExternalName() {
        return name().toLowerCase(Locale.ROOT);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(id);
    }
}
