package org.signonce.ledger.state.hold;

import org.signonce.protocol.Capture;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.HoldState;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * What has become of one hold or increment. The history keeps the record of a closed one for ever.
 *
 * @param height the batch that closed it, or in which an open one expires
 * @param capturedAmount what the payee has received of this tap
 * @param captureId that of the capture, or empty
 * @param orderedAmount what the capture took from all its taps
 * @param tapsChecksum identifies the list of those taps
 */
public record HoldRecord(
        HoldState state, long height, long capturedAmount, String captureId, long orderedAmount, long tapsChecksum)
        implements Encodable {
    static HoldRecord ofUncaptured(HoldState state, long height) {
        return new HoldRecord(state, height, 0, "", 0, 0);
    }

    static HoldRecord ofCaptured(long height, long capturedAmount, Capture capture) {
        return new HoldRecord(
                HoldState.CAPTURED,
                height,
                capturedAmount,
                capture.captureId(),
                capture.amount(),
                computeChecksum(capture));
    }

    /** It is 0 without increments, which saves eight bytes in the usual record. Only the payee could choose a collision. */
    private static long computeChecksum(Capture capture) {
        return capture.taps().size() == 1
                ? 0
                : capture.taps().stream()
                                .mapToLong(tap -> tap.id().word0())
                                .reduce(0, (checksum, word) -> 31 * checksum + word)
                        >>> 1;
    }

    static HoldRecord readFrom(ByteReader reader) {
        return new HoldRecord(
                HoldState.readFrom(reader),
                reader.readVarint(),
                reader.readVarint(),
                reader.readString("capture ID", Capture.MAX_ID_LENGTH),
                reader.readVarint(),
                reader.readVarint());
    }

    boolean hasParametersOf(Capture capture) {
        return orderedAmount == capture.amount() && tapsChecksum == computeChecksum(capture);
    }

    public boolean isOpen() {
        return state == HoldState.OPEN;
    }

    public long getReturnedAmount(Spend spend) {
        return isOpen() ? 0 : spend.amount() - capturedAmount;
    }

    /** Returns the decision that stands for the certificate's, so that the reversal window starts with the capture. */
    public Decision toPaymentDecision() {
        return new Decision(Outcome.SETTLED, height);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(state.getId()).writeVarint(height).writeVarint(capturedAmount);
        writer.writeString(captureId).writeVarint(orderedAmount).writeVarint(tapsChecksum);
    }
}
