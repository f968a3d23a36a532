package org.signonce.gateway.deferred;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.Environment;

/** The deferred taps of one committee and one home, which can be silent together. */
final class CollectionQueue {
    private static final long MAX_WAIT_MILLIS = 3_000;

    record Tap(long connectionId, PaymentRequest request, long arrivalMillis, Consumer<PaymentOutcome> callback) {}

    @FunctionalInterface
    interface Submitter {
        void submitTap(Tap tap, Consumer<PaymentOutcome> callback);
    }

    private record Attempt(long sequence, long startMillis) {}

    private final Environment environment;
    private final CollectionWindow window;
    private final Submitter submitter;
    private final ArrayDeque<Tap> taps = new ArrayDeque<>();

    /** The attempts that occupy the window, the oldest first. */
    private final SequencedSet<Attempt> attempts = new LinkedHashSet<>();

    private long attemptCount;

    /** The time of the last outcome that was neither a timeout nor a missing quorum. */
    private long lastAnswerMillis = Long.MIN_VALUE;

    CollectionQueue(Environment environment, CollectionWindow window, Submitter submitter) {
        this.environment = environment;
        this.window = window;
        this.submitter = submitter;
    }

    void addTap(Tap tap) {
        taps.addLast(tap);
    }

    boolean isEmpty() {
        return taps.isEmpty();
    }

    int getWindowSize() {
        return window.getSize();
    }

    /** Refuses the taps that may wait no longer. Returns whether it has then submitted one. */
    boolean tryStartTap() {
        long nowMillis = environment.getMonotonicMillis();
        while (!taps.isEmpty() && nowMillis - taps.getFirst().arrivalMillis() > MAX_WAIT_MILLIS) {
            Tap tap = taps.removeFirst();
            // OVERLOADED makes the terminal's next request smaller, which would slow its other committees.
            tap.callback()
                    .accept(PaymentOutcome.ofPending(
                            lastAnswerMillis < tap.arrivalMillis()
                                    ? RefusalCode.QUORUM_UNAVAILABLE
                                    : RefusalCode.OVERLOADED));
        }
        // A tap that is overdue although others were answered waits for a silent operator, and uses no capacity.
        while (!attempts.isEmpty()
                && attempts.getFirst().startMillis() < lastAnswerMillis
                && window.isOverdue(nowMillis - attempts.getFirst().startMillis())) {
            attempts.removeFirst();
        }
        if (taps.isEmpty() || !window.hasRoom(attempts.size(), nowMillis)) {
            return false;
        }
        submitTap(taps.removeFirst(), nowMillis);
        return true;
    }

    private void submitTap(Tap tap, long startMillis) {
        var attempt = new Attempt(attemptCount++, startMillis);
        attempts.add(attempt);
        submitter.submitTap(tap, outcome -> {
            long nowMillis = environment.getMonotonicMillis();
            attempts.remove(attempt);
            if (!outcome.indicatesOverload() || outcome.code() == RefusalCode.OVERLOADED) {
                lastAnswerMillis = nowMillis;
                window.recordOutcome(outcome, nowMillis - startMillis);
            } else if (lastAnswerMillis < startMillis) {
                window.recordSilence();
            }
            tap.callback().accept(outcome);
        });
    }
}
