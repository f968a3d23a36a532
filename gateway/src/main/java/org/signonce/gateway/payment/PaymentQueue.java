package org.signonce.gateway.payment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.signonce.gateway.admission.CommitteeLoad;
import org.signonce.runtime.Environment;

/**
 * The one queue in which the admitted payments of a committee wait. Once per interval it starts those that the {@link CommitteeLoad}
 * selects; a payment that finds it idle starts at once.
 */
final class PaymentQueue {
    private static final long MIN_RETRY_MICROS = 1_000;

    private final Environment environment;
    private final CommitteeLoad load;
    private final int voteCount;
    private final int maxBatchSize;
    private final Consumer<List<PaymentAttempt>> onStarted;
    private final Consumer<PaymentAttempt> onRefused;
    private List<PaymentAttempt> waiting = new ArrayList<>();
    private long nextBatchNanos;
    private boolean isScheduled;

    /** {@code voteCount} is the committee's threshold. */
    PaymentQueue(
            Environment environment,
            CommitteeLoad load,
            int voteCount,
            int maxBatchSize,
            Consumer<List<PaymentAttempt>> onStarted,
            Consumer<PaymentAttempt> onRefused) {
        this.environment = environment;
        this.load = load;
        this.voteCount = voteCount;
        this.maxBatchSize = maxBatchSize;
        this.onStarted = onStarted;
        this.onRefused = onRefused;
        this.nextBatchNanos = environment.getMonotonicNanos();
    }

    void addAttempt(PaymentAttempt attempt) {
        waiting.add(attempt);
        scheduleBatches();
    }

    private void scheduleBatches() {
        if (!isScheduled && !waiting.isEmpty()) {
            isScheduled = true;
            long delayNanos = Math.max(0, nextBatchNanos - environment.getMonotonicNanos());
            environment.schedule(Duration.ofNanos(delayNanos), this::startBatches);
        }
    }

    private void startBatches() {
        long nowMillis = environment.getMonotonicMillis();
        CommitteeLoad.Selection<PaymentAttempt> selection =
                load.selectPayments(waiting, attempt -> attempt.permit, nowMillis);
        waiting = selection.waiting();
        long intervalMicros = Math.max(
                load.computeBatchIntervalMicros(voteCount, nowMillis), waiting.isEmpty() ? 1 : MIN_RETRY_MICROS);
        // At multiples of the interval on the wall clock, the requests of all gateways share a guarantor's commit.
        long delayMicros = intervalMicros - Math.floorMod(1_000 * environment.getWallMillis(), intervalMicros);
        nextBatchNanos = environment.getMonotonicNanos() + 1_000 * delayMicros;
        isScheduled = false;
        scheduleBatches();
        selection.started().stream().gather(Gatherers.windowFixed(maxBatchSize)).forEach(onStarted);
        selection.refused().forEach(onRefused);
    }
}
