package org.signonce.protocol;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;

/**
 * An order to close a hold: the payee receives {@code amount}, and the owner the rest. An amount of 0 cancels the hold.
 *
 * @param taps the hold, and then its increments, which pay in this order
 * @param captureId chosen by the caller, so that a repetition succeeds and another capture fails; a cancellation needs none
 */
public record Capture(List<Spend> taps, String captureId, long amount) implements Encodable {
    public static final int MAX_TAPS = 16;
    public static final int MAX_ID_LENGTH = 64;
    public static final Codec<List<Capture>> LIST_CODEC =
            Codec.of(Capture::readFrom).toListCodec("capture count", 1024);

    public Capture {
        taps = List.copyOf(taps);
        Arguments.requireInRange("the count of the hold and its increments", taps.size(), 1, MAX_TAPS);
        Arguments.requireNonNegative("amount", amount);
        if (amount > 0 || !captureId.isEmpty()) {
            requireValidId(captureId);
        }
        requireHold(taps.getFirst());
        for (int index = 1; index < taps.size(); index++) {
            requireIncrement(taps.getFirst(), taps.get(index));
            if (taps.indexOf(taps.get(index)) < index) {
                throw new IllegalArgumentException(
                        "paymentId=%s is listed twice".formatted(taps.get(index).paymentId()));
            }
        }
    }

    /** Captures {@code amount} of a hold without increments. */
    public static Capture of(Spend hold, String captureId, long amount) {
        return new Capture(List.of(hold), captureId, amount);
    }

    /** @param taps the hold, and then its increments */
    public static Capture ofCancellation(List<Spend> taps) {
        return new Capture(taps, "", 0);
    }

    /** Returns {@code captureId}, or throws {@link IllegalArgumentException}. */
    public static String requireValidId(String captureId) {
        boolean isValid = !captureId.isEmpty() && captureId.length() <= MAX_ID_LENGTH;
        for (int index = 0; isValid && index < captureId.length(); index++) {
            isValid = captureId.charAt(index) > ' ' && captureId.charAt(index) <= '~';
        }
        if (!isValid) {
            throw new IllegalArgumentException(
                    "a capture ID must be 1 to %d printable ASCII characters, without spaces".formatted(MAX_ID_LENGTH));
        }
        return captureId;
    }

    /** Returns {@code spend}, or throws {@link IllegalArgumentException}. */
    public static Spend requireHold(Spend spend) {
        if (!spend.isHold()) {
            throw new IllegalArgumentException(
                    "paymentId=%s names a purchase, not a hold".formatted(spend.paymentId()));
        }
        return spend;
    }

    /** Returns whether one ledger partition can close both spends together, for one owner and one payee. */
    public static boolean isIncrement(Spend hold, Spend increment) {
        return increment.isHold()
                && increment.owner().equals(hold.owner())
                && increment.committeeId() == hold.committeeId()
                && increment.payee().equals(hold.payee());
    }

    /** Returns {@code increment}, or throws {@link IllegalArgumentException}. */
    public static Spend requireIncrement(Spend hold, Spend increment) {
        if (!isIncrement(hold, requireHold(increment))) {
            throw new IllegalArgumentException("paymentId=%s has another wallet, committee or merchant than the hold"
                    .formatted(increment.paymentId()));
        }
        return increment;
    }

    public static Capture readFrom(ByteReader reader) {
        return new Capture(
                reader.readList("tap count", MAX_TAPS, Spend::readFrom),
                reader.readString("capture ID", MAX_ID_LENGTH),
                reader.readVarint());
    }

    public Spend getHold() {
        return taps.getFirst();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(taps).writeString(captureId).writeVarint(amount);
    }
}
