package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.outbox.OutboxEntry;
import org.signonce.gateway.settlement.CompletionRound.RetryReason;

/**
 * Orders the completion entries of one committee: new ones first, then those that lacked answers, then contested ones,
 * so that races cannot delay honest shoppers. While retries fail, one entry at a time probes for a recovery. Its first
 * success releases all the others, so the time to recover does not depend on the length of the outage.
 */
final class CompletionQueue {
    private static final Duration UNANSWERED_PROBE_INTERVAL = Duration.ofMillis(200);
    private static final Duration CONTESTED_PROBE_INTERVAL = Duration.ofSeconds(1);
    /** Bounds the copies that a peer must hold, whose free space is unknown here. */
    private static final Duration CONTESTED_RETENTION = Duration.ofHours(1);

    private final ArrayDeque<Task> newTasks = new ArrayDeque<>();
    private final RetryLane unanswered = new RetryLane(UNANSWERED_PROBE_INTERVAL);
    private final RetryLane contested = new RetryLane(CONTESTED_PROBE_INTERVAL);

    /**
     * An outbox entry and the result of its last round.
     *
     * @param retryReason null before the first round
     * @param sinceMillis when {@code retryReason} first applied
     */
    record Task(OutboxEntry entry, @Nullable RetryReason retryReason, long sinceMillis) {}

    private static final class RetryLane {
        final ArrayDeque<Task> tasks = new ArrayDeque<>();
        final Duration probeInterval;
        boolean isFailing;
        long nextProbeMillis = Long.MIN_VALUE;

        RetryLane(Duration probeInterval) {
            this.probeInterval = probeInterval;
        }
    }

    boolean isEmpty() {
        return newTasks.isEmpty() && unanswered.tasks.isEmpty() && contested.tasks.isEmpty();
    }

    /** Returns the number of entries that await a round, without the contested ones, which delay no other. */
    int getBacklogCount() {
        return newTasks.size() + unanswered.tasks.size();
    }

    void addEntry(OutboxEntry entry) {
        newTasks.addLast(new Task(entry, null, 0));
    }

    /** Queues a task whose round finished none of its spends. */
    void addRetry(Task task, RetryReason reason, long nowMillis) {
        RetryLane lane = getLane(reason);
        lane.isFailing = true;
        lane.tasks.addLast(task.retryReason == reason ? task : new Task(task.entry, reason, nowMillis));
    }

    /** Notes that a round finished some spends of {@code task}. */
    void recordProgress(Task task) {
        if (task.retryReason != null) {
            getLane(task.retryReason).isFailing = false;
        }
    }

    /** Removes and returns the next task that is due, or null. */
    @Nullable
    Task pollTask(long nowMillis) {
        if (!newTasks.isEmpty()) {
            return newTasks.removeFirst();
        }
        for (RetryLane lane : List.of(unanswered, contested)) {
            if (!lane.tasks.isEmpty() && (!lane.isFailing || nowMillis >= lane.nextProbeMillis)) {
                lane.nextProbeMillis = nowMillis + lane.probeInterval.toMillis();
                return lane.tasks.removeFirst();
            }
        }
        return null;
    }

    /** Removes and returns a contested task that is too old, or any if {@code isSpaceLow}, or null. */
    @Nullable
    Task pollExpiredTask(long nowMillis, boolean isSpaceLow) {
        Task task = contested.tasks.peekFirst();
        return task != null
                        && contested.isFailing
                        && (isSpaceLow || nowMillis - task.sinceMillis >= CONTESTED_RETENTION.toMillis())
                ? contested.tasks.removeFirst()
                : null;
    }

    private RetryLane getLane(RetryReason reason) {
        return reason == RetryReason.CONTESTED ? contested : unanswered;
    }
}
