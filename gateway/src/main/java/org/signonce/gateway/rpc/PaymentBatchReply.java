package org.signonce.gateway.rpc;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/**
 * The response to one batch of payments. It is sent when all are decided, or a short time after the first is, so a slow
 * payment delays the others for that time at most. A refusal for overload does not start that time: the client
 * would have to send every admitted payment again.
 */
final class PaymentBatchReply {
    private final Environment environment;
    private final Duration linger;
    private final Consumer<List<PaymentOutcome>> onReply;
    private final PaymentOutcome[] outcomes;
    private @Nullable Cancellable timer;
    private int undecidedCount;
    private boolean isSent;

    PaymentBatchReply(Environment environment, Duration linger, int size, Consumer<List<PaymentOutcome>> onReply) {
        this.environment = environment;
        this.linger = linger;
        this.onReply = onReply;
        this.outcomes = new PaymentOutcome[size];
        this.undecidedCount = size;
        Arrays.fill(outcomes, PaymentOutcome.IN_PROGRESS);
    }

    /** Records an outcome, and returns false if the response has already been sent. */
    boolean setOutcome(int index, PaymentOutcome outcome) {
        if (isSent) {
            return false;
        }
        outcomes[index] = outcome;
        if (--undecidedCount == 0) {
            send();
        } else if (timer == null && outcome.refusal() != RefusalCode.OVERLOADED) {
            timer = environment.schedule(linger, this::send);
        }
        return true;
    }

    void send() {
        isSent = true;
        if (timer != null) {
            timer.cancel();
        }
        onReply.accept(Arrays.asList(outcomes));
    }
}
