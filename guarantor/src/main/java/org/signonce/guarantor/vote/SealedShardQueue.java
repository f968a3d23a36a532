package org.signonce.guarantor.vote;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.signonce.guarantor.member.ShardPrimary;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/**
 * Holds the requests for a sealed shard until the node learns a new map. A refused client could only poll for the end of the pause,
 * and would give up or add its retry delay.
 */
final class SealedShardQueue {
    /** After this time since the seal, the client had better ask other operators. */
    private static final long MAX_PAUSE_MILLIS = 300;

    private final Environment environment;
    private final int maxSpendCount;
    private final List<Runnable> retries = new ArrayList<>();
    private Cancellable timer = Cancellable.NONE;
    private long deadlineMillis = Long.MAX_VALUE;
    private int spendCount;

    SealedShardQueue(Environment environment, int maxSpendCount) {
        this.environment = environment;
        this.maxSpendCount = maxSpendCount;
    }

    /** Runs {@code retry} later, unless the pause of the sealed {@code primary} is too long or the queue is full. */
    boolean tryAddRequest(ShardPrimary primary, int requestSpendCount, Runnable retry) {
        long endMillis = primary.getSealMillis() + MAX_PAUSE_MILLIS;
        long nowMillis = environment.getMonotonicMillis();
        if (nowMillis >= endMillis || spendCount + requestSpendCount > maxSpendCount) {
            return false;
        }
        retries.add(retry);
        spendCount += requestSpendCount;
        if (endMillis < deadlineMillis) {
            deadlineMillis = endMillis;
            timer.cancel();
            timer = environment.schedule(Duration.ofMillis(endMillis - nowMillis), this::retryRequests);
        }
        return true;
    }

    /** Retries every request. One whose shard is still sealed comes back. */
    void retryRequests() {
        retries.forEach(environment::execute);
        retries.clear();
        spendCount = 0;
        deadlineMillis = Long.MAX_VALUE;
        timer.cancel();
    }
}
