package org.signonce.ledger.service;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the backlog, and restores the arrival order of submissions that are verified in parallel. The end of a batch has
 * a position in the same order, so a gateway's certificate that arrived before it precedes that batch's reclaims at any
 * backlog.
 */
public final class SubmissionQueue {
    /** One connection may fill this fraction of the backlog, which leaves capacity for the others. */
    private static final int CONNECTION_SHARE_DIVISOR = 4;

    /** A request costs about as much as this many bytes, however small it is. */
    private static final int MIN_WEIGHT_BYTES = 1024;

    /** The work of one position in the order. It calls {@code onApplied}, possibly at once, when the next may start. */
    @FunctionalInterface
    interface Turn {
        void run(Runnable onApplied);
    }

    /** Each kind has a backlog of its own. Gateways back off with certificates, so reversals would take all of a shared one. */
    enum Kind {
        CERTIFICATES,
        OTHER,
        /** Anonymous submissions that get their position only after the {@link VerificationLane}. */
        UNORDERED
    }

    private static final class Backlog {
        private final Long2LongOpenHashMap bytesByConnection = new Long2LongOpenHashMap();
        private long totalBytes;
    }

    private static final class Slot {
        private @Nullable Iterator<Turn> turns;
    }

    private final long maxBacklogBytes;
    private final ArrayDeque<Slot> slots = new ArrayDeque<>();
    private final Map<Kind, Backlog> backlogsByKind = new EnumMap<>(Kind.class);
    private boolean isTurnRunning;
    private boolean isDraining;

    public SubmissionQueue(long maxBacklogBytes) {
        this.maxBacklogBytes = maxBacklogBytes;
    }

    public long getBacklogBytes() {
        return backlogsByKind.values().stream()
                .mapToLong(backlog -> backlog.totalBytes)
                .sum();
    }

    /** Reserves capacity for a submission, and returns the task that frees it, or null if the backlog of {@code kind} is full. */
    @Nullable
    Runnable tryReserve(long connectionId, int sizeBytes, Kind kind) {
        Backlog backlog = backlogsByKind.computeIfAbsent(kind, _ -> new Backlog());
        if (backlog.totalBytes >= maxBacklogBytes
                || backlog.bytesByConnection.get(connectionId) > maxBacklogBytes / CONNECTION_SHARE_DIVISOR) {
            return null;
        }
        long weightBytes = Math.max(sizeBytes, MIN_WEIGHT_BYTES);
        backlog.totalBytes += weightBytes;
        backlog.bytesByConnection.addTo(connectionId, weightBytes);
        return () -> {
            backlog.totalBytes -= weightBytes;
            if (backlog.bytesByConnection.addTo(connectionId, -weightBytes) == weightBytes) {
                backlog.bytesByConnection.remove(connectionId);
            }
        };
    }

    /** Takes the next position in the order. The turns given to the result run after all earlier ones. */
    Consumer<List<Turn>> reserveSlot() {
        Slot slot = new Slot();
        slots.add(slot);
        return turns -> {
            slot.turns = turns.iterator();
            runTurns();
        };
    }

    private void runTurns() {
        if (isDraining) {
            return;
        }
        isDraining = true;
        while (!isTurnRunning && !slots.isEmpty() && slots.element().turns != null) {
            Iterator<Turn> turns = Objects.requireNonNull(slots.element().turns);
            if (turns.hasNext()) {
                isTurnRunning = true;
                turns.next().run(() -> {
                    isTurnRunning = false;
                    runTurns();
                });
            } else {
                slots.remove();
            }
        }
        isDraining = false;
    }
}
