package org.signonce.client.terminal;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.RefusalCode;

/**
 * The terminal's final decision on one tap. Unless it is {@code ACCEPTED}, the shopper's net debit is zero.
 *
 * @param refusal present exactly when the status is {@code REFUSED}
 * @param reversing whether the spend may have left the terminal, so that the terminal reverses it
 */
public record TapResult(Status status, @Nullable RefusalCode refusal, boolean reversing) {
    static final TapResult ACCEPTED = new TapResult(Status.ACCEPTED, null, false);
    static final TapResult TIMED_OUT = new TapResult(Status.TIMED_OUT, null, true);
    static final TapResult ABORTED = new TapResult(Status.ABORTED, null, true);

    public enum Status {
        ACCEPTED,
        REFUSED,
        TIMED_OUT,
        ABORTED
    }

    public boolean isAccepted() {
        return status == Status.ACCEPTED;
    }
}
