package org.signonce.ledger.service;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how long anonymous submissions can delay those of gateways, and the end of a batch. A few take their position in the
 * {@link SubmissionQueue} on arrival. The others are verified here, one at a time, and take theirs afterward. Connections take turns.
 *
 * <p>Only reclaims wait for this lane, and only for the submissions that have been in it for a whole batch.
 */
final class VerificationLane {
    /** About 2,500 signatures, which is what a gateway's submission waits for at most. */
    private static final int MAX_ORDERED_BYTES = 256 << 10;

    /** @param closeCount how many batches had begun to close at its arrival */
    private record Verification(long closeCount, SubmissionQueue.Turn turn) {}

    private final ArrayDeque<Verification> urgentVerifications = new ArrayDeque<>();
    private final Long2ObjectLinkedOpenHashMap<ArrayDeque<Verification>> waitingByConnection =
            new Long2ObjectLinkedOpenHashMap<>();
    private int orderedBytes;
    private long closeCount;
    private @Nullable Verification running;

    /** Returns whether a submission of {@code sizeBytes} may take its position now. If so, call {@link #freeOrdered} once it is verified. */
    boolean tryReserveOrdered(int sizeBytes) {
        boolean fits = sizeBytes <= MAX_ORDERED_BYTES - orderedBytes;
        orderedBytes += fits ? sizeBytes : 0;
        return fits;
    }

    void freeOrdered(int sizeBytes) {
        orderedBytes -= sizeBytes;
    }

    void addVerification(long connectionId, SubmissionQueue.Turn verification) {
        waitingByConnection
                .computeIfAbsent(connectionId, (long _) -> new ArrayDeque<>())
                .add(new Verification(closeCount, verification));
        if (running == null) {
            runNext();
        }
    }

    void advanceAge() {
        closeCount++;
    }

    /** Returns false if no verification is overdue. Otherwise runs the overdue ones before all others, and then {@code action}. */
    boolean tryRunAfterOverdue(Runnable action) {
        for (ArrayDeque<Verification> waiting : waitingByConnection.values()) {
            while (!waiting.isEmpty() && isOverdue(waiting.element())) {
                urgentVerifications.add(waiting.remove());
            }
        }
        waitingByConnection.values().removeIf(ArrayDeque::isEmpty);
        boolean hasOverdue = !urgentVerifications.isEmpty() || (running != null && isOverdue(running));
        if (hasOverdue) {
            urgentVerifications.add(new Verification(closeCount, onFinished -> {
                action.run();
                onFinished.run();
            }));
        }
        return hasOverdue;
    }

    private boolean isOverdue(Verification verification) {
        return verification.closeCount() < closeCount - 1;
    }

    private void runNext() {
        running = urgentVerifications.poll();
        if (running == null && !waitingByConnection.isEmpty()) {
            ArrayDeque<Verification> waiting = waitingByConnection.getAndMoveToLast(waitingByConnection.firstLongKey());
            running = waiting.remove();
            if (waiting.isEmpty()) {
                waitingByConnection.removeLast();
            }
        }
        if (running != null) {
            running.turn().run(this::runNext);
        }
    }
}
