package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.signonce.gateway.payment.PaymentService;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/**
 * Waits until reversals are final: k guarantors have marked the spend, and the votes from before their marks are too old
 * for any gateway to give them to a new submission. See journal/final-reversals.md.
 */
public final class FinalityTracker {
    private static final Duration MARK_TIMEOUT = Duration.ofSeconds(2);

    /** The addition allows for monotonic clocks that differ in rate. */
    private static final long FINALITY_DELAY_MILLIS = PaymentService.MAX_VOTE_AGE.toMillis() + 10;

    private static final int MAX_WAITER_COUNT = 1 << 14;

    /** A backlog of completions can outlast the timeout, so marks are remembered for the repeated request. */
    private static final int MAX_SPENDS = 1 << 16;

    private static final long UNMARKED = Long.MAX_VALUE;

    private final Environment environment;
    private final SequencedMap<Hash, Long> finalMillisBySpend = new LinkedHashMap<>();
    private final Map<Hash, List<Waiter>> waitersBySpend = new HashMap<>();
    private int waiterCount;

    public FinalityTracker(Environment environment) {
        this.environment = environment;
    }

    /** Remembers the marks of a spend from now on. */
    void trackSpend(Hash spendId) {
        if (finalMillisBySpend.putIfAbsent(spendId, UNMARKED) == null && finalMillisBySpend.size() > MAX_SPENDS) {
            finalMillisBySpend.pollFirstEntry();
        }
    }

    /** Notes that k guarantors have marked the spend. */
    void recordMarks(Hash spendId) {
        long finalMillis = environment.getMonotonicMillis() + FINALITY_DELAY_MILLIS;
        finalMillisBySpend.replace(spendId, UNMARKED, finalMillis);
        List.copyOf(waitersBySpend.getOrDefault(spendId, List.of())).forEach(waiter -> waiter.finish(finalMillis));
    }

    /** Tells {@code callback} whether the reversal of a tracked spend became final in time, possibly inside this call. */
    void awaitFinality(Hash spendId, Consumer<Boolean> callback) {
        long finalMillis = finalMillisBySpend.getOrDefault(spendId, UNMARKED);
        if (waiterCount >= MAX_WAITER_COUNT) {
            callback.accept(finalMillis <= environment.getMonotonicMillis());
            return;
        }
        Waiter waiter = new Waiter(spendId, callback);
        if (finalMillis != UNMARKED) {
            waiter.finish(finalMillis);
        }
    }

    /** One request, until the marks or the timeout. */
    private final class Waiter {
        private final Hash spendId;
        private final Consumer<Boolean> callback;
        private final Cancellable timer = environment.schedule(MARK_TIMEOUT, () -> finish(UNMARKED));

        Waiter(Hash spendId, Consumer<Boolean> callback) {
            this.spendId = spendId;
            this.callback = callback;
            waiterCount++;
            waitersBySpend.computeIfAbsent(spendId, _ -> new ArrayList<>(1)).add(this);
        }

        void finish(long finalMillis) {
            timer.cancel();
            waitersBySpend.computeIfPresent(
                    spendId, (_, waiters) -> waiters.remove(this) && waiters.isEmpty() ? null : waiters);
            long delayMillis =
                    finalMillis == UNMARKED ? 0 : Math.max(0, finalMillis - environment.getMonotonicMillis());
            environment.schedule(Duration.ofMillis(delayMillis), () -> {
                waiterCount--;
                callback.accept(finalMillis != UNMARKED);
            });
        }
    }
}
