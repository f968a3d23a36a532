package org.signonce.checker;

import java.nio.ByteBuffer;
import org.signonce.checker.history.SenderKind;
import org.signonce.checker.history.TapOutcome;

/** The fields of a tap record that follow its spend. {@code sendTimeMillis} is 0 if unknown, as in histories of 0.3.0. */
record TapRecord(
        long price, SenderKind sender, TapOutcome outcome, long voterMask, long timeMillis, long sendTimeMillis) {
    private static final SenderKind[] SENDER_KINDS = SenderKind.values();
    private static final TapOutcome[] TAP_OUTCOMES = TapOutcome.values();

    static TapRecord read(ByteBuffer fields) {
        return new TapRecord(
                fields.getLong(),
                SENDER_KINDS[fields.get()],
                TAP_OUTCOMES[fields.get()],
                fields.getLong(),
                fields.getLong(),
                fields.hasRemaining() ? fields.getLong() : 0);
    }
}
