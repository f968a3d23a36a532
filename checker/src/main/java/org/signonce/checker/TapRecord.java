package org.signonce.checker;

import java.nio.ByteBuffer;
import org.signonce.checker.history.SenderKind;
import org.signonce.checker.history.TapOutcome;

/** The fields of a tap record that follow its spend. */
record TapRecord(long price, SenderKind sender, TapOutcome outcome, long voterMask, long timeMillis) {
    private static final SenderKind[] SENDER_KINDS = SenderKind.values();
    private static final TapOutcome[] TAP_OUTCOMES = TapOutcome.values();

    static TapRecord read(ByteBuffer fields) {
        return new TapRecord(
                fields.getLong(),
                SENDER_KINDS[fields.get()],
                TAP_OUTCOMES[fields.get()],
                fields.getLong(),
                fields.getLong());
    }
}
