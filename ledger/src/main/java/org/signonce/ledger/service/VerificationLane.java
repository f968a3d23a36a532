package org.signonce.ledger.service;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;

/**
 * Bounds how long anonymous submissions can delay those of gateways, and the end of a batch. A few take their position in the
 * {@link SubmissionQueue} on arrival. The others are verified here, one at a time, and take theirs afterward. Connections take turns.
 */
final class VerificationLane {
    /** About 2,500 signatures, which is what a gateway's submission waits for at most. */
    private static final int MAX_ORDERED_BYTES = 256 << 10;

    private final Long2ObjectLinkedOpenHashMap<ArrayDeque<SubmissionQueue.Turn>> waitingByConnection =
            new Long2ObjectLinkedOpenHashMap<>();
    private int orderedBytes;
    private boolean isRunning;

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
                .add(verification);
        if (!isRunning) {
            runNext();
        }
    }

    private void runNext() {
        isRunning = !waitingByConnection.isEmpty();
        if (isRunning) {
            ArrayDeque<SubmissionQueue.Turn> waiting =
                    waitingByConnection.getAndMoveToLast(waitingByConnection.firstLongKey());
            SubmissionQueue.Turn next = waiting.remove();
            if (waiting.isEmpty()) {
                waitingByConnection.removeLast();
            }
            next.run(this::runNext);
        }
    }
}
